package dev.cenotaph.store.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.LogSegment;
import dev.cenotaph.engines.PurgeMark;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.FolderLender;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.ReceivedLog;
import dev.cenotaph.store.data.ValueFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a write log and a replica's received frames promise to an engine that borrows. */
class LendingTest {
  private static final LogSizes SIZES = LogSizes.withSegmentsOf(1000);

  /** Ann is erased. */
  private record Fences(long position) implements Tombstones {
    @Override
    public long latest(String subject) {
      return subject.equals("ann") ? 2 : 0;
    }
  }

  @TempDir Path dir;
  private final ManualLoop loop = new ManualLoop();
  private final FrameBuilder frames = new FrameBuilder(SIZES, 0);

  @Test
  void aDroppedSegmentThatWasBorrowedIsNotWrittenOver() throws IOException {
    try (WriteLog log = writeLog()) {
      append(log, "bob");
      Frame first = readAll(log).get(0);
      assertThat(borrow(first)).isTrue();

      for (int i = 0; i < 40; i++) {
        append(log, "bob");
        log.dropThrough(log.durableOffset(), 0);
      }

      assertThat(log.startOffset()).isGreaterThan(30);
      assertIsInBorrowedFile(first);
    }
  }

  @Test
  void aFrameThatWasReadBeforeAPurgeIsNotLookedForInTheNewFile() throws IOException {
    try (WriteLog log = writeLog()) {
      append(log, "ann");
      append(log, "bob");
      Frame before = readAll(log).get(1);

      log.purge(log.durableOffset(), new Fences(1), () -> loop.pass(Duration.ZERO));

      assertThat(borrow(before)).isFalse();
      Frame after = readAll(log).get(1);
      assertThat(borrow(after)).isTrue();
      assertIsInBorrowedFile(after);
    }
  }

  @Test
  void aCutLeavesABorrowedFileAsItWas() throws IOException {
    try (WriteLog log = writeLog()) {
      append(log, "bob");
      append(log, "cy");
      Frame second = readAll(log).get(1);
      assertThat(borrow(second)).isTrue();

      log.cutBack(1, 1);
      Frame other = new Frame(1, 2, 0, readAll(log).get(0).records());
      log.append(List.of(other));

      assertIsInBorrowedFile(second);
      assertThat(readAll(log).get(1).records()).isEqualTo(other.records());
    }
  }

  @Test
  void soDoesAStartThatTakesDamageForATornWrite() throws IOException {
    Frame second;
    try (WriteLog log = writeLog()) {
      append(log, "bob");
      append(log, "cy");
      second = readAll(log).get(1);
      assertThat(borrow(second)).isTrue();
    }
    try (FileChannel file = FileChannel.open(dir.resolve("borrowed"), StandardOpenOption.WRITE)) {
      file.write(
          ByteBuffer.allocate(1), second.stored().position() - SegmentFile.FRAME_HEADER_BYTES);
    }

    try (WriteLog log = reopened()) {
      assertThat(readAll(log)).hasSize(1);
      assertIsInBorrowedFile(second);
    }
  }

  @Test
  void aStartThatCutsNothingCopiesNothing() throws IOException {
    try (WriteLog log = writeLog()) {
      append(log, "bob");
      log.markSynced();
      assertThat(borrow(readAll(log).get(0))).isTrue();
    }

    reopened().close();

    Path segment = dir.resolve("writes").resolve(SegmentFile.name(1));
    assertThat(Files.isSameFile(segment, dir.resolve("borrowed"))).isTrue();
  }

  @Test
  void aReplicaDoesNotWriteOverReceivedFramesThatWereBorrowed() throws IOException {
    Path folder = dir.resolve("received");
    var lender = new FolderLender(folder, () -> true);
    try (var log = new ReceivedLog(new FolderDisk(folder), lender, values(), 1000, new Random(1))) {
      log.redone();
      Frame first = receive(log, new Fences(1), "bob", "bob").get(1);
      assertThat(borrow(first)).isTrue();

      for (int i = 0; i < 40; i++) {
        long end = receive(log, new Fences(1), "bob").get(0).last();
        log.trim(end, end);
      }

      assertIsInBorrowedFile(first);
    }
  }

  @Test
  void aReplicaLendsNoFileWithRowsThatItsDataIsPurgedOf() throws IOException {
    var data = new DataFolder(dir.resolve("data"));
    new PurgeMark(data.current()).write(Positions.of(1));
    Tombstones lost =
        new Tombstones() {
          @Override
          public long latest(String subject) {
            return 0;
          }

          @Override
          public long position() {
            return 0;
          }
        };
    try (var log = new ReceivedLog(data, values(), () -> true)) {
      log.redone();
      assertThat(receive(log, lost, "ann", "bob")).allMatch(frame -> frame.stored() == null);

      List<Frame> sifted = receive(log, new Fences(1), "ann", "bob");

      assertThat(sifted.get(0).stored()).isNull();
      assertThat(borrow(sifted.get(1))).isTrue();
      assertIsInBorrowedFile(sifted.get(1));
      assertThat(Files.readString(dir.resolve("borrowed"), ISO_8859_1)).doesNotContain("ann's");
    }
  }

  private WriteLog writeLog() throws IOException {
    var random = new Random(1);
    WriteLog.create(
        Layout.logIn(dir.resolve("writes")), WriteLog.newHistory(0, random), Lineage.NONE, random);
    return reopened();
  }

  private WriteLog reopened() throws IOException {
    Path folder = dir.resolve("writes");
    LogFolder plain = Layout.logIn(folder);
    var random = new Random(2);
    var lender = new FolderLender(folder, () -> true);
    var log = new WriteLog(new LogFolder(plain.parent(), plain.name(), plain.values(), lender));
    log.prepare(new LogEnvironment(loop, loop, loop, random, SIZES, nanos -> {}));
    return log;
  }

  private void append(WriteLog log, String subject) throws IOException {
    log.append(List.of(frameOf(subject)));
    // No second segment is prepared until then, so the first two frames share a file.
    if (log.durableOffset() > 2) {
      loop.pass(Duration.ZERO);
    }
  }

  private List<Frame> receive(ReceivedLog log, Tombstones known, String... subjects)
      throws IOException {
    List<Frame> sent = new ArrayList<>();
    for (String subject : subjects) {
      sent.add(frameOf(subject));
    }
    return log.append(sent, () -> Optional.of(known));
  }

  private Frame frameOf(String subject) throws IOException {
    long offset = frames.nextOffset();
    var value = ByteString.copyFromUtf8((subject + "'s value " + offset).repeat(20));
    frames.add(new Change.Put(offset, subject, 1, "k", new Value.InMemory(value)));
    return frames.seal().frame();
  }

  private static List<Frame> readAll(WriteLog log) throws IOException {
    try (LogReader reader = log.readAfter(0)) {
      return reader.read();
    }
  }

  private ValueFiles values() {
    Path values = dir.resolve("values");
    return new ValueFiles(new FolderDisk(values), new ValueFolder(values, true));
  }

  private boolean borrow(Frame frame) throws IOException {
    return frame.stored().segment().linkAs(new LogSegment.Name(dir.resolve("borrowed")));
  }

  private void assertIsInBorrowedFile(Frame frame) throws IOException {
    ByteString file = ByteString.copyFrom(Files.readAllBytes(dir.resolve("borrowed")));
    assertThat(file.substring((int) frame.stored().position()).startsWith(frame.records()))
        .isTrue();
  }
}
