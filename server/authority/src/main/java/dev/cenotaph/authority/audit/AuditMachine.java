package dev.cenotaph.authority.audit;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.audit.v1.SigningKey;
import dev.cenotaph.authority.replication.Machine;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.authority.storage.RocksTable;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The audit group's machine: an {@link AuditState} in RocksDB, with snapshots. */
public final class AuditMachine implements Machine, AuditReader, AutoCloseable {
  private static final int NEWEST_KEYS = 6;

  private final Path folder;

  /**
   * Users of the table hold this lock shared, and whatever replaces the table holds it exclusively.
   */
  private final ReadWriteLock replacing = new ReentrantReadWriteLock();

  private @Nullable Open open;
  private volatile List<ByteString> publicKeys = List.of();

  private record Open(RocksTable table, AuditState state) {}

  /** The machine works in {@code folder}, and empties it at each start. */
  public AuditMachine(Path folder) {
    this.folder = folder;
  }

  @Override
  public ByteString apply(long index, ByteString command) {
    return using(
        now -> {
          now.state().apply(command);
          if (now.state().notes().keyCount() != publicKeys.size()) {
            readKeys(now);
          }
          return ByteString.EMPTY;
        });
  }

  @Override
  public <T> T look(Function<AuditState, T> reader) {
    return using(now -> reader.apply(now.state()));
  }

  @Override
  public void snapshot(Path into) {
    using(
        now -> {
          now.table().snapshot(tableIn(into));
          return into;
        });
  }

  /** For a backup's copy. A recovery makes a new key, so no backup needs the private one. */
  public void forgetPrivateKey() {
    using(
        now -> {
          now.state().notes().forgetPrivateKey();
          now.table().dropReplaced((byte) Notes.KEYS);
          return now;
        });
  }

  @Override
  public void restore(Path snapshot) throws IOException {
    replace(() -> RocksTable.restored(tableIn(snapshot), folder));
  }

  @Override
  public void reset() throws IOException {
    replace(() -> RocksTable.empty(folder));
  }

  @Override
  public void close() {
    replacing.writeLock().lock();
    try {
      if (open != null) {
        open.table().close();
        open = null;
      }
    } finally {
      replacing.writeLock().unlock();
    }
  }

  /** The public halves of the last few signing keys, oldest first. It does not block. */
  public List<ByteString> newestPublicKeys() {
    List<ByteString> all = publicKeys;
    return all.subList(Math.max(0, all.size() - NEWEST_KEYS), all.size());
  }

  private void readKeys(Open now) {
    publicKeys = now.state().notes().keys().stream().map(SigningKey::getPublicKey).toList();
  }

  private void replace(Io.Call<RocksTable> opener) throws IOException {
    replacing.writeLock().lock();
    try {
      close();
      RocksTable table = opener.call();
      open = new Open(table, new AuditState(table));
      readKeys(open);
    } finally {
      replacing.writeLock().unlock();
    }
  }

  private <T> T using(Function<Open, T> work) {
    replacing.readLock().lock();
    try {
      if (open == null) {
        throw new UnavailableException("The audit log is not open");
      }
      return work.apply(open);
    } finally {
      replacing.readLock().unlock();
    }
  }

  private static Path tableIn(Path snapshot) {
    return snapshot.resolve("table");
  }
}
