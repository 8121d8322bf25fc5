package dev.cenotaph.store;

import static dev.cenotaph.protocol.v1.SplitPhase.CLEANING;
import static dev.cenotaph.protocol.v1.SplitPhase.CUTTING;
import static dev.cenotaph.protocol.v1.SplitPhase.NOT_SPLITTING;
import static dev.cenotaph.store.TestNode.ACCEPTED;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.TestPorts;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.shards.Cuts;
import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.split.SplitHost;
import dev.cenotaph.store.v1.OfferRequest;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One node takes an only copy through a split, one step at a time, as a scripted authority rules.
 */
class NodeSplitTest {
  private static final String STAYS = "bob";
  private static final String LEAVES = "ann";

  @TempDir Path dir;

  private final Queue<PlaceReport> reports = new ConcurrentLinkedQueue<>();

  /** Null while the authority does not answer the question that comes before a child's birth. */
  private volatile SplitPhase ruling = CUTTING;

  private volatile boolean allServe = true;
  private TestNode node;
  private String childsNode = "main-0";
  private Cut cut;
  private long version = 1;

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @Test
  void aChildThatIsMadeLateStoresEachResentWriteOnce() throws Exception {
    start(StoreKind.APPEND_LOG);
    assertThat(node.write(sent(1, LEAVES))).isEqualTo(ACCEPTED);
    awaitCut();
    assertThat(node.write(sent(2, LEAVES)).name()).isEqualTo("NOT_PRIMARY");
    assertThat(node.write(sent(3, STAYS))).isEqualTo(ACCEPTED);
    assertThat(node.keysOf(LEAVES)).as("hidden in the parent").isEmpty();

    Store child = awaitChild();
    for (int id = 1; id <= 3; id++) {
      assertThat(TestNode.write(child, sent(id, LEAVES))).isEqualTo(ACCEPTED);
    }

    assertThat(rowsOf(child)).map(StoredRow::key).containsExactly("row-1", "row-2", "row-3");
  }

  @Test
  void aJobFromBeforeTheCutIsFinishedOnlyByTheHalfThatHasIt() throws Exception {
    start(StoreKind.QUEUE);
    node.put(LEAVES, 0, 1);
    node.put(STAYS, 0, 1);
    List<Long> ids = take(node.store());
    awaitCut();

    assertThat(node.store().ack(ids).get()).containsExactly(ids.get(0));
    Store child = awaitChild();
    assertThat(take(child)).containsExactly(ids.get(0));
    assertThat(child.ack(ids.subList(0, 1)).get()).isEmpty();
    assertThat(rowsOf(child)).isEmpty();
    assertThat(rowsOf(node.store())).isEmpty();
  }

  @Test
  void aSplitWaitsInItsFirstPhaseWhileTheRowsAreDamaged() throws Exception {
    start(StoreKind.BLOB);
    node.put(LEAVES, 0, 5);
    node.close();
    TestNode.damage(node.layout().data(), "0000300003");
    restart();

    node.host().learn(preparing("main"));
    until(() -> !node.alerts().isEmpty() || !reports.isEmpty());
    assertThat(reports).isEmpty();

    node.put(LEAVES, 0, 5);
    until(() -> !reports.isEmpty());
  }

  @Test
  void aReplicaIsReadyForASplitOnlyWhileItFollows() throws Exception {
    start(StoreKind.APPEND_LOG);
    node.close();
    node.replicas = List.of("copy");
    restart();
    try (TestNode replica = node.replica()) {
      replica.serve(TestNode.NO_TRIMMING);
      node.close();
      until(() -> replica.store().status().notFollowing() != null);
      replica
          .host()
          .reportTo(
              report -> {
                reports.add(report);
                return PlaceRuling.getDefaultInstance();
              });

      replica.host().learn(preparing("copy"));
      Thread.sleep(1000);
      assertThat(reports).isEmpty();
      assertThat(NodeStatus.of(List.of(replica.store(), replica.store())).notFollowing())
          .isNotNull();

      restart();
      until(() -> !reports.isEmpty());
    }
  }

