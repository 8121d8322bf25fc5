package dev.cenotaph.engines.blob;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.readAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import dev.cenotaph.engines.Rows;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobEngineTest extends RowEngineContract {
  @TempDir Path root;

  @Override
  protected RowEngine open(Path folder) throws IOException {
    return new BlobEngine(folder);
  }

  @Override
  protected void plant(Path folder, Change.Put row) throws Exception {
    StrayBlob.plant(folder, row);
  }

  @Override
  protected boolean appends() {
    return false;
  }

  @Test
  void largestBlobStaysAFileAndOutlivesItsSource() throws IOException {
    Path source = root.resolve("upload");
    try (var file = new RandomAccessFile(source.toFile(), "rw")) {
      file.seek(Limits.BLOB_BYTES - 1);
      file.write(42);
    }
    try (RowEngine blobs = open(root.resolve("blobs"))) {
      blobs.apply(
          List.of(new Change.Put(1, "ann", 1, "k", new Value.InFile(source, Limits.BLOB_BYTES))));
      Files.delete(source);

      Value value = blobs.get("ann", "k", SHOW_ALL).orElseThrow().value();
      assertThat(value).isInstanceOf(Value.InFile.class);
      try (InputStream in = value.open()) {
        in.skipNBytes(Limits.BLOB_BYTES - 1);
        assertThat(in.readAllBytes()).containsExactly(42);
      }
    }
  }

  @Test
  void replayMendsWhatAPowerCutLeft() throws IOException {
    Change.Put newer = put(2, "ann", 1, "k", "newer");
    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(put(1, "ann", 1, "k", "older"), newer));
      blobs.flush();
    }
    Files.writeString(Iterables.getOnlyElement(packs()), "olderne");

    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(newer));
      assertThat(readAll(10, at -> blobs.scan(at, 10, SHOW_ALL))).containsExactly(newer);
      assertThat(blobs.verifier().count(everyRowOf("ann"))).containsExactly(1);
    }
  }

  @Test
  void aRowThatAPowerCutLeftWithoutBytesDoesNotShieldSweptOnes() throws IOException {
    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(put(1, "ann", 1, "k", "aaaa"), put(2, "bo", 1, "k", "bbbb")));
      blobs.sweep(everyRowOf("ann"), 10);
      blobs.flush();
    }
    Files.writeString(Iterables.getOnlyElement(packs()), "aaaa");

    try (RowEngine blobs = open(root)) {
      blobs.purge(purge(Throttle.NONE));
    }
    assertThat(packs()).isEmpty();
  }

  @Test
  void damagedBytesAreAnErrorEvenAfterAPurgeHasMovedThem() throws IOException {
    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(put(1, "ann", 1, "k", "aaaa"), put(2, "bo", 1, "k", "bbbb")));
      blobs.sweep(everyRowOf("ann"), 10);
      blobs.flush();
      Files.writeString(Iterables.getOnlyElement(packs()), "aaaabxbb");

      blobs.purge(purge(Throttle.NONE));

      assertThat(Iterables.getOnlyElement(packs())).hasContent("bxbb");
      assertThatIOException()
          .isThrownBy(() -> blobs.get("bo", "k", SHOW_ALL))
          .withMessageContaining("damaged");
    }
  }

  @Test
  void aDamagedLargeBlobFailsBeforeItsLastBytesAreGiven() throws IOException {
    int size = 1_500_000;
    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(put(1, "ann", 1, "k", "a".repeat(size))));
      Path pack = Iterables.getOnlyElement(packs());
      byte[] whole = Files.readAllBytes(pack);
      for (int at : new int[] {0, size / 2, size - 1}) {
        byte[] flipped = whole.clone();
        flipped[at] ^= 1;
        for (byte[] bad : List.of(flipped, Arrays.copyOf(whole, at))) {
          Files.write(pack, bad);
          try (var in = blobs.get("ann", "k", SHOW_ALL).orElseThrow().value().open()) {
            assertThatIOException().isThrownBy(() -> in.readNBytes(size));
          }
        }
      }
    }
  }

  @Test
  void aMoveNeitherUndoesAWriteNorBringsBackASweptRow() throws IOException {
    try (RowEngine blobs = open(root)) {
      blobs.apply(
          List.of(
              put(1, "ann", 1, "k", "a"), put(2, "bo", 1, "k", "b"), put(3, "cy", 1, "k", "c")));
      blobs.sweep(everyRowOf("ann"), 10);
      blobs.flush();
      Change.Put newer = put(4, "bo", 1, "k", "newer");
      Io.Action onceCopied =
          () -> {
            if (packs().size() == 2) {
              blobs.apply(List.of(newer));
              blobs.sweep(everyRowOf("cy"), 10);
            }
          };

      blobs.purge(purge(() -> Io.run(onceCopied)));

      assertThat(readAll(10, at -> blobs.scan(at, 10, SHOW_ALL))).containsExactly(newer);
    }
  }

  @Test
  void overwrittenBlobsGiveTheirSpaceBackWithoutAPurge() throws Exception {
    Value value = new Value.InMemory(ByteString.copyFrom(new byte[Limits.VALUE_BYTES]));
    Change.Put kept = put(1, "bo", 1, "k", "kept");
    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(kept));
      for (int i = 2; i < 4 + Packs.PACK_BYTES / Limits.VALUE_BYTES; i++) {
        blobs.apply(List.of(new Change.Put(i, "ann", 1, "k", value)));
      }
      Path full = Collections.max(packs(), Comparator.comparingLong(p -> p.toFile().length()));

      blobs.flush();

      for (int waits = 0; Files.exists(full) && waits < 6000; waits++) {
        assertThat(blobs.get("bo", "k", SHOW_ALL).orElseThrow().value()).isEqualTo(kept.value());
        Thread.sleep(10);
      }
      assertThat(full).doesNotExist();
      assertThat(blobs.get("bo", "k", SHOW_ALL).orElseThrow().value()).isEqualTo(kept.value());
      assertThat(blobs.get("ann", "k", SHOW_ALL).orElseThrow().value()).isEqualTo(value);
    }
  }

  @Test
  void unknownFormatIsRefused() throws IOException {
    open(root).close();
    Files.writeString(root.resolve("format"), "cenotaph blobs 9\n");

    assertThatIOException().isThrownBy(() -> open(root)).withMessageContaining("format");
  }

  private List<Path> packs() throws IOException {
    return MoreFiles.listFiles(root.resolve("packs"));
  }

  private static Purge purge(Throttle throttle) {
    return new Purge(Long.MAX_VALUE, Rows.tombstones(Map.of()), throttle);
  }
}
