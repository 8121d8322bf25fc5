package dev.cenotaph.engines.blob;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.readAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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
  void longestNamesFitAndASweepLeavesNoTraceOfThem() throws IOException {
    String id = "../".repeat(42) + "..";
    try (RowEngine blobs = open(root.resolve("blobs"))) {
      List<Path> empty = everyPath();
      blobs.apply(List.of(put(Long.MAX_VALUE - 1, id, Long.MAX_VALUE, id, "v")));
      assertThat(blobs.get(id, id, SHOW_ALL)).isPresent();

      blobs.sweep(everyRowOf(id), 10);

      assertThat(everyPath()).isEqualTo(empty);
    }
  }

  @Test
  void replayMendsWhatAPowerCutLeft() throws IOException {
    Path folder = new BlobTree(root).folderOf("ann");
    Change.Put newer = put(2, "ann", 1, "k", "newer");
    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(put(1, "ann", 1, "k", "older"), newer));
    }
    Files.writeString(new BlobName("k", 1, 1).in(folder), "older");
    Files.writeString(new BlobName("k", 1, 2).in(folder), "");
    Files.writeString(new BlobTree(root).draft(), "half");

    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(newer));

      assertThat(readAll(10, at -> blobs.scan(at, 10, SHOW_ALL))).containsExactly(newer);
      assertThat(blobs.verifier().count(everyRowOf("ann"))).containsExactly(1);
    }
  }

  @Test
  void verifierAndSweeperFindAFileThatTheEngineNeverWrote() throws IOException {
    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(put(1, "ann", 1, "k", "v")));
      Files.writeString(new BlobName("planted", 1, 9).in(new BlobTree(root).folderOf("ann")), "v");

      assertThat(blobs.verifier().count(everyRowOf("ann"))).containsExactly(2);
      assertThat(blobs.sweep(everyRowOf("ann"), 10)).containsExactly(2);
    }
  }

  @Test
  void unknownFormatIsRefused() throws IOException {
    open(root).close();
    Files.writeString(root.resolve("format"), "cenotaph blobs 9\n");

    assertThatIOException().isThrownBy(() -> open(root)).withMessageContaining("format");
  }

  private List<Path> everyPath() throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted().toList();
    }
  }
}