  @Test
  void aChildRefusesABackupThatItsParentTookAfterTheSplit() throws Exception {
    fillAndCut();
    awaitChild();
    hear(CLEANING);
    until(() -> reports.stream().anyMatch(NodeSplitTest::saysTheParentIsClean));
    node.store().backup().get();
    node.close();
    TestNode.copy(
        node.backups().newest().orElseThrow().folder(),
        Layout.of(node.config(), 1).backups().resolve("0000000099"));

    assertThatThrownBy(this::restart).hasMessageContaining("has no rows of shard 1");
  }

  @Test
  void aChildsRepairHearsItsOtherCopiesBeforeItLooksToItsParent() throws Exception {
    fillAndCut();
    awaitChild();
    node.close();
    Layout child = Layout.of(node.config(), 1);
    for (Path folder : List.of(child.data(), child.log(), child.backups())) {
      TestNode.delete(folder);
    }
    var survivor =
        new ReplicationGrpc.ReplicationImplBase() {
          @Override
          public void inquire(Position question, StreamObserver<OfferRequest> reply) {
            reply.onNext(
                OfferRequest.newBuilder().setReaches(Position.newBuilder().setOffset(1)).build());
            reply.onCompleted();
          }
        };
    int port = TestPorts.reserve();
    Server others =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .addService(survivor)
            .build()
            .start();
    try {
      allServe = false;
      restart();
      StoreShards.Builder map = mapIn(CLEANING);
      for (String other : List.of("main-1", "main-2")) {
        map.addNodesBuilder().setName(other).setRpc("127.0.0.1:" + port);
        map.getShardsBuilder(1).addCopiesBuilder().setNode(other);
      }
      node.host().learn(map.build());
      until(
          () ->
              node.host().copy(1) != null
                  && String.valueOf(node.host().copy(1).status().notServing())
                      .contains("may be lost"));

      assertThatThrownBy(node.host().copy(1).acceptLoss(RepairOptions.NONE)::get)
          .hasMessageContaining("main-1 holds more");
    } finally {
      others.shutdownNow();
    }
  }

  private static StoreShards preparing(String store) {
    StoreShards.Builder map = StoreShards.newBuilder().setStore(store);
    map.addShardsBuilder()
        .setVersion(2)
        .setSplit(SplitPhase.PREPARING)
        .addCopiesBuilder()
        .setNode(store + "-0");
    return map.build();
  }

  @Test
  void aHalfMadeChildIsMadeAgainAfterARestart() throws Exception {
    fillAndCut();
    ruling = null;
    hear(CUTTING);
    until(() -> reports.stream().anyMatch(report -> report.getSplit().getShards() == 0));
    restart();
    assertThat(node.host().copy(1)).isNull();

    ruling = CUTTING;
    assertThat(rowsOf(awaitChild())).hasSize(3);
  }

  @Test
  void aChildDoesNotServeFromAParentThatMayHaveBeenCleaned() throws Exception {
    fillAndCut();
    ruling = CLEANING;
    hear(CUTTING);
    until(() -> node.host().copy(1) != null);
    Store child = node.host().copy(1);
    until(() -> String.valueOf(child.status().notServing()).matches("null|.*may be lost.*"));
    assertThat(child.status().notServing()).contains("may be lost");

    child.acceptLoss(RepairOptions.NONE).get();
    assertThat(rowsOf(awaitChild())).hasSize(3);
  }

  @Test
  void aCopyIsCleanOnlyOnceItsDataLogAndBackupsAre() throws Exception {
    fillAndCut();
    node.store().backup().get();
    awaitChild();
    hear(CLEANING);
    until(() -> reports.stream().anyMatch(NodeSplitTest::saysTheParentIsClean));
    node.close();

    assertThat(parentsFilesWith("value of " + LEAVES)).isEmpty();
    assertThat(parentsFilesWith("value of " + STAYS)).isNotEmpty();
    restart();
    assertThat(node.heldModulus).isEqualTo(2);
  }

