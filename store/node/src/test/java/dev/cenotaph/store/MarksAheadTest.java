package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.LogMark;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A primary sends a frame's mark while the copies are still syncing that frame. */
class MarksAheadTest {
  @TempDir Path dir;

  @Test
  void aWriteWaitsForOneMarkWhichLeavesBeforeItsCommit() throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING)) {
      assertThat(marksThatASixthWriteAwaits(shard.primary()))
          .singleElement()
          .extracting(LogMark::getOffset, LogMark::getWritten)
          .containsExactly(5L, 6L);
    }
  }

  @Test
  void notWhileAnyNodeMayBeOfAnEarlierRelease() throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING)) {
      TestNode primary = shard.primary();
      primary.record.keepsWritten = false;

      assertThat(marksThatASixthWriteAwaits(primary)).containsExactly(primary.store().confirmed());
    }
  }

  @Test
  void norFromAnOnlyCopyForWhichNoOtherCouldVouch() throws Exception {
    try (var node = new TestNode(dir, StoreKind.KEY_VALUE)) {
      node.serve(NO_TRIMMING);

      assertThat(marksThatASixthWriteAwaits(node)).containsExactly(node.store().confirmed());
    }
  }

  @Test
  void aTakeoverByCopiesThatKeptRunningRaisesNoAlertThenOrAfterEveryCopyHasRestarted()
      throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING)) {
      TestNode first = shard.primary();
      first.put("ann", 0, 5);
      // As if it had lost power once the members had this mark, and before any copy had the frame.
      LogMark ahead = first.store().confirmed().toBuilder().setWritten(6).build();
      shard.nodes.forEach(node -> node.record.ofLateMember = List.of(ahead));
      first.close();
      shard.primary().put("bob", 0, 1);
      shard.close();

      shard.start(shard.nodes.toArray(TestNode[]::new));
      TestNode last = shard.primary();
      last.put("bob", 1, 2);

      for (TestNode node : shard.nodes) {
        node.awaitCaughtUpWith(last);
        assertThat(node.alerts()).isEmpty();
        assertThat(node.record.losses).isEmpty();
      }
    }
  }

  private static List<LogMark> marksThatASixthWriteAwaits(TestNode primary) throws Exception {
    primary.put("ann", 0, 5);
    until(() -> primary.record.committed.equals(List.of(primary.store().confirmed())));
    List<LogMark> awaited = new CopyOnWriteArrayList<>();
    primary.record.commitsHeard =
        () -> {
          awaited.addAll(primary.record.committed);
          return CompletableFuture.completedFuture(null);
        };
    primary.put("ann", 5, 6);
    return awaited;
  }
}
