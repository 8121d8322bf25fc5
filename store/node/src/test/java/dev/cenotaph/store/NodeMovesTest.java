package dev.cenotaph.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.TestPorts;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.MovesGrpc;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.data.DiskId;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.LeftShard;
import dev.cenotaph.store.data.ReplicationWire;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.v1.OfferRequest;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node deletes a copy that has moved away, and takes it back, as a scripted authority rules. */
class NodeMovesTest {
  @TempDir Path dir;
  private final Queue<PlaceReport> reports = new ConcurrentLinkedQueue<>();
  private volatile PlaceRuling.Kind ruling = PlaceRuling.Kind.DELETE;
  private volatile boolean spoolIsEmpty = true;
  private Server authority;
  private ManagedChannel channel;
  private TestNode node;
  private NodeMoves moves;
  private long diskId;
  private int port;
  private int shards = 1;

  /** How the shard's new copy answers a question about what it holds. */
  private volatile Function<Position, OfferRequest> successor;

  @BeforeEach
  void fill() throws Exception {
    var rules =
        new MovesGrpc.MovesImplBase() {
          @Override
          public void report(PlaceReport report, StreamObserver<PlaceRuling> reply) {
            reports.add(report);
            reply.onNext(
                PlaceRuling.newBuilder()
                    .setKind(ruling)
                    .setCopy(7)
                    .setUnstarted(ruling == PlaceRuling.Kind.HOLD)
                    .build());
            reply.onCompleted();
          }
        };
    var inquiries =
        new ReplicationGrpc.ReplicationImplBase() {
          @Override
          public void inquire(Position question, StreamObserver<OfferRequest> reply) {
            try {
              OfferRequest.Builder offer = successor.apply(question).toBuilder();
              offer.getReachesBuilder().setBackedUp(question.getBackedUp());
              reply.onNext(offer.build());
              reply.onCompleted();
            } catch (StatusRuntimeException e) {
              reply.onError(e);
            }
          }
        };
    port = TestPorts.reserve();
    authority =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .addService(rules)
            .addService(inquiries)
            .build()
            .start();
    channel = ManagedChannelBuilder.forAddress("127.0.0.1", port).usePlaintext().build();
    node = new TestNode(dir, StoreKind.KEY_VALUE);
    start();
    node.awaitServing();
    node.put("ann", 0, 5);
    node.store().backup().get();
    diskId = DiskId.of(node.layout()).id();
    LogMarker end = node.backups().newest().orElseThrow().marker();
    successor = question -> endingAt(end);
  }

  private static OfferRequest endingAt(LogMarker end) {
    return OfferRequest.newBuilder()
        .setReaches(ReplicationWire.position(0, end))
        .addAllLineage(Lineage.endingAt(end).toMessages())
        .build();
  }

  @AfterEach
  void end() throws Exception {
    stop();
    channel.shutdownNow();
    authority.shutdownNow();
  }

  @Test
  void aMapThatIsBehindDeletesNothing() throws Exception {
    ruling = PlaceRuling.Kind.HOLD;
    hearThatItIsOn("main-1");

    TestNode.until(() -> reports.size() > 1);
    assertThat(node.count("ann")).isEqualTo(5);
  }

  @Test
  void theLastDeletionIsReportedOnlyOnceTheSpoolIsShippedThoughTheNodeRestarts() throws Exception {
    spoolIsEmpty = false;
    hearThatItIsOn("main-1");
    TestNode.until(() -> reports.size() > 1);
    stop();
    start();
    hearThatItIsOn("main-1");
    int before = reports.size();
    TestNode.until(() -> reports.size() > before + 1);
    assertThat(files()).containsExactly("shard-0-left.json");
    assertThat(reports).noneMatch(PlaceReport::hasDeleted);

    spoolIsEmpty = true;
    awaitDeletionReport();
  }

  @Test
  void aCopyIsKeptAndNamedUntilItsSuccessorHasItsRows() throws Exception {
    keepsItsRowsWhileTheSuccessorAnswers(question -> endingAt(new LogMarker(99, 1000)));
  }

  @Test
  void aCopyIsKeptUntilItsSuccessorShowsASoundBackup() throws Exception {
    var whole = successor;
    keepsItsRowsWhileTheSuccessorAnswers(
        question -> {
          if (question.getBackedUp()) {
            throw Status.DATA_LOSS.asRuntimeException();
          }
          return whole.apply(question);
        });
  }

  @Test
  void aCopyFromBeforeASplitIsKeptUntilTheChildShowsASoundBackupToo() throws Exception {
    shards = 2;
    var whole = successor;
    keepsItsRowsWhileTheSuccessorAnswers(
        question -> {
          if (question.getShard() == 1) {
            throw Status.UNAVAILABLE.asRuntimeException();
          }
          return whole.apply(question);
        });
  }

