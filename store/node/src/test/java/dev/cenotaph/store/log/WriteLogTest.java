package dev.cenotaph.store.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.Room;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.writable.LogThreads;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteLogTest {
  private static final long SEGMENT_BYTES = 4096;

  private static final Loop ROUNDS = new ThreadLoop("rounds");

  @TempDir Path dir;
  private Path folder;
  private final List<Change> synced = new CopyOnWriteArrayList<>();

  private record Batch(
      int size, long fencePosition, LongFunction<Change> records, CompletableFuture<Void> durable)
      implements Append {
    @Override
    public void encode(int index, FrameBuilder frame) throws IOException {
      frame.add(records.apply(frame.nextOffset()));
    }

    @Override
    public void synced(CompletableFuture<Void> applied) {
      durable.complete(null);
    }

    @Override
    public void abandoned(boolean logged) {
      durable.cancel(false);
    }
  }

  @BeforeEach
  void create() throws IOException {
    folder = dir.resolve("writes");
    create(folder);
  }

  @Test
  void everyKindOfRecordComesBackAcrossSegmentsAndRestarts() throws IOException {
    Random random = new Random(1);
    for (int start = 0; start < 4; start++) {
      try (Running running = begin()) {
        for (int i = 0; i < 100; i++) {
          append(
              running,
              1 + random.nextInt(5),
              offset ->
                  switch (random.nextInt(4)) {
                    case 0 -> new Change.Ack(offset, random.nextLong() >>> 1);
                    case 1 -> new Change.Delete(offset, "../x", 3, "a/b%");
                    default -> put(offset, random.nextInt(300));
                  });
        }
      }
    }
    assertThat(segments()).hasSizeGreaterThan(4);
    assertThat(read(open(), 0)).hasSizeGreaterThan(400).isEqualTo(synced);
  }

  /** After a failed sync the frames read back whole, but no later sync would carry them. */
  @Test
  void aStartWritesTheFramesOfTheLastSyncAgain() throws IOException {
    var env =
        new LogEnvironment(
            new ManualLoop(),
            new ManualLoop(),
            new ManualLoop(),
            new Random(1),
            LogSizes.withSegmentsOf(SEGMENT_BYTES),
            nanos -> {});
    try (WriteLog log = open()) {
      log.prepare(env);
      log.append(List.of(new Frame(0, 1, 0, ByteString.copyFromUtf8("proven"))));
      log.append(
          List.of(
              new Frame(1, 2, 0, ByteString.copyFromUtf8("doubtful")),
              new Frame(2, 3, 0, ByteString.copyFromUtf8("joined"))));
    }

    var written = new StringBuilder();
    LogFolder place = Layout.logIn(folder);
    try (var log =
        new WriteLog(
            new LogFolder(
                watched(Disk.class, place.parent(), written), place.name(), place.values()))) {
      log.prepare(env);
    }
    assertThat(written).contains("doubtful", "joined").doesNotContain("proven");
  }

  private static <T> T watched(Class<T> type, T real, StringBuilder written) {
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) -> {
          if (method.getName().equals("write")) {
            written.append(ISO_8859_1.decode(((ByteBuffer) arguments[0]).duplicate()));
          }
          Object result =
              method.isDefault()
                  ? InvocationHandler.invokeDefault(proxy, method, arguments)
                  : method.invoke(real, arguments);
          return result instanceof Disk disk
              ? watched(Disk.class, disk, written)
              : result instanceof Disk.File file ? watched(Disk.File.class, file, written) : result;
        });
  }

  @Test
  void aFrameKeepsTheHighestFencePositionSoFar() throws IOException {
    try (Running running = begin();
        LogReader reader = running.log().readAfter(0)) {
      for (long fencePosition : new long[] {7, 0, 9}) {
        var batch = new Batch(1, fencePosition, at -> put(at, 1), new CompletableFuture<>());
        running.writer().append(batch);
        batch.durable().join();
      }
      assertThat(reader.read()).extracting(Frame::fencePosition).containsExactly(7L, 7L, 9L);
    }
  }

  @Test
  void aBatchLargerThanAFrameIsAnsweredOnlyWhenAllOfItIsSynced() throws IOException {
    try (Running running = begin()) {
      WriteLog log = running.log();
      append(running, 9, offset -> put(offset, 1 << 20));
      assertThat(log.durableOffset()).isEqualTo(9);
      assertThat(read(log, 0)).isEqualTo(synced);
    }
  }

  @Test
  void aPurgeWaitsForTheRoomThatAnotherShardHasClaimed() throws IOException {
    try (Running running = begin()) {
      WriteLog log = running.log();
      append(running, 2, offset -> put(offset, 10));
      Room.Writing purge = () -> log.purge(2, erasing("s1"), Throttle.NONE);

      assertThatThrownBy(() -> new Room(() -> Long.MAX_VALUE).use(1L << 60, "fill it", purge))
          .hasMessageContaining("No space left to rewrite the write log");

      purge.run();
      assertThat(read(log, 0)).isEqualTo(synced.subList(1, 2));
    }
  }

  @Test
  void readersSeeNoDamageWhileAPurgeFreesTheSegmentsThatItReplaces() throws IOException {
    try (Running running = begin(2 * BulkFiles.FREE_STEP_BYTES)) {
      WriteLog log = running.log();
      for (int i = 0; i < 30; i++) {
        append(running, 1, offset -> put(offset, 200_000));
      }
      var purges =
          CompletableFuture.runAsync(
              () -> {
                for (int i = 1; i <= 8; i++) {
                  Tombstones one = erasing("s" + i);
                  Io.run(() -> log.purge(30, one, Throttle.NONE));
                }
              },
              task -> new Thread(task).start());
      while (!purges.isDone()) {
        assertThat(read(log, 26)).isEqualTo(synced.subList(26, 30));
      }
      purges.join();
      assertThat(read(log, 0)).isEqualTo(synced.subList(8, 30));
    }
  }

  @Test
  void anyTearInTheLastFrameCostsOnlyThatFrame() throws IOException {
    Random random = new Random(2);
    for (int round = 0; round < 40; round++) {
      try (Running running = begin()) {
        append(running, 2, offset -> put(offset, 50));
        append(running, 3, offset -> put(offset, 200));
      }
      Located last = locate(synced.size());
      // A power cut may keep any part of an unsynced write, the later part without the earlier too.
      int length = SegmentFile.FRAME_HEADER_BYTES + last.header().length();
      long cut = last.header().position() + 1 + random.nextInt(length - 1);
      try (FileChannel file = FileChannel.open(last.file(), WRITE)) {
        eraseSyncMark(last);
        switch (round % 3) {
          case 0 -> file.truncate(cut);
          case 1 -> file.write(ByteBuffer.allocate(length), cut);
          default ->
              file.write(
                  ByteBuffer.allocate((int) (cut - last.header().position())),
                  last.header().position());
        }
      }
      synced.subList(synced.size() - 3, synced.size()).clear();
      WriteLog log = open();
      log.checkTail();
      assertThat(read(log, 0)).as("round %d", round).isEqualTo(synced);
    }
  }

  @Test
  void aTornValueThatHoldsAnotherLogsFramesIsStillOnlyATear() throws IOException {
    fill(3);
    ByteString frames = ByteString.copyFrom(Files.readAllBytes(locate(1).file()));
    folder = dir.resolve("second");
    create(folder);
    try (Running running = begin()) {
      append(
          running,
          SegmentFile.ALIGNMENT,
          offset ->
              new Change.Put(offset, "s".repeat((int) offset), 1, "k", new Value.InMemory(frames)));
    }
    eraseSyncMark(locate(1));
    flip(locate(1), 0);
    WriteLog log = open();
    log.checkTail();
    assertThat(log.durableOffset()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {49, 50})
  void damageToAnyByteOfAnyFrameIsReportedAndNeverCutOff(int frame) throws IOException {
    try (Running running = begin(1 << 20)) {
      for (int i = 0; i < 50; i++) {
        append(running, 1, offset -> put(offset, 10));
      }
    }
    Located victim = locate(frame);
    byte[] before = Files.readAllBytes(victim.file());
    for (int at = 0; at < SegmentFile.FRAME_HEADER_BYTES + victim.header().length(); at++) {
      flip(victim, at);
      assertThatThrownBy(() -> begin().close()).isInstanceOf(LogDamagedException.class);
      flip(victim, at);
      assertThat(Arrays.equals(Files.readAllBytes(victim.file()), before)).isTrue();
    }
  }

  @Test
  void damageInAnOlderSegmentStopsAReaderAfterTheSoundFrames() throws IOException {
    fill(300);
    flip(locate(20), SegmentFile.FRAME_HEADER_BYTES + 5);
    try (Running running = begin();
        LogReader reader = running.log().readAfter(0)) {
      WriteLog log = running.log();
      assertThat(reader.read()).hasSize(19);
      assertThatThrownBy(reader::read).isInstanceOf(LogDamagedException.class);
      assertThat(read(log, 20)).isEqualTo(synced.subList(20, 300));
    }
  }

  @Test
  void aMissingSegmentIsReported() throws IOException {
    fill(300);
    Files.delete(segments().get(1));
    WriteLog log = open();
    assertThatThrownBy(() -> read(log, 0)).isInstanceOf(LogDamagedException.class);
    assertThat(read(log, 299)).hasSize(1);
  }

  @Test
  void aBadBitInASegmentsHeaderCostsNoRecord() throws IOException {
    fill(300);
    for (Path segment : Set.of(locate(1).file(), locate(300).file())) {
      try (FileChannel file = FileChannel.open(segment, WRITE)) {
        file.write(ByteBuffer.allocate(8), 8);
      }
    }
    assertThat(read(open(), 0)).hasSize(300);
  }

  @Test
  void aBadVersionInAnOldSegmentLeavesTheRestOfTheLog() throws IOException {
    fill(300);
    try (FileChannel file = FileChannel.open(segments().get(0), WRITE)) {
      file.write(ByteBuffer.allocate(4).putInt(0, 259), 4);
    }
    assertThat(read(open(), 299)).hasSize(1);
  }

  @Test
  void aSegmentThatAPurgeCannotReadCountsAsDamaged() throws IOException {
    fill(300);
    try (Running running = begin()) {
      WriteLog log = running.log;
      Path oldest = segments().get(0);
      Files.delete(oldest);
      Files.createDirectory(oldest);

      assertThatThrownBy(() -> log.purge(300, erasing("s1"), Throttle.NONE))
          .isInstanceOf(IOException.class);

      assertThat(log.soundStartOffset()).isPositive();
    }
  }

  @Test
  void anOffsetThatNoRecordHasIsNamedByTheFirstEpochThatBeginsThere() {
    Lineage lineage =
        Lineage.endingAt(new LogMarker(1, 5))
            .thenEmptyAt(new LogMarker(2, 900))
            .thenEmptyAt(new LogMarker(3, 900));
    assertThat(lineage.markAt(900).getEpochId()).isEqualTo(2);
  }

  @Test
  void anUnknownFormatIsAClearError() throws IOException {
    try (FileChannel file = FileChannel.open(segments().get(0), WRITE)) {
      file.write(ByteBuffer.allocate(4).putInt(0, 4), 4);
    }
    assertThatThrownBy(() -> open()).hasMessageContaining("formats 1 to 3, not 4");
  }

  /** An older version's checksums differ, so the frames would all look like a torn write. */
  @Test
  void aVersionThatDamageHasLoweredIsReported() throws IOException {
    fill(1);
    try (FileChannel file = FileChannel.open(segments().get(0), WRITE)) {
      file.write(ByteBuffer.allocate(4).putInt(0, 2), 4);
    }
    assertThatThrownBy(() -> open()).isInstanceOf(LogDamagedException.class);
  }

  @Test
  void aDamagedSegmentIsDeletedAndASoundOneKeptForReuse() throws IOException {
    fill(300);
    WriteLog log = open();
    log.damagedAfter(0);
    log.dropThrough(299, 0);
    assertThat(folder.resolve(SegmentFile.name(1))).doesNotExist();
    assertThat(folder.resolve("1.retired")).doesNotExist();
    assertThat(folder.resolve("2.retired")).exists();
  }

  @Test
  void droppingSegmentsKeepsEveryLaterRecordAtItsOffset() throws IOException {
    fill(300);
    try (Running running = begin()) {
      WriteLog log = running.log();
      log.dropThrough(200, Long.MAX_VALUE);
      assertThat(log.startOffset()).isZero();
      log.dropThrough(200, 0);
      assertThat(log.startOffset()).isBetween(1L, 200L);
      assertThatThrownBy(() -> read(log, 0)).isInstanceOf(LogTrimmedException.class);
      assertThat(log.fit(LogMarker.NONE)).isEqualTo(WriteLog.Fit.TOO_OLD);
    }
    assertThat(read(open(), 200)).isEqualTo(synced.subList(200, 300));
  }

  @Test
  void anOldCopyOfTheLogIsADifferentHistoryEvenOnceItHasGrownPastTheMarker() throws IOException {
    Path copy = Files.createDirectory(dir.resolve("copy"));
    LogMarker copied;
    LogMarker later;
    try (Running running = begin()) {
      WriteLog log = running.log();
      append(running, 5, offset -> put(offset, 10));
      copied = new LogMarker(log.epochId(), 5);
    }
    for (Path file : MoreFiles.listFiles(folder)) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    try (Running running = begin()) {
      WriteLog log = running.log();
      append(running, 5, offset -> put(offset, 10));
      later = new LogMarker(log.epochId(), 10);
    }
    folder = copy;
    try (Running running = begin()) {
      WriteLog log = running.log();
      append(running, 20, offset -> put(offset, 10));
      assertThat(log.fit(copied)).isEqualTo(WriteLog.Fit.FOLLOWS);
      assertThat(log.fit(later)).isEqualTo(WriteLog.Fit.DIVERGED);
      assertThat(log.fit(new LogMarker(copied.logId(), 10))).isEqualTo(WriteLog.Fit.DIVERGED);
    }
  }

  private record Running(WriteLog log, GroupCommit writer, LogThreads threads)
      implements AutoCloseable {
    @Override
    public void close() {
      threads.close();
      log.close();
    }
  }

  private static void create(Path folder) {
    var random = new SecureRandom();
    WriteLog.create(Layout.logIn(folder), WriteLog.newHistory(0, random), Lineage.NONE, random);
  }

  private WriteLog open() throws IOException {
    return new WriteLog(Layout.logIn(folder));
  }

  private Running begin() throws IOException {
    return begin(SEGMENT_BYTES);
  }

  private Running begin(long segmentBytes) throws IOException {
    WriteLog log = open();
    var threads = new LogThreads(StoreKind.KEY_VALUE, SharedSyncs.NONE);
    GroupCommit writer =
        log.begin(
            (changes, through) -> {
              synced.addAll(changes);
              return CompletableFuture.completedFuture(null);
            },
            threads.environment(ROUNDS, segmentBytes, nanos -> {}));
    return new Running(log, writer, threads);
  }

  private void fill(int frames) throws IOException {
    try (Running running = begin()) {
      for (int i = 0; i < frames; i++) {
        append(running, 1, offset -> put(offset, 100));
      }
    }
  }

  private static void append(Running running, int size, LongFunction<Change> records) {
    var batch = new Batch(size, 0, records, new CompletableFuture<>());
    running.writer().append(batch);
    batch.durable().join();
  }

  private static Tombstones erasing(String erased) {
    return new Tombstones() {
      @Override
      public long latest(String subject) {
        return subject.equals(erased) ? 2 : 0;
      }

      @Override
      public long position() {
        return 0;
      }
    };
  }

  private static Change put(long offset, int valueBytes) {
    Value value = new Value.InMemory(ByteString.copyFromUtf8("v".repeat(valueBytes)));
    return new Change.Put(offset, "s" + offset, 1, "k", value);
  }

  private static List<Change> read(WriteLog log, long after) throws IOException {
    List<Change> changes = new ArrayList<>();
    try (LogReader reader = log.readAfter(after)) {
      for (List<Frame> frames = reader.read(); !frames.isEmpty(); frames = reader.read()) {
        for (Frame frame : frames) {
          RecordCodec.decode(frame, log.valueFiles(), changes);
        }
      }
    }
    return changes;
  }

  private List<Path> segments() throws IOException {
    return MoreFiles.listFiles(folder).stream()
        .filter(file -> file.toString().endsWith(".log"))
        .sorted()
        .toList();
  }

  private record Located(Path file, SegmentFile.Header header) {}

  private Located locate(long offset) throws IOException {
    Disk disk = new FolderDisk(folder);
    for (long sequence = 1; ; sequence++) {
      try (SegmentFile file = SegmentFile.open(disk, History.read(disk).logId(), sequence)) {
        SegmentFile.Header header = file.header(SegmentFile.FIRST_FRAME);
        for (; header != null; header = file.header(header.end())) {
          if (header.last() >= offset) {
            return new Located(folder.resolve(SegmentFile.name(sequence)), header);
          }
        }
      }
    }
  }

  /** The mark is written after the sync, so a frame that a crash tore has none. */
  private static void eraseSyncMark(Located frame) throws IOException {
    try (FileChannel file = FileChannel.open(frame.file(), WRITE)) {
      file.write(ByteBuffer.allocate(SegmentFile.FRAME_HEADER_BYTES), frame.header().end());
    }
  }

  private static void flip(Located frame, int at) throws IOException {
    try (FileChannel file = FileChannel.open(frame.file(), READ, WRITE)) {
      ByteBuffer one = ByteBuffer.allocate(1);
      long position = frame.header().position() + at;
      file.read(one, position);
      file.write(one.put(0, (byte) ~one.get(0)).rewind(), position);
    }
  }
}
