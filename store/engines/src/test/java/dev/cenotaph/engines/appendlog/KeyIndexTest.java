package dev.cenotaph.engines.appendlog;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.RowEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyIndexTest {
  @TempDir Path root;

  @Test
  void aGetOrDeleteReadsNoOtherKeysRecords() throws IOException {
    fill(1000, 2500);
    try (RowEngine log = new AppendLogEngine(root, 1000)) {
      // Reading any of these would fail its checksum, in the sealed segments and in the open one.
      for (String name : List.of("1.records", "1001.records", "2001.records")) {
        String bytes = Files.readString(root.resolve(name), ISO_8859_1);
        Files.writeString(root.resolve(name), bytes.replace("50value", "50VALUE"), ISO_8859_1);
      }

      log.apply(List.of(new Change.Delete(3000, "ann", 1, "k999")));

      assertThat(log.get("ann", "k999", SHOW_ALL)).isEmpty();
      for (int row : new int[] {1, 8, 9, 998, 1777, 2500}) {
        assertThat(log.get("ann", "k" + row, SHOW_ALL).orElseThrow().offset()).isEqualTo(row);
      }
      assertThatIOException().isThrownBy(() -> log.get("ann", "k150", SHOW_ALL));
    }
  }

  @Test
  void aSegmentSealedWithoutAKeyIndexGetsOneWhenItIsOpened() throws IOException {
    fill(1000, 1500);
    byte[] keys = Files.readAllBytes(root.resolve("1.keys"));
    Files.move(root.resolve("1.keys"), root.resolve("1.keys.new"));

    try (RowEngine log = new AppendLogEngine(root, 1000)) {
      assertThat(log.get("ann", "k500", SHOW_ALL)).isPresent();
    }
    assertThat(root.resolve("1.keys")).hasBinaryContent(keys);
  }

  @Test
  void aDeleteRemovesAKeyWhoseRowsFillSeveralBlocks() throws IOException {
    try (RowEngine log = new AppendLogEngine(root, 3000)) {
      log.apply(
          IntStream.rangeClosed(1, 4000)
              .<Change>mapToObj(i -> put(i, "ann", 1, "k" + i % 2, ""))
              .toList());
      log.flush();
      log.apply(List.of(new Change.Delete(4001, "ann", 1, "k0")));
      assertThat(log.verifier().count(everyRowOf("ann"))).containsExactly(2000);
      log.apply(List.of(new Change.Delete(4002, "ann", 1, "k1")));
      assertThat(log.verifier().count(everyRowOf("ann"))).containsExactly(0);
    }
  }

  @Test
  void aFlipOrCutAtAnyByteOfAnyFileIsAnError() throws IOException {
    fill(10, 12);
    Random random = new Random(1);
    for (String name : List.of("1.records", "1.index", "1.keys", "11.records", "manifest")) {
      byte[] whole = Files.readAllBytes(root.resolve(name));
      for (int at = 0; at < whole.length; at++) {
        byte[] flipped = whole.clone();
        flipped[at] ^= (byte) (1 << random.nextInt(8));
        for (byte[] bad : List.of(flipped, Arrays.copyOf(whole, at))) {
          Files.write(root.resolve(name), bad);
          assertThatIOException().as("%s at %d", name, at).isThrownBy(this::readEverything);
        }
      }
      Files.write(root.resolve(name), whole);
    }
    readEverything();
  }

  private void readEverything() throws IOException {
    try (RowEngine log = new AppendLogEngine(root, 10)) {
      assertThat(log.verifier().count(everyRowOf("ann"))).containsExactly(12);
      assertThat(log.get("ann", "k10", SHOW_ALL)).isPresent();
    }
  }

  private void fill(int segmentRows, int rows) throws IOException {
    try (RowEngine log = new AppendLogEngine(root, segmentRows)) {
      log.apply(
          IntStream.rangeClosed(1, rows)
              .<Change>mapToObj(i -> put(i, "ann", 1, "k" + i, "value"))
              .toList());
      log.flush();
    }
  }
}
