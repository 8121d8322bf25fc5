package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.KeepRequest;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.SpoolsGrpc;
import dev.cenotaph.store.Restore;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.system.TestCluster.Answer;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three nodes that each hold a copy of both shards of a store, and one with both of its replica's.
 */
class NodeOfCopiesTest {
  private static final StoreSpec LEDGER =
      new StoreSpec("ledger", StoreKind.KEY_VALUE, 2, null).withCopies(3, 0);
  private static final List<String> NODES = List.of("ledger-0", "ledger-1", "ledger-2");

  private TestCluster cluster;

  @Test
  void callersReplicasAndRefusalsOutliveANode(@TempDir Path dir) throws Exception {
    var replica = new StoreSpec("copy", StoreKind.KEY_VALUE, 2, "ledger").withCopies(1, 1);
    try (TestCluster up = TestCluster.up(dir, new Topology(3, List.of(LEDGER, replica)))) {
      cluster = up;
      anyNodeNamesThePrimaryAndCounts();
      aRestoreCoversBothCopies();
      theReplicaLeavesAFrozenPrimary();
      aNodeKeepsOnlyItsPeersOwnSoundRefusals();
      refusalsOutliveTheNodeThatSpooledThem();
    }
  }

  private record Misdirected(String primary, List<Answer> answers, long rowsAfter) {}

  private void anyNodeNamesThePrimaryAndCounts() {
    for (int shard : List.of(0, 1)) {
      Iterator<String> unused = subjectsOf(shard).skip(1).iterator();
      Misdirected seen =
          cluster.inOneEpoch("ledger", shard, primary -> askFollowers(unused.next()));
      assertThat(seen.answers())
          .map(answer -> answer.expect(421).text("primary"))
          .hasSize(4)
          .containsOnly(cluster.layout.spec(seen.primary()).http());
      assertThat(seen.rowsAfter()).isOne();
      writeEverywhere(of(shard));
    }
  }

  private Misdirected askFollowers(String subject) {
    String primary = writeEverywhere(subject);
    List<Answer> answers =
        allBut(primary).stream()
            .flatMap(
                node -> Stream.of(cluster.put(node, subject, 1, "k"), cluster.rows(node, subject)))
            .toList();
    return new Misdirected(primary, answers, cluster.firstCount(primary, subject));
  }

  /** Gives the node that took the subject's first row, once every node counts it. */
  private String writeEverywhere(String subject) {
    String primary = write(NODES, subject, "first");
    NODES.forEach(node -> cluster.awaitCount(node, subject, 1));
    return primary;
  }

  private void aRestoreCoversBothCopies() throws IOException {
    Answer backups = cluster.send("ledger-1", cluster.tokens.operator(), "POST", "/v1/backup", "");
    assertThat(backups.items()).hasSize(2);
    cluster.wipe("ledger-1");

    assertThat(Restore.eachCopy(cluster.layout.config("ledger-1"), "dana")).hasSize(2);
    cluster.restart("ledger-1");
    assertThat(cluster.firstCount("ledger-1", of(0))).isOne();
    assertThat(cluster.firstCount("ledger-1", of(1))).isOne();
  }

  private void theReplicaLeavesAFrozenPrimary() throws IOException {
    String frozen = write(NODES, of(0), "second");
    cluster.awaitCount("copy-0", of(0), 2);
    cluster.awaitCount("copy-0", of(1), 1);
    cluster.node(frozen).pause();

    write(allBut(frozen), of(0), "third");
    cluster.awaitCount("copy-0", of(0), 3);
    cluster.node(frozen).resume();
    cluster.awaitCount(frozen, of(0), 3);
  }

  private void aNodeKeepsOnlyItsPeersOwnSoundRefusals() throws IOException {
    offer("copy-0", "copy-0", "copy", "ann", "PERMISSION_DENIED");
    offer("copy-0", "copy-0", "ledger", "ann", "PERMISSION_DENIED");
    offer("ledger-1", "ledger-2", "ledger", "ann", "PERMISSION_DENIED");
    offer("ledger-1", "ledger-1", "ledger", "", "INVALID_ARGUMENT");
  }

  private void offer(String caller, String node, String store, String subject, String failure)
      throws IOException {
    NodeConfig config = cluster.layout.config(caller);
    ManagedChannel channel = Channels.peer(config, config.cluster().node("ledger-0").rpc());
    RefusalBatch.Builder batch = RefusalBatch.newBuilder().setNode(node).setStore(store);
    batch.addRefusals(Refusal.newBuilder().setSequence(1).setSubject(subject));
    KeepRequest request = KeepRequest.newBuilder().addBatches(batch).build();
    try {
      assertThatThrownBy(() -> SpoolsGrpc.newBlockingStub(channel).keep(request))
          .hasMessageStartingWith(failure);
    } finally {
      channel.shutdownNow();
    }
  }

  /** Unless one node leads both shards, the second refusal is shipped from two spools. */
  private void refusalsOutliveTheNodeThatSpooledThem() throws IOException {
    write(NODES, of(0), "last");
    write(NODES, of(1), "last");
    List<String> authority = List.of("authority-0", "authority-1", "authority-2");
    authority.forEach(member -> cluster.node(member).kill());
    var second = CompletableFuture.supplyAsync(() -> refuser(of(1)));
    String doomed = refuser(of(0));
    String other = second.join();
    cluster.node(doomed).kill();
    FileTrees.delete(Layout.of(cluster.layout.config(doomed)).auditSpool());
    for (String member : authority) {
      cluster.node(member).start();
    }

    for (String node : allBut(doomed)) {
      soon()
          .until(
              () -> cluster.send(node, cluster.tokens.operator(), "GET", "/metrics", "").body(),
              text -> text.matches("(?s).*\ncenotaph_audit_spool_bytes\\S* 0\\.0\n.*"));
    }
    assertThat(refusedBy(of(0))).containsExactly(doomed);
    assertThat(refusedBy(of(1))).containsExactly(other);
  }

  /** Gives the primary, which is known for good only once the authority is down. */
  private String refuser(String subject) {
    for (String node : NODES) {
      Answer answer = cluster.put(node, subject, 7, "refused");
      if (answer.status() != 421) {
        answer.expect(503);
        return node;
      }
    }
    throw new AssertionError("No node leads the shard of " + subject);
  }

  private List<String> refusedBy(String subject) {
    List<JsonNode> events = cluster.audit(subject, "write_refused");
    return events.stream()
        .filter(event -> event.get("observed_generation").asLong() == 7)
        .map(event -> event.get("node").asText())
        .toList();
  }

  /** Gives the node that took the write. */
  private String write(List<String> nodes, String subject, String key) {
    return soon()
        .until(
            () ->
                nodes.stream()
                    .filter(node -> cluster.put(node, subject, 1, key).status() == 200)
                    .findFirst()
                    .orElse(""),
            node -> !node.isEmpty());
  }

  private static List<String> allBut(String node) {
    return NODES.stream().filter(other -> !other.equals(node)).toList();
  }

  private static String of(int shard) {
    return subjectsOf(shard).findFirst().orElseThrow();
  }

  private static Stream<String> subjectsOf(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "s" + i)
        .filter(subject -> LEDGER.shardMap().shardOf(subject) == shard);
  }
}