  private void keepsItsRowsWhileTheSuccessorAnswers(Function<Position, OfferRequest> lacking)
      throws Exception {
    var whole = successor;
    successor = lacking;
    hearThatItIsOn("main-1");
    TestNode.until(() -> reports.size() > 2);

    assertThat(reports)
        .noneMatch(PlaceReport::hasDeleted)
        .anyMatch(report -> report.getKeptOnDisk() == diskId);
    assertThat(node.count("ann")).isEqualTo(5);

    successor = whole;
    awaitDeletionReport();
  }

  @Test
  void aCopyWhoseShardLeftAndCameBackUnseenStartsAgainOnItsFiles() throws Exception {
    ruling = PlaceRuling.Kind.HOLD;
    long before = node.record.incarnation;
    node.record.unregistered = before;
    hearThatItIsOn("main-0");

    TestNode.until(
        () -> node.host().copies().stream().anyMatch(copy -> copy.status().notServing() == null));

    assertThat(node.record.incarnation).isEqualTo(before + 1);
    assertThat(node.host().copy(0).count(List.of("ann"), () -> true).get()).containsExactly(5);
  }

  @Test
  void aHalfDeletedCopyIsNotOpenedAndItsDiskIsStillNamed() throws Exception {
    crashWhileDeleting();
    assertThat(node.host().copies()).isEmpty();

    hearThatItIsOn("main-1");
    awaitDeletionReport();
    assertThat(files()).containsExactly("shard-0-left.json");
  }

  @Test
  void aShardComesBackEmptyAndOnlyOnTheAuthoritysRuling() throws Exception {
    crashWhileDeleting();
    hearThatItIsOn("main-0");
    TestNode.until(() -> reports.size() > 1);
    assertThat(node.host().copies()).isEmpty();

    ruling = PlaceRuling.Kind.HOLD;
    TestNode.until(() -> node.host().copy(0) != null);
    assertThat(DiskId.of(node.layout()).id()).isNotEqualTo(diskId);
    assertThat(node.backups().pinNewest()).isEmpty();
    assertThat(new LeftShard(node.config(), 0).isMarked()).isFalse();
  }

  @Test
  void theNodeKeepsWhatItHasHeardFromTheAuthority() throws Exception {
    stop();
    for (String heard : List.of("tokens.json", "members.json", "level.json")) {
      Files.writeString(node.layout().log().resolve(heard), "{}");
    }
    new LeftShard(node.config(), 0).delete();

    assertThat(files())
        .containsOnly("shard-0-left.json", "tokens.json", "members.json", "level.json");
  }

  /** The mark is written and the data is gone, but the backups and the log are not. */
  private void crashWhileDeleting() throws Exception {
    stop();
    Layout layout = node.layout();
    TestNode.copy(layout.backups(), dir.resolve("backups"));
    TestNode.copy(layout.writes(), dir.resolve("writes"));
    new LeftShard(node.config(), 0).delete();
    TestNode.copy(dir.resolve("backups"), layout.backups());
    TestNode.copy(dir.resolve("writes"), layout.writes());
    start();
  }

  private void start() throws IOException {
    node.start(TestNode.NO_TRIMMING);
    moves = new NodeMoves(node.config(), node.host(), () -> List.of(channel), () -> spoolIsEmpty);
  }

  private void stop() throws Exception {
    moves.close();
    node.close();
  }

  private void hearThatItIsOn(String holder) {
    StoreShards.Builder map = StoreShards.newBuilder().setStore("main");
    for (int shard = 0; shard < shards; shard++) {
      map.addShardsBuilder()
          .setShard(shard)
          .setMoved(true)
          .setPrimary(holder)
          .addCopiesBuilder()
          .setNode(holder);
      map.getTableBuilder().addRowsBuilder().setResidue(shard).setModulus(shards);
    }
    map.addNodesBuilder().setName("main-1").setRpc("127.0.0.1:" + port);
    node.host().learn(map.build());
  }

  private void awaitDeletionReport() {
    TestNode.until(() -> reports.stream().anyMatch(PlaceReport::hasDeleted));
    assertThat(reports)
        .filteredOn(PlaceReport::hasDeleted)
        .extracting(PlaceReport::getDeleted)
        .containsOnly(PlaceReport.Deletion.newBuilder().setCopy(7).setDiskId(diskId).build());
  }

  private List<String> files() throws IOException {
    return FileTrees.walk(node.home()).stream()
        .filter(file -> Files.isRegularFile(file) && !file.startsWith(node.layout().auditSpool()))
        .map(file -> file.getFileName().toString())
        .toList();
  }
}
