package dev.cenotaph.engines;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SweepJournalTest {
  @TempDir Path folder;
  private final List<Target> redone = new ArrayList<>();

  @Test
  void progressNeverCoversASweepThatDamageOrTruncationHid() throws IOException {
    try (SweepJournal journal = open()) {
      for (int position = 1; position <= 4; position++) {
        journal.add(List.of(target(position)));
        journal.commit(through(position));
        if (position == 2) {
          journal.cut();
        }
      }
    }
    List<Path> files = List.of(folder.resolve("journal-1"), folder.resolve("journal-2"));
    List<byte[]> whole =
        List.of(Files.readAllBytes(files.get(0)), Files.readAllBytes(files.get(1)));
    assertThat(sweepsRecovered()).isEqualTo(4);
    Random random = new Random(1);
    for (int file = 0; file < 2; file++) {
      for (int at = "cenotaph sweep journal 1\n".length(); at < whole.get(file).length; at++) {
        byte[] flipped = whole.get(file).clone();
        flipped[at] ^= (byte) (1 << random.nextInt(8));
        for (byte[] bad : List.of(flipped, Arrays.copyOf(whole.get(file), at))) {
          Files.write(files.get(1 - file), whole.get(1 - file));
          Files.write(files.get(file), bad);
          int recovered = sweepsRecovered();
          assertThat(recovered).isGreaterThanOrEqualTo(2 * file).isEqualTo(sweepsRecovered());
        }
      }
    }
  }

  private int sweepsRecovered() throws IOException {
    redone.clear();
    try (SweepJournal journal = open()) {
      assertThat(journal.progress()).isEqualTo(through(redone.size()));
      assertThat(redone)
          .isEqualTo(
              LongStream.rangeClosed(1, redone.size()).mapToObj(SweepJournalTest::target).toList());
      return redone.size();
    }
  }

  private SweepJournal open() throws IOException {
    return new SweepJournal(folder, ResumePoint.NONE.cut(), redone::addAll);
  }

  private static Target target(long position) {
    return new Target("s" + position, 1);
  }

  private static Positions through(int position) {
    return Positions.of(LongStream.rangeClosed(1, position).toArray());
  }
}