  @Test
  void dataFromBeforeTheSplitIsSweptForBothHalvesAndCleanedAgain() throws Exception {
    fillAndCut();
    node.close();
    TestNode.copy(node.layout().data().resolve("current"), dir.resolve("old"));
    restart();
    awaitChild();
    hear(CLEANING);
    until(() -> reports.stream().anyMatch(NodeSplitTest::saysTheParentIsClean));

    node.close();
    TestNode.copy(dir.resolve("old"), node.layout().data().resolve("current"));
    restart();
    assertThat(node.heldModulus).isOne();
    assertThat(node.count(LEAVES)).isEqualTo(3);
    hear(NOT_SPLITTING);
    until(() -> node.count(LEAVES) == 0);
  }

  @Test
  void backupsFromBeforeTheSplitRepairBothHalves() throws Exception {
    fillAndCut();
    node.store().backup().get();
    TestNode.copy(node.layout().backups(), dir.resolve("old"));
    awaitChild();
    node.loseDisk();
    Files.createDirectories(node.home());
    TestNode.copy(dir.resolve("old"), node.layout().backups());
    allServe = false;
    startUnready();
    hear(CLEANING);
    until(() -> node.host().copy(1) != null);
    Store child = node.host().copy(1);
    until(() -> String.valueOf(child.status().notServing()).contains("may be lost"));

    assertThatThrownBy(child.acceptLoss(RepairOptions.NONE)::get)
        .hasMessageContaining("Accept its loss first");
    node.repair(RepairOptions.NONE);
    until(
        () ->
            node.count(LEAVES) == 0
                || reports.stream().filter(report -> report.getSplit().getServes()).count() > 1);
    assertThat(node.count(LEAVES)).as("the parent keeps its child's rows").isEqualTo(3);
    child.acceptLoss(RepairOptions.NONE).get();

    until(() -> child.status().notServing() == null);
    assertThat(rowsOf(child)).hasSize(3);
    assertThat(rowsOf(node.store())).hasSize(3);
  }

  @Test
  void aChildThatLosesItsDataBeforeItsFirstBackupIsFilledAgainAndKeepsItsWrites() throws Exception {
    fillAndCut();
    assertThat(TestNode.write(awaitChild(), sent(7, LEAVES))).isEqualTo(ACCEPTED);
    node.close();
    TestNode.delete(node.layout().data());
    TestNode.delete(node.layout().backups().resolve("shard-1"));

    restart();
    assertThat(node.host().copy(1)).as("it waits for its parent").isNull();
    assertThat(rowsOf(awaitChild())).hasSize(4);
  }

  @Test
  void aChildThatMovesInWhileItsParentIsCleaningIsOpenedAfterwards() throws Exception {
    childsNode = "main-1";
    fillAndCut();
    node.count(STAYS);
    Runnable release = node.hangEngine();
    hear(NOT_SPLITTING);
    until(() -> node.host().cleaning().availablePermits() < SplitHost.CLEANING_AT_ONCE);

    childsNode = node.name();
    hear(NOT_SPLITTING);
    release.run();

    until(() -> node.host().copy(1) != null);
  }

  @Test
  void theCleaningEndsThoughALossWasAcceptedOnEachSideOfTheCut() throws Exception {
    start(StoreKind.APPEND_LOG);
    node.put(STAYS, 0, 3);
    node.store().backup().get();
    TestNode.copy(node.layout().backups(), dir.resolve("old"));
    node.close();
    TestNode.delete(node.layout().writes());
    startUnready();
    node.repair(RepairOptions.NONE);
    awaitCut();
    node.loseDisk();
    Files.createDirectories(node.home());
    TestNode.copy(dir.resolve("old"), node.layout().backups());
    // As after a recovery of the authority, which knows the cut but not how far the log went.
    node.record.log = Optional.of(LogMark.getDefaultInstance());
    node.record.committed = List.of();

    startUnready();
    hear(CLEANING);
    node.repair(RepairOptions.NONE);

    assertThat(node.store().status().appliedOffset()).isGreaterThan(cut.getOffset());
    until(() -> reports.stream().anyMatch(NodeSplitTest::saysTheParentIsClean));
  }

