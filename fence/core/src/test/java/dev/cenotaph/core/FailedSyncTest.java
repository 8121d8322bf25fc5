package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sync fails, the process starts again and writes more, and then the machine loses power. */
class FailedSyncTest {
  @TempDir Path folder;
  private final BitSet dirty = new BitSet();

  /** Bytes that can be read, and that no sync will write. */
  private final BitSet dropped = new BitSet();

  private boolean failing;

  @Test
  void aRecordFileKeepsWhatItFoundAtItsStart() {
    try (RecordFile file = new RecordFile(disk().open("file"), "test", 1)) {
      file.appendDurably(new byte[] {1});
      failing = true;
      assertThatThrownBy(() -> file.appendDurably(new byte[] {2})).hasMessageContaining("EIO");
    }

    try (RecordFile file = new RecordFile(disk().open("file"), "test", 1)) {
      file.appendDurably(new byte[] {3});
    }

    assertThat(dropped.cardinality()).isZero();
  }

  @Test
  void soDoesTheFenceLogWhichNeverSyncsAgainUntilThen() {
    try (FenceLog log = new FenceLog(disk(), "test")) {
      log.append(List.of(Fence.newBuilder().setSubject("ann").setGeneration(2).build()));
      failing = true;
      assertThatThrownBy(log::sync).hasMessageContaining("EIO");
      assertThatThrownBy(log::sync).hasMessageContaining("EIO");
    }

    try (FenceLog log = new FenceLog(disk(), "test")) {
      log.sync();
      assertThat(log.position()).isEqualTo(1);
    }

    assertThat(dropped.cardinality()).isZero();
    assertThat(dirty.cardinality()).isZero();
  }

  @Test
  void aFullSegmentWhoseSyncFailedIsWrittenAgainToo() {
    List<Fence> fences =
        IntStream.range(0, FenceSegment.CAPACITY + 10)
            .mapToObj(i -> FenceLogTest.fence("s" + i, 2))
            .toList();
    try (FenceLog log = new FenceLog(disk(), "test")) {
      failing = true;
      assertThatThrownBy(() -> log.append(fences)).hasMessageContaining("EIO");
    }

    try (FenceLog log = new FenceLog(disk(), "test")) {
      assertThat(log.position()).isEqualTo(fences.size());
    }

    assertThat(dropped.cardinality()).isZero();
    assertThat(dirty.cardinality()).isZero();
  }

  /** Only the first file of each kind is watched, and can fail. */
  private Disk disk() {
    Disk real = new FolderDisk(folder);
    return Reflection.newProxy(
        Disk.class,
        (proxy, method, args) -> {
          Object result = method.invoke(real, args);
          return result instanceof Disk.File file && List.of("file", "fences-0").contains(args[0])
              ? new Cached(file)
              : result;
        });
  }

  private final class Cached implements Disk.File {
    private final Disk.File file;

    Cached(Disk.File file) {
      this.file = file;
    }

    @Override
    public void write(ByteBuffer bytes, long offset) {
      int from = Math.toIntExact(offset);
      dirty.set(from, from + bytes.remaining());
      dropped.andNot(dirty);
      file.write(bytes, offset);
    }

    @Override
    public void sync() {
      if (failing) {
        failing = false;
        dropped.or(dirty);
        dirty.clear();
        throw new UncheckedIOException(new IOException("EIO"));
      }
      dirty.clear();
    }

    @Override
    public Disk.SyncAside syncAside() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public byte[] read(long offset, int length) {
      return file.read(offset, length);
    }

    @Override
    public ByteBuffer readUpTo(long offset, int length) {
      return file.readUpTo(offset, length);
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
