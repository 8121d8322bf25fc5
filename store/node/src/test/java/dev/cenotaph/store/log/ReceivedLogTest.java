package dev.cenotaph.store.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.store.data.ReceivedLog;
import dev.cenotaph.store.data.ValueFolder;
import dev.cenotaph.store.v1.LogPiece;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceivedLogTest {
  private static final int SEGMENT_BYTES = 400;

  @TempDir Path root;

  private final Random random = new Random(1);
  private Disk folder;
  private ReceivedLog log;
  private long end;

  @BeforeEach
  void open() {
    folder = new FolderDisk(root.resolve("received"));
    Path values = root.resolve("values");
    var files = new ValueFiles(new FolderDisk(values), new ValueFolder(values, true));
    log = new ReceivedLog(folder, Lender.NONE, files, SEGMENT_BYTES, random);
  }

  @AfterEach
  void close() {
    log.close();
  }

  @Test
  void aStartFindsExactlyWhatFollowsTheCheckpointInFilesThatAreUsedAgain() throws IOException {
    log.redone();
    for (int round = 0; round < 12; round++) {
      long checkpoint = end;
      List<Frame> since = append(2);
      log.trim(checkpoint, end);
      since.addAll(append(8));

      assertThat(readAfter(checkpoint)).isEqualTo(since);
    }

    assertThat(folder.list())
        .hasSizeLessThan(8)
        .allMatch(name -> name.compareTo(SegmentFile.name(20)) > 0);
  }

  @Test
  void aPurgeLeavesNoEarlierBytesThoughFramesKeepComing() throws IOException {
    log.redone();
    append(20);
    log.trim(end, end);
    append(1);

    long purged = log.cut();
    List<Frame> later = append(1);
    log.trim(purged, purged);

    StringBuilder text = new StringBuilder();
    folder.list().forEach(name -> text.append(new String(folder.contents(name), ISO_8859_1)));
    assertThat(Pattern.compile("<\\d+>").matcher(text).results().map(MatchResult::group))
        .containsOnly("<22>");
    assertThat(readAfter(purged)).isEqualTo(later);
  }

  @Test
  void theFilesOfAnEarlierReleaseAreReadInOrderAndThenDeleted() {
    List<Frame> frames = List.of(next(), next());
    for (int i = 0; i < frames.size(); i++) {
      try (var file = new RecordFile(folder.open(Integer.toString(9 + i)), "received frames", 1)) {
        file.appendDurably(
            LogPiece.newBuilder().addFrames(frames.get(i).toMessage()).build().toByteArray());
      }
    }

    assertThat(readAfter(0)).isEqualTo(frames);
    log.redone();
    assertThat(folder.list()).isEmpty();
  }

  private List<Frame> append(int count) throws IOException {
    List<Frame> frames = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      frames.add(next());
      log.append(List.of(frames.get(i)), Optional::empty);
    }
    return frames;
  }

  private Frame next() {
    end++;
    return new Frame(
        end - 1, end, 0, ByteString.copyFromUtf8(("<" + end + ">").repeat(random.nextInt(10, 40))));
  }

  private List<Frame> readAfter(long offset) {
    List<Frame> all = new ArrayList<>();
    try (ReceivedLog.Reader reader = log.readAfter(offset)) {
      for (List<Frame> some = reader.read(); !some.isEmpty(); some = reader.read()) {
        all.addAll(some);
      }
    }
    return all;
  }
}
