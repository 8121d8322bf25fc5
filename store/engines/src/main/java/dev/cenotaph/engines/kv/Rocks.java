package dev.cenotaph.engines.kv;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.ScratchCopy;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongSupplier;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.util.Environment;

/**
 * A RocksDB database with no write-ahead log. Its tables are flushed together, so a crash keeps all
 * of a {@link Batch} or none.
 */
public final class Rocks implements AutoCloseable {
  /** How a table's keys arrive and are read. */
  public enum Layout {
    /** Keys made by {@link RowKeys}. */
    BY_SUBJECT,
    /** The same, but they come sorted, through {@link Staging}. It has a database to itself. */
    STAGED,
    /** Keys that mostly rise. */
    IN_ORDER
  }

  /** A table. Its name ends with the version of its format. */
  public record Family(String name, Layout layout) {}

  /** Work on the tables. */
  public interface Work<T> {
    T run() throws RocksDBException, IOException;
  }

  private final Path folder;
  private final List<Family> families;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final Tuning tuning;
  private final RocksDB db;

  /** Using a closed native object would crash the process. */
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();

  private boolean closed;

  public Rocks(Path folder, List<Family> families) throws IOException {
    this.folder = folder;
    this.families = families;
    DurableFiles.createFolder(folder);
    loadLibrary(folder);
    checkFormat(folder, families);
    tuning = new Tuning(folder);
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    for (Family family : families) {
      descriptors.add(
          new ColumnFamilyDescriptor(
              family.name().getBytes(US_ASCII), tuning.table(family.layout())));
    }
    descriptors.add(
        new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, tuning.table(Layout.IN_ORDER)));
    try {
      db = RocksDB.open(tuning.database, folder.toString(), descriptors, handles);
    } catch (RocksDBException e) {
      tuning.close();
      throw new IOException("Cannot open " + folder + ": " + e.getMessage(), e);
    }
    requireTableFiles();
    tuning.pace.follow(families.stream().map(this::table).toList());
  }

  /** RocksDB checks this itself only together with checks that {@link Tuning} turns off. */
  private void requireTableFiles() throws IOException {
    for (LiveFileMetaData table : db.getLiveFilesMetaData()) {
      Path file = folder.resolve(Path.of(table.fileName()).getFileName());
      // A merge may have replaced it since it was listed.
      if (file.toFile().length() != table.size() && isLive(table)) {
        close();
        throw new IOException("Cannot open " + folder + ": " + file + " is missing or cut short");
      }
    }
  }

  private boolean isLive(LiveFileMetaData table) {
    return db.getLiveFilesMetaData().stream()
        .anyMatch(now -> now.fileName().equals(table.fileName()));
  }

  /** See {@link dev.cenotaph.engines.RowEngine#metDamage}. */
  public boolean metDamage() {
    return tuning.failedMerges.metDamage();
  }

  /** The table, for use inside {@link #call}. */
  public Table table(Family family) {
    return new Table(db, handles.get(families.indexOf(family)), family.layout(), tuning);
  }

  /** A batch to fill and write, as often as needed, on one thread and inside {@link #call}. */
  public Batch newBatch() {
    return new Batch(db, tuning);
  }

  /** Runs work while the database cannot close. */
  public <T> T call(Work<T> work) throws IOException {
    inUse.readLock().lock();
    try {
      if (closed) {
        throw new IOException("The engine is closed");
      }
      return work.run();
    } catch (RocksDBException e) {
      throw new IOException("RocksDB failed: " + e.getMessage(), e);
    } finally {
      inUse.readLock().unlock();
    }
  }

  /** A failure ends the process, since RocksDB takes no write after one. */
  public void flush() throws IOException {
    call(
        () -> {
          try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            db.flush(options, handles);
          } catch (RocksDBException e) {
            throw ScratchCopy.spoilOrHalt(folder, "Cannot flush " + folder, e);
          }
          return true;
        });
  }

  /** Reads every table file, and throws if one is damaged. */
  public void check() throws IOException {
    call(
        () -> {
          db.verifyChecksum();
          return true;
        });
  }

  /** Flushes, and hard-links the table files into a new folder. */
  public void snapshot(Path folder) throws IOException {
    Path parent = Objects.requireNonNull(folder.toAbsolutePath().getParent());
    DurableFiles.createFolder(parent);
    // RocksDB insists on creating the folder itself. This removes only an empty one.
    Files.deleteIfExists(folder);
    call(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(folder.toString());
          } catch (RocksDBException e) {
            // This fails too if the fault lies with the database, and not with the new folder.
            flush();
            throw e;
          }
          return true;
        });
    DurableFiles.sync(parent);
  }

  /**
   * Rewrites every table. Subjects are spread by hash, so a few erasures already touch most files.
   */
  public void purge(Purge purge) throws IOException {
    purge(purge, folder.toFile()::getUsableSpace);
  }

  void purge(Purge purge, LongSupplier freeBytes) throws IOException {
    // A rewrite that meets a bad block has been in vain, and in a scratch copy it fails every
    // write.
    check();
    call(
        () -> {
          for (Family family : families) {
            // A levelled table takes no other compaction meanwhile, so it rests only afterwards.
            Throttle pace = family.layout() == Layout.IN_ORDER ? Throttle.NONE : purge.throttle();
            tuning.compactor.rewrite(table(family), pace, freeBytes);
            purge.throttle().rest();
          }
          OldFiles old = new OldFiles(db, folder);
          // The newest manifest still lists the rewrite's inputs. Any flush replaces it.
          db.delete(handles.get(families.size()), tuning.write, new byte[0]);
          flush();
          old.awaitGone(purge);
          return true;
        });
  }

  /** Waits for calls in progress, and drops what has not been flushed. */
  @Override
  public void close() {
    inUse.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        tuning.pace.follow(List.of());
        handles.forEach(ColumnFamilyHandle::close);
        db.close();
        tuning.close();
      }
    } finally {
      inUse.writeLock().unlock();
    }
  }

  /**
   * Left alone, RocksDB unpacks 17 MB under a random temporary name, which every killed process
   * leaves behind. Here it has a fixed name, and is unlinked as soon as it is mapped.
   */
  private static void loadLibrary(Path folder) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(folder.toAbsolutePath().toString());
    Files.deleteIfExists(folder.resolve(Environment.getJniLibraryFileName("rocksdb")));
    RocksDB.loadLibrary();
  }

  private static void checkFormat(Path folder, List<Family> families) throws IOException {
    if (!Files.exists(folder.resolve("CURRENT"))) {
      return;
    }
    List<String> known = families.stream().map(Family::name).toList();
    try (Options options = new Options()) {
      for (byte[] bytes : RocksDB.listColumnFamilies(options, folder.toString())) {
        String name = new String(bytes, US_ASCII);
        if (!name.equals("default") && !known.contains(name)) {
          throw new IOException(
              "%s holds the format %s, but this engine and release read only %s"
                  .formatted(folder, name, known));
        }
      }
    } catch (RocksDBException e) {
      throw new IOException("Cannot open " + folder + ": " + e.getMessage(), e);
    }
  }
}
