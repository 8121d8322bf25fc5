package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.EAGER_TRIMMING;
import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.delete;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.ManagedChannel;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A primary and its replica both hold five rows, and one is then to be replaced by the other. */
class DamagedSourceTest {
  private static final String IN_THIRD_ROW = "0000300003";

  @TempDir Path dir;
  private TestNode primary;
  private TestNode replica;

  @BeforeEach
  void start() throws Exception {
    primary = new TestNode(dir, StoreKind.BLOB);
    primary.replicas = List.of("near");
    primary.serve(NO_TRIMMING);
    primary.put("ann", 0, 5);
    replica = primary.replica("near");
    replica.serve(NO_TRIMMING);
  }

  @AfterEach
  void stop() throws Exception {
    replica.close();
    primary.close();
  }

  @Test
  void aRepairPassesOverADamagedReplicaAtTheOperatorsWord() throws Exception {
    loseTheLogWithADamagedReplicaAhead();
    assertThatThrownBy(() -> primary.repair(RepairOptions.NONE))
        .hasMessageContaining("near-0, is damaged");

    primary.close();
    primary.repair(new RepairOptions("main-0", List.of()));
    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void aRepairFromADamagedReplicaSetsTheSoundDataAside() throws Exception {
    loseTheLogWithADamagedReplicaAhead();
    assertThat(primary.repair(new RepairOptions("near-0", List.of())).setAside()).isNotNull();
  }

  @Test
  void aRepairPrefersASoundReplicaToItsOwnDamagedData() throws Exception {
    loseTheLogAndDamageTheData();

    assertThat(primary.repair(RepairOptions.NONE).kept().node()).isEqualTo("near-0");
    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void aRepairKeepsItsOwnDamagedDataOnlyAtTheOperatorsWord() throws Exception {
    replica.close();
    primary.put("bob", 10, 11);
    loseTheLogAndDamageTheData();
    replica.start(NO_TRIMMING);
    assertThatThrownBy(() -> primary.repair(RepairOptions.NONE))
        .hasMessageContaining("main-0, is damaged");

    assertThat(primary.repair(new RepairOptions("main-0", List.of())).kept().offset()).isEqualTo(6);
  }

  private void loseTheLogAndDamageTheData() throws Exception {
    primary.close();
    delete(primary.layout().writes());
    TestNode.damage(primary.layout().data(), IN_THIRD_ROW);
  }

  @Test
  void aReplicaThatIsSentADamagedBackupKeepsItsRows() throws Exception {
    sendTheReplicaADamagedBackup();

    assertThat(replica.store().status().notServing()).contains("is damaged", "accept-loss");
    assertThat(replica.store().status().appliedOffset()).isEqualTo(5);
    until(() -> replica.leads());
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void aReplicaTakesADamagedBackupAtTheOperatorsWordAndSetsItsDataAside() throws Exception {
    sendTheReplicaADamagedBackup();

    replica.store().acceptLoss(RepairOptions.NONE).get();
    replica.awaitCaughtUpWith(primary);
    replica.close();

    assertThat(replica.backups().all()).map(Backup::marker).anyMatch(kept -> kept.offset() == 5);
  }

  @Test
  void aReplicaFollowsAgainOnceItsPrimaryHasASoundBackup() throws Exception {
    sendTheReplicaADamagedBackup();

    primary.put("bob", 10, 200);
    primary.put("ann", 0, 5);
    primary.store().backup().get();
    replica.awaitCaughtUpWith(primary);

    assertThat(replica.keysOf("bob")).isEqualTo(keys(10, 200));
  }

  @Test
  void aReplicaThatIsMovingInTakesADamagedBackupOnlyAtTheOperatorsWord() throws Exception {
    sendTheReplicaADamagedBackup();
    replica.loseDisk();
    primary.close();
    replica.start(NO_TRIMMING);
    replica.host().learn(moving("near", "near-1", "near-0"));

    primary.serve(EAGER_TRIMMING);
    awaitBackupTakenOrRefused();

    assertThat(replica.store().status().appliedOffset()).isZero();
    replica.store().acceptLoss(RepairOptions.NONE).get();
    replica.awaitCaughtUpWith(primary);
  }

  @Test
  void anOnlyCopyDoesNotMoveWhileItsRowsAreDamaged() throws Exception {
    replica.close();
    primary.close();
    TestNode.damage(primary.layout().data(), IN_THIRD_ROW);
    primary.serve(NO_TRIMMING);
    // The replica's node stands in for the new one, since it has a token.
    primary.host().learn(moving("main", "main-0", "near-0"));
    ManagedChannel channel = Channels.peer(replica.config(), primary.config().self().rpc());
    try {
      var seed = ReplicationGrpc.newBlockingStub(channel).seed(Position.getDefaultInstance());

      assertThatThrownBy(seed::hasNext).hasMessageContaining("does not move");
      assertThat(primary.backups().all()).isEmpty();
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void aMoveTakesDamagedRowsOnlyOnceNoCopyCanHaveSoundOnes() throws Exception {
    primary.store().backup().get();
    replica.close();
    primary.close();
    TestNode.damage(primary.layout().data(), IN_THIRD_ROW);
    primary.serve(NO_TRIMMING);
    StoreShards.Builder map = moving("main", "main-2", "near-0").toBuilder();
    map.getShardsBuilder(0)
        .setPrimary("main-0")
        .addCopies(CopyPlace.newBuilder().setNode("main-0"))
        .addCopies(CopyPlace.newBuilder().setNode("main-1"));
    primary.host().learn(map.build());
    Position afterTwoRefusals =
        Position.newBuilder().addDamaged("main-0").addDamaged("main-1").build();

    ManagedChannel channel = Channels.peer(replica.config(), primary.config().self().rpc());
    try {
      var source = ReplicationGrpc.newBlockingStub(channel);
      assertThatThrownBy(source.seed(afterTwoRefusals)::hasNext)
          .hasMessageContaining("the sound ones may be on main-2.");
      assertThat(primary.backups().all()).hasSize(1);

      map.getShardsBuilder(0).getCopiesBuilder(0).setWrittenOff(true);
      primary.host().learn(map.build());
      assertThat(source.seed(afterTwoRefusals)).toIterable().isNotEmpty();
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void anOnlyCopyIsNotRaisedWhileItsRowsAreDamaged() throws Exception {
    primary.store().backup().get();
    TestNode.damage(primary.layout().data(), IN_THIRD_ROW);
    StoreShards.Builder map = StoreShards.newBuilder().setStore("main");
    ShardState.Builder state = map.addShardsBuilder().setPrimary("main-0");
    state.addInSyncBuilder().setNode("main-0");
    List.of("main-0", "main-1", "near-0").forEach(node -> state.addCopiesBuilder().setNode(node));
    primary.host().learn(map.build());

    ManagedChannel channel = Channels.peer(replica.config(), primary.config().self().rpc());
    try {
      var seed = ReplicationGrpc.newBlockingStub(channel).seed(Position.getDefaultInstance());
      assertThatThrownBy(seed::hasNext).hasMessageContaining("gains no copy");
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void replicasThatFollowTakeNoRoomFromASeed() {
    ManagedChannel channel = Channels.peer(replica.config(), primary.config().self().rpc());
    try {
      var source = ReplicationGrpc.newBlockingStub(channel);
      assertThatThrownBy(
              () -> {
                for (int i = 0; i < 100; i++) {
                  source.follow(Position.getDefaultInstance()).next();
                }
              })
          .hasMessageContaining("Too many replicas");

      assertThat(source.seed(Position.getDefaultInstance())).toIterable().isNotEmpty();
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void anEmptyReplicaFetchesNothingUntilItsStartIsCommitted() throws Exception {
    replica.loseDisk();
    replica.record.reachable = false;

    replica.start(NO_TRIMMING);
    Thread.sleep(1000);

    assertThat(replica.store().status().notFollowing()).contains("not reached its primary");
  }

  private static StoreShards moving(String store, String from, String to) {
    StoreShards.Builder map = StoreShards.newBuilder().setStore(store);
    map.addShardsBuilder()
        .setPrimary(from)
        .addCopies(CopyPlace.newBuilder().setNode(from))
        .addCopies(CopyPlace.newBuilder().setNode(to).setReplaces(from));
    return map.build();
  }

  /** Returns once the replica has taken the backup or refused it. */
  private void sendTheReplicaADamagedBackup() throws Exception {
    replica.close();
    primary.close();
    primary.serve(EAGER_TRIMMING);
    primary.put("bob", 10, 200);
    until(() -> primary.store().status().logStartOffset() > 5);
    primary.close();
    TestNode.damage(primary.home(), IN_THIRD_ROW);
    primary.serve(EAGER_TRIMMING);

    replica.start(NO_TRIMMING);
    awaitBackupTakenOrRefused();
  }

  private void awaitBackupTakenOrRefused() {
    until(
        () -> {
          StoreStatus status = replica.store().status();
          return status.appliedOffset() > 5
              || String.valueOf(status.notServing()).contains("is damaged");
        });
  }

  @Test
  void aRestoreDoesNotGiveUpRowsThatThePrimaryHasGoneOnWithout() throws Exception {
    replica.store().backup().get();
    primary.put("ann", 5, 6);
    replica.awaitCaughtUpWith(primary);
    replica.close();
    primary.loseDisk();
    primary.repair(new RepairOptions(null, List.of("near-0")));

    assertThatThrownBy(() -> Restore.newest(replica.config()))
        .hasMessageContaining("has gone on without");
  }

  private void loseTheLogWithADamagedReplicaAhead() throws Exception {
    primary.close();
    TestNode.copy(primary.layout().data(), dir.resolve("old"));
    primary.serve(NO_TRIMMING);
    primary.put("bob", 10, 11);
    replica.awaitCaughtUpWith(primary);
    replica.close();
    primary.close();
    TestNode.copy(dir.resolve("old"), primary.layout().data());
    delete(primary.layout().writes());
    TestNode.damage(replica.layout().data(), IN_THIRD_ROW);
    replica.start(NO_TRIMMING);
  }
}