  private static boolean saysTheParentIsClean(PlaceReport report) {
    return report.getShard() == 0 && report.getSplit().getDone() == CLEANING;
  }

  private void start(StoreKind kind) throws Exception {
    node = new TestNode(dir, kind);
    node.replicas = List.of();
    restart();
  }

  private void restart() throws Exception {
    node.close();
    startUnready();
    node.awaitServing();
  }

  private void startUnready() throws IOException {
    node.start(TestNode.NO_TRIMMING);
    node.host()
        .reportTo(
            report -> {
              SplitPhase phase = ruling;
              reports.add(report);
              if (phase == null) {
                throw Status.UNAVAILABLE.asRuntimeException();
              }
              return PlaceRuling.newBuilder()
                  .setSplit(phase)
                  .setShards(2)
                  .setAllServe(allServe)
                  .build();
            });
  }

  private void fillAndCut() throws Exception {
    start(StoreKind.APPEND_LOG);
    for (int id = 1; id <= 6; id++) {
      assertThat(node.write(sent(id, id % 2 == 0 ? STAYS : LEAVES))).isEqualTo(ACCEPTED);
    }
    awaitCut();
  }

  private void awaitCut() {
    hear(CUTTING);
    until(() -> reports.stream().anyMatch(report -> report.getSplit().hasCut()));
    cut = reports.element().getSplit().getCut();
    node.childRecord.log = Optional.of(Cuts.childStart(cut));
  }

  private Store awaitChild() {
    hear(CUTTING);
    until(() -> node.host().copy(1) != null && node.host().copy(1).status().notServing() == null);
    return node.host().copy(1);
  }

  private void hear(SplitPhase phase) {
    node.host().learn(mapIn(phase).build());
  }

  private StoreShards.Builder mapIn(SplitPhase phase) {
    StoreShards.Builder map = StoreShards.newBuilder().setStore("main");
    version++;
    for (int shard = 0; shard < 2; shard++) {
      ShardState.Builder state = map.addShardsBuilder().setShard(shard).setVersion(version);
      state
          .setModulus(2)
          .setSplit(phase)
          .addCopiesBuilder()
          .setNode(shard == 0 ? node.name() : childsNode);
      Optional.ofNullable(cut).ifPresent(state::setCut);
      map.getTableBuilder().addRowsBuilder().setModulus(cut == null ? 1 - shard : 2);
    }
    return map;
  }

  private static Write sent(long id, String subject) {
    Sender sender = Sender.newBuilder().setId(7).build();
    return new Write(
        id, subject, 1, "row-" + id, TestNode.text("value of " + subject), sender, null);
  }

  private static List<StoredRow> rowsOf(Store copy) throws Exception {
    return copy.read((rows, filter, budget) -> rows.scan("", 100, filter), () -> true).get().rows();
  }

  private static List<Long> take(Store queue) throws Exception {
    return queue.take(10, Duration.ofHours(1), Duration.ZERO, () -> true).get().stream()
        .map(StoredRow::offset)
        .toList();
  }

  private List<Path> parentsFilesWith(String text) throws IOException {
    return FileTrees.walk(node.home()).stream()
        .filter(file -> Files.isRegularFile(file) && !file.toString().contains("shard-1"))
        .filter(
            file ->
                Io.call(() -> Files.readString(file, StandardCharsets.ISO_8859_1)).contains(text))
        .toList();
  }
}
