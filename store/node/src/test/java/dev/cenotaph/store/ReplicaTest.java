package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.EAGER_TRIMMING;
import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.copy;
import static dev.cenotaph.store.TestNode.delete;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.text;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.TestPorts;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.LookReply;
import dev.cenotaph.protocol.v1.LookRequest;
import dev.cenotaph.protocol.v1.MovesGrpc;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Tuning;
import dev.cenotaph.store.v1.OfferRequest;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.ManagedChannel;
import io.grpc.Server;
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
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaTest {
  @TempDir Path dir;
  private TestNode primary;
  private TestNode replica;

  private void startBoth(StoreKind kind) throws Exception {
    primary = new TestNode(dir, kind);
    primary.serve(NO_TRIMMING);
    primary.put("ann", 0, 10);
    replica = primary.replica();
    replica.serve(NO_TRIMMING);
  }

  @AfterEach
  void stop() throws Exception {
    replica.close();
    primary.close();
  }

  @Test
  void followsAcrossAPrimarysRestartAndServesMeanwhile() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 10));
    assertThat(replica.write("ann", "k", text("v")).name()).isEqualTo("READ_ONLY");

    primary.close();
    until(() -> replica.store().status().notFollowing() != null);
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 10));

    primary.serve(NO_TRIMMING);
    primary.put("ann", 10, 20);
    primary.write("ann", "00000", null);
    replica.awaitCaughtUpWith(primary);
    assertThat(replica.keysOf("ann")).isEqualTo(keys(1, 20));
    assertThat(replica.store().status().replayedRecords()).isEqualTo(21);
    assertThat(replica.store().status().replicaLagMs()).isZero();
  }

  @Test
  void itSaysSoWhenItIsCutOffFromAnOnlyCopyThatServes() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    replica.close();
    primary.put("ann", 10, 15);
    // It keeps its files, and looks for its primary on a reserved port where nothing listens.
    replica = new TestNode(dir, StoreKind.KEY_VALUE).replica();
    StoreShards.Builder map = StoreShards.newBuilder().setStore("main");
    map.addShardsBuilder().setPrimary(primary.name()).addCopiesBuilder().setNode(primary.name());
    long never = Long.MAX_VALUE;
    replica.start(new Tuning(8192, never, never, Duration.ofHours(1), never, Duration.ZERO, true));
    replica.host().learn(map.build());
    until(() -> replica.store().status().notFollowing() != null);
    replica.awaitServing();
    var authority =
        new MovesGrpc.MovesImplBase() {
          @Override
          public void look(LookRequest copy, StreamObserver<LookReply> reply) {
            reply.onNext(
                LookReply.newBuilder().setServes(copy.getNode().equals(primary.name())).build());
            reply.onCompleted();
          }
        };
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), TestPorts.reserve());
    Server member = NettyServerBuilder.forAddress(address).addService(authority).build().start();
    ManagedChannel channel = Channels.peer(replica.config(), "127.0.0.1:" + address.getPort());

    try (var lookout = new PrimaryLookout(replica.host(), () -> List.of(channel))) {
      until(() -> replica.alerts().contains("NOT_FOLLOWING"));
      until(() -> String.valueOf(replica.store().status().notServing()).contains("cannot follow"));
    } finally {
      channel.shutdownNow();
      member.shutdownNow();
    }
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 10));
  }

  @Test
  void itTakesNoWriteWhileItsDiskIsNearlyFull() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    replica.fillDisk(true);

    primary.put("ann", 10, 15);

    until(() -> replica.store().status().notServing() != null || replica.count("ann") > 10);
    assertThat(replica.count("ann")).isEqualTo(10);
    assertThat(replica.store().status().notServing()).contains("nearly full");
    replica.fillDisk(false);
    replica.awaitCaughtUpWith(primary);
  }

  @Test
  void aRestoredReplicaReplaysTheLogThroughItsGate() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    replica.store().backup().get();
    primary.put("bob", 0, 8);
    primary.put("ann", 10, 15);
    replica.awaitCaughtUpWith(primary);
    assertThat(replica.count("bob")).isEqualTo(8);
    replica.close();

    primary.erased.add("bob");
    Restore.newest(replica.config());
    replica.serve(NO_TRIMMING);
    assertThat(replica.count("bob")).isZero();
    assertThat(replica.store().status().replayRefusedRecords()).isEqualTo(8);
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 15));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXTERNAL")
  void aReplicaBehindTheLogsStartSeedsItself(StoreKind kind) throws Exception {
    startBoth(kind);
    replica.close();
    primary.close();
    primary.serve(EAGER_TRIMMING);
    primary.put("ann", 10, 200);
    until(() -> primary.store().status().logStartOffset() > 10);
    primary.put("ann", 200, 205);

    replica.serve(NO_TRIMMING);
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 205));
    assertThat(replica.store().status().replayedRecords()).isLessThan(195);
  }

  @Test
  void withItsPrimaryDownItServesFromItsOwnDiskButNotFromAnOlderOne() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    replica.close();
    copy(replica.layout().data(), dir.resolve("old"));
    primary.put("ann", 10, 20);
    replica.serve(EAGER_TRIMMING);
    Path reached = replica.layout().log().resolve("reached.json");
    until(() -> Files.exists(reached) && Files.readString(reached).contains(":20}"));
    replica.close();
    primary.close();

    replica.serve(NO_TRIMMING);
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 20));
    replica.close();

    copy(dir.resolve("old"), replica.layout().data());
    replica.start(NO_TRIMMING);
    Awaitility.await()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofMinutes(1))
        .until(() -> replica.store().status().notServing() != null);
    primary.serve(NO_TRIMMING);
    replica.awaitServing();
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 20));
  }

  @Test
  void itsBackupHoldsEveryWriteThatWasConfirmedBefore() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    for (int rows = 10; rows < 15; rows++) {
      primary.put("ann", rows, rows + 1);
      assertThat(replica.store().backup().get().offset()).isEqualTo(rows + 1);
    }
  }

  @Test
  void itsBackupSucceedsOnlyWithEveryConfirmedWriteThoughItsPrimaryIsSilent() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    replica.close();
    primary.put("ann", 10, 15);
    primary.close();
    replica.serve(NO_TRIMMING);

    assertThatThrownBy(() -> replica.store().backup().get())
        .hasMessageContainingAll("No primary confirms", "up to offset 10");
    assertThat(replica.custody().backups().backups()).hasSize(1);

    primary.serve(NO_TRIMMING);
    assertThat(replica.store().backup().get().offset()).isEqualTo(15);
  }

  @Test
  void whatItHasReceivedIsDurableOnceItsPrimaryIsAway() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    var data = new DataFolder(replica.layout().data());
    until(() -> data.marker().offset() == 10);
    primary.put("ann", 10, 15);
    replica.awaitCaughtUpWith(primary);
    primary.close();

    until(() -> data.marker().offset() == 15);
  }

  @Test
  void whatItHasReceivedIsDurableOnceTheWritesPause() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    var data = new DataFolder(replica.layout().data());
    until(() -> data.marker().offset() == 10);

    primary.put("ann", 10, 15);

    until(() -> data.marker().offset() == 15);
  }

  /** Leaves the replica's folders as a crash would, with six rows beyond its checkpoint. */
  private void crashUnderWrites(StoreKind kind) throws Exception {
    startBoth(kind);
    replica.store().backup().get();
    Runnable resume = replica.hangUpkeep();
    try {
      primary.put("ann", 10, 15);
      primary.upload("bob", "large", "bob's");
      replica.awaitCaughtUpWith(primary);
      copy(replica.home(), dir.resolve("crashed"));
    } finally {
      resume.run();
    }
    replica.close();
    copy(dir.resolve("crashed"), replica.home());
    assertThat(new DataFolder(replica.layout().data()).marker().offset()).isEqualTo(10);
  }

  @ParameterizedTest(name = "restored meanwhile: {0}")
  @ValueSource(booleans = {false, true})
  void afterACrashUnderWritesItOffersARepairAllThatItHadServed(boolean restored) throws Exception {
    crashUnderWrites(StoreKind.BLOB);
    primary.loseDisk();
    if (restored) {
      Restore.newest(replica.config());
    }
    replica.start(NO_TRIMMING);

    assertThat(primary.repair(RepairOptions.NONE).kept().offset()).isEqualTo(16);
    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 15));
    assertThat(primary.keysOf("bob")).containsExactly("large");
  }

  @Test
  void andDoesSoWhileTheAuthorityIsDown() throws Exception {
    crashUnderWrites(StoreKind.KEY_VALUE);
    primary.loseDisk();
    replica.record.reachable = false;
    replica.start(NO_TRIMMING);

    primary.repair(RepairOptions.NONE);

    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 15));
    assertThat(primary.keysOf("bob")).containsExactly("large");
  }

  @Test
  void whatItRedoesAfterACrashPassesItsGate() throws Exception {
    crashUnderWrites(StoreKind.BLOB);
    primary.erased.add("bob");

    replica.serve(NO_TRIMMING);

    assertThat(replica.count("bob")).isZero();
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 15));
  }

  @Test
  void itKeepsNoReceivedRecordOfASubjectThatItHasBeenPurgedOf() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    Path received = new DataFolder(replica.layout().data()).current().resolve("received");
    Runnable resume = replica.hangUpkeep();
    try {
      primary.write("bob", "k", text("bob's secret"));
      replica.awaitCaughtUpWith(primary);
      assertThat(textIn(received)).contains("bob's secret");
      primary.erased.add("bob");
      replica.purge(Throttle.NONE);
      assertThat(textIn(received)).doesNotContain("bob's secret");
    } finally {
      resume.run();
    }
  }

  private static String textIn(Path folder) throws IOException {
    var text = new StringBuilder();
    for (Path file : MoreFiles.listFiles(folder)) {
      text.append(Files.readString(file, StandardCharsets.ISO_8859_1));
    }
    return text.toString();
  }

  @Test
  void afterACrashItServesNothingOlderThanItHasServed() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    replica.close();
    copy(replica.layout().data(), dir.resolve("old"));
    replica.serve(NO_TRIMMING);
    Path reached = replica.layout().log().resolve("reached.json");
    until(() -> Files.exists(reached));
    primary.put("ann", 10, 15);
    replica.awaitCaughtUpWith(primary);
    byte[] atCrash = Files.readAllBytes(reached);
    replica.close();
    primary.close();

    copy(dir.resolve("old"), replica.layout().data());
    Files.write(reached, atCrash);
    replica.start(NO_TRIMMING);
    Awaitility.await()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofMinutes(1))
        .until(() -> replica.store().status().notServing() != null);
    replica.awaitUpkeep();
    assertThat(replica.store().status().notServing()).isNotNull();

    primary.serve(NO_TRIMMING);
    replica.awaitServing();
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 15));
  }

  @Test
  void itKeepsItsRowsRatherThanFollowAPrimaryThatWasRolledBackWhole() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    primary.close();
    copy(dir.resolve("main-0"), dir.resolve("old"));
    var recorded = primary.record.log;
    primary.serve(NO_TRIMMING);
    primary.put("ann", 10, 15);
    replica.awaitCaughtUpWith(primary);
    replica.close();
    primary.close();
    copy(dir.resolve("old"), dir.resolve("main-0"));
    // The authority was put back too, so only the replica can tell.
    primary.record.log = recorded;
    primary.serve(NO_TRIMMING);
    primary.put("bob", 0, 20);

    long never = Long.MAX_VALUE;
    replica.start(new Tuning(8192, never, never, Duration.ofHours(1), never, Duration.ZERO, true));
    until(() -> String.valueOf(replica.store().status().notFollowing()).contains("holds records"));
    until(() -> replica.custody().warnings().get().toString().contains("NOT_FOLLOWING"));
    assertThat(replica.store().status().appliedOffset()).isEqualTo(15);
    assertThat(replica.store().status().notServing()).contains("cannot follow");
    replica.close();

    delete(replica.layout().data());
    replica.serve(NO_TRIMMING);
    assertThat(replica.keysOf("bob")).isEqualTo(keys(0, 20));
  }

  @Test
  void aServingReplicaReseedsWhenItsPrimaryAcceptsALoss() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    primary.store().backup().get();
    primary.put("ann", 10, 15);
    replica.awaitCaughtUpWith(primary);
    primary.close();
    delete(primary.layout().data());
    delete(primary.layout().writes());
    primary.start(NO_TRIMMING);
    primary.awaitLoss();
    primary.store().acceptLoss(RepairOptions.NONE).get();
    primary.awaitServing();
    primary.put("bob", 0, 3);

    replica.awaitCaughtUpWith(primary);
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 15));
    assertThat(replica.keysOf("bob")).isEqualTo(keys(0, 3));
  }

  @Test
  void aNodeThatIsNoReplicaOfThisOneCannotReadItsLogOrBackups() throws Exception {
    startBoth(StoreKind.KEY_VALUE);
    NodeConfig config = primary.config();
    ManagedChannel channel = Channels.peer(config, config.self().rpc());
    try {
      var stub = ReplicationGrpc.newBlockingStub(channel);
      Position start = Position.getDefaultInstance();
      assertThatThrownBy(() -> stub.follow(start).next()).hasMessageContaining("PERMISSION_DENIED");
      assertThatThrownBy(() -> stub.offer(OfferRequest.getDefaultInstance()))
          .hasMessageContaining("PERMISSION_DENIED");
      assertThatThrownBy(() -> ReplicationGrpc.newBlockingV2Stub(channel).donate().read())
          .hasMessageContaining("PERMISSION_DENIED");
      assertThatThrownBy(() -> stub.seed(start).next()).hasMessageContaining("PERMISSION_DENIED");
    } finally {
      channel.shutdownNow();
    }
  }
}
