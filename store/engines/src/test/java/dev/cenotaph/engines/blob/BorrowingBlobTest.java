package dev.cenotaph.engines.blob;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.readAll;
import static dev.cenotaph.engines.Rows.tombstones;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.EngineFiles;
import dev.cenotaph.engines.LendingLog;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The blob engine, with segments of the write log for packs. */
class BorrowingBlobTest extends RowEngineContract {
  private static final Change.Put ANNS = put(1, "ann", 1, "k", "Ann's blob. ".repeat(50));
  private static final Change.Put BOBS = put(2, "bob", 1, "k", "Bob's blob. ".repeat(50));

  @TempDir Path root;
  @TempDir Path writeLog;

  @Override
  protected RowEngine open(Path folder) throws IOException {
    return LendingLog.feeding(new BlobEngine(folder), writeLog);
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
  void aPurgeReplacesTheSegmentThatIsStillBeingWritten() throws IOException {
    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(ANNS, BOBS));
      blobs.sweep(everyRowOf("ann"), 10);
      blobs.flush();
      assertThat(MoreFiles.listFiles(root.resolve("packs"))).singleElement().matches(this::isInLog);

      blobs.purge(new Purge(2, tombstones(Map.of("ann", 2L)), Throttle.NONE));

      assertThat(EngineFiles.holding(root, "Ann's blob")).isEmpty();
      assertThat(readAll(10, at -> blobs.scan(at, 10, SHOW_ALL))).containsExactly(BOBS);
    }
  }

  @Test
  void aSnapshotHasTheBlobsSoFarAndGainsNoLaterOne() throws IOException {
    Path copy = root.resolve("copy");
    try (RowEngine blobs = open(root.resolve("live"))) {
      blobs.apply(List.of(ANNS));
      blobs.snapshot(copy);
      blobs.apply(List.of(BOBS));
    }
    assertThat(EngineFiles.holding(copy, "Bob's blob")).isEmpty();
    try (RowEngine blobs = open(copy)) {
      assertThat(readAll(10, at -> blobs.scan(at, 10, SHOW_ALL))).containsExactly(ANNS);
    }
  }

  /**
   * The log may have synced it only in its journal. A device stands in for it, and cannot be
   * synced.
   */
  @Test
  void aFlushSyncsTheSegmentThatIsBorrowed() throws IOException {
    try (RowEngine blobs = open(root)) {
      blobs.apply(List.of(ANNS));
      Path pack = MoreFiles.listFiles(root.resolve("packs")).get(0);
      Files.delete(pack);
      Files.createSymbolicLink(pack, Path.of("/dev/null"));

      assertThatIOException().isThrownBy(blobs::flush);
    }
  }

  private boolean isInLog(Path pack) {
    return Io.call(() -> Files.isSameFile(pack, MoreFiles.listFiles(writeLog).get(0)));
  }
}
