package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.LogMark;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two of three disks go back by one write, of which the authority has no durable record. */
class PutBackCopiesTest {
  @TempDir Path dir;

  private ThreeCopies shard;
  private List<TestNode> pair;
  private TestNode third;
  private LogMark told;

  @BeforeEach
  void start() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING);
    TestNode first = shard.primary();
    pair = List.of(first, shard.followers().get(0));
    third = shard.followers().get(1);
    first.put("ann", 0, 5);
    shard.nodes.forEach(node -> node.awaitCaughtUpWith(first));
    for (TestNode node : pair) {
      node.store().backup().get();
    }
    shard.nodes.forEach(node -> node.record.reachable = false);
    pair.forEach(node -> node.snapshot(dir.resolve("old-" + node.name())));
    first.put("ann", 5, 6);
    told = first.store().confirmed();
    third.awaitCaughtUpWith(first);
    List<CopyProcess> set =
        shard.authority.state().getInSyncList().stream()
            .filter(member -> !member.getNode().equals(third.name()))
            .toList();
    shard.close();
    // As if the third had yet to rejoin the set. The others would not go on without a member.
    shard.authority.edit(state -> state.clearInSync().addAllInSync(set));
    shard.nodes.forEach(node -> node.record.reachable = true);
  }

  @AfterEach
  void stop() throws Exception {
    shard.close();
  }

  @Test
  void aSpoolThatStayedKeepsThemFromLeadingAndTheThirdCopyBringsTheWriteBack() throws Exception {
    letTheSpoolsStay();
    startThePairOnOldDisks();
    assertThat(shard.awaitStopped()).contains("had confirmed writes up to offset 6");

    shard.start(third);

    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 6));
  }

  @Test
  void theSpoolStillKeepsThemFromLeadingAfterASecondRestart() throws Exception {
    letTheSpoolsStay();
    startThePairOnOldDisks();
    shard.awaitStopped();
    for (TestNode node : pair) {
      node.close();
      shard.start(node);
      assertThat(node.store().confirmed()).isEqualTo(told);
    }

    shard.start(third);

    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 6));
  }

  @Test
  void aWriterRaisesAnAlertAndTheThirdCopyStopsTheShardIfTheMembersKnowNothing() throws Exception {
    // The authority has restarted too.
    shard.nodes.forEach(node -> node.record.committed = List.of());
    startThePairOnOldDisks();
    TestNode primary = shard.primary();
    assertThat(primary.alerts()).isEmpty();

    primary.store().recall(told);
    assertThat(primary.alerts()).contains("WRITES_LOST", "A writer knows");
    assertThat(primary.leads()).isTrue();

    shard.start(third);

    until(() -> shard.authority.state().getStoppedBecause().contains("has gone on without"));
    assertThat(primary.alerts()).contains("WRITES_LOST", third.name() + " knows", "offset 6");
    until(() -> shard.nodes.stream().noneMatch(TestNode::leads));
  }

  @Test
  void aMemberThatAnswersLateStopsThemUntilARepair() throws Exception {
    shard.nodes.forEach(node -> node.record.committed = List.of());
    startThePairOnOldDisks();
    TestNode primary = shard.primary();
    primary.put("bob", 0, 2);

    shard.followers().stream()
        .filter(pair::contains)
        .forEach(node -> node.record.ofLateMember = List.of(told));

    until(() -> shard.authority.state().getStoppedBecause().contains("has gone on without"));
    assertThat(pair).noneMatch(TestNode::leads);
    primary.store().acceptLoss(new RepairOptions(null, List.of(third.name()))).get();
    assertThat(shard.primary().keysOf("bob")).isEqualTo(keys(0, 2));
    shard.primary().put("bob", 2, 3);
  }

  @Test
  void theMembersKeepThemFromLeadingIfTheSpoolsWentBackToo() throws Exception {
    startThePairOnOldDisks();

    assertThat(shard.awaitStopped()).contains("had confirmed writes up to offset 6");

    shard.start(third);
    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 6));
  }

  @Test
  void theMarkThatWentAheadOfTheWriteIsEnoughForAnAlert() throws Exception {
    LogMark ahead = told.toBuilder().setOffset(5).setWritten(6).build();
    shard.nodes.forEach(node -> node.record.committed = List.of(ahead));
    startThePairOnOldDisks();

    TestNode primary = shard.primary();
    primary.put("bob", 0, 1);

    assertThat(primary.alerts()).contains("WRITES_LOST", "offset 6 that may have been confirmed");
    assertThat(primary.record.losses).containsOnlyKeys(ahead);
    primary.store().recall(told);
    assertThat(primary.alerts()).contains("A writer knows of confirmed writes");
  }

  @Test
  void threeCopiesConfirmNoWriteThatTheAuthorityHasNotHeardOf() throws Exception {
    shard.start(shard.nodes.toArray(TestNode[]::new));
    shard.nodes.forEach(node -> node.record.commitsHeard = CompletableFuture::new);

    assertThatThrownBy(() -> shard.primary().put("ann", 6, 7))
        .hasMessageContaining("OUTCOME_UNKNOWN");
  }

  private void letTheSpoolsStay() throws Exception {
    for (TestNode node : pair) {
      TestNode.copy(node.layout().auditSpool(), dir.resolve("old-" + node.name()).resolve("spool"));
    }
  }

  private void startThePairOnOldDisks() throws Exception {
    for (TestNode node : pair) {
      node.putBack(dir.resolve("old-" + node.name()));
      shard.start(node);
    }
  }
}
