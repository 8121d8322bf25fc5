package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
  private static final List<String> TEXTS = List.of("first", "2", "the last");
  private static final String DAMAGE = "(damage)";

  @TempDir Path folder;

  /** Where each written record ends, before its sync mark. */
  private final List<Integer> ends = new ArrayList<>();

  @Test
  void keepsWholeRecordsAndDropsZerosAfterThem() {
    Disk.File raw = new FolderDisk(folder).open("file");
    RecordFile file = new RecordFile(raw, "test", 1);
    file.appendDurably(new byte[] {1, 2, 3});
    long end = file.end();
    raw.append(new byte[64]);

    try (RecordFile again = new RecordFile(raw, "test", 1)) {
      assertThat(again.next(again.start(), end).bytes()).containsExactly(1, 2, 3);
      assertThat(again.end()).isEqualTo(end);
    }
  }

  @Test
  void refusesAnotherVersion() {
    try (Disk.File raw = new FolderDisk(folder).open("file")) {
      new RecordFile(raw, "test", 2).appendDurably(new byte[] {1});
      assertThatIllegalStateException().isThrownBy(() -> new RecordFile(raw, "test", 1));
    }
  }

  @Test
  void aFlippedBitCostsAtMostItsOwnRecordAndIsNeverSilent() throws IOException {
    byte[] whole = written();
    int version = "cenotaph test ".length();
    for (int bit = 0; bit < Byte.SIZE * whole.length; bit++) {
      if (bit / Byte.SIZE == version) {
        continue;
      }
      byte[] bytes = whole.clone();
      bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      List<String> expected = new ArrayList<>(TEXTS);
      for (int i = 0; i < TEXTS.size(); i++) {
        int start = ends.get(i) - 8 - TEXTS.get(i).length();
        if (bit / Byte.SIZE >= start && bit / Byte.SIZE < ends.get(i)) {
          expected.set(i, DAMAGE);
        }
      }
      assertThat(reopened(bytes)).as("bit %d", bit).isEqualTo(expected);
    }
  }

  @Test
  void aTearAtAnyByteKeepsTheRecordsBeforeItAndIsNoDamage() throws IOException {
    byte[] whole = written();
    for (int kept = 0; kept < whole.length; kept++) {
      int cut = kept;
      var expected = TEXTS.subList(0, (int) ends.stream().filter(end -> end <= cut).count());
      assertThat(reopened(Arrays.copyOf(whole, kept))).isEqualTo(expected);
      assertThat(reopened(Arrays.copyOf(Arrays.copyOf(whole, kept), whole.length)))
          .isEqualTo(expected);
    }
  }

  @Test
  void findsTheRecordAfterALongStretchOfNoise() throws IOException {
    byte[] whole = written();
    Random random = new Random(1);
    // The search reads 64 KiB at a time, so these put the next record across a boundary.
    for (int length = 65_500; length < 65_560; length++) {
      byte[] noise = new byte[length];
      random.nextBytes(noise);
      int at = ends.get(0);
      byte[] bytes =
          Bytes.concat(
              Arrays.copyOf(whole, at), noise, Arrays.copyOfRange(whole, at + 8, whole.length));
      assertThat(reopened(bytes)).containsExactly(TEXTS.get(0), DAMAGE, TEXTS.get(1), TEXTS.get(2));
    }
  }

  @Test
  void aFileOfOneRecordIsWholeOrUnreadable() throws IOException {
    byte[] whole = RecordFile.ofOne("test", 1, new byte[] {1, 2, 3});
    assertThat(readOne(whole)).containsExactly(1, 2, 3);
    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 0x40;
      assertThat(readOne(flipped)).isNull();
      assertThat(readOne(Arrays.copyOf(whole, at))).isNull();
    }
  }

  private byte[] readOne(byte[] bytes) throws IOException {
    Files.write(folder.resolve("one"), bytes);
    try (Disk.File raw = new FolderDisk(folder).open("one")) {
      return RecordFile.readOne(raw, "test", 1);
    }
  }

  private byte[] written() throws IOException {
    try (RecordFile file = new RecordFile(new FolderDisk(folder).open("file"), "test", 1)) {
      for (String text : TEXTS) {
        file.appendDurably(text.getBytes(StandardCharsets.UTF_8));
        ends.add((int) file.end() - 8);
      }
    }
    return Files.readAllBytes(folder.resolve("file"));
  }

  private List<String> reopened(byte[] bytes) throws IOException {
    Files.write(folder.resolve("file"), bytes);
    List<String> found = new ArrayList<>();
    try (RecordFile file = new RecordFile(new FolderDisk(folder).open("file"), "test", 1)) {
      RecordFile.Entry entry = file.next(file.start(), file.end());
      for (; entry != null; entry = file.next(entry.end(), file.end())) {
        found.add(entry.damaged() ? DAMAGE : new String(entry.bytes(), StandardCharsets.UTF_8));
      }
    }
    return found;
  }
}
