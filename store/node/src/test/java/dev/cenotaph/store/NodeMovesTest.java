package dev.cenotaph.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.TestPorts;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.MovesGrpc;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.data.DiskId;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.LeftShard;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Server;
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

  @BeforeEach
  void fill() throws Exception {
    var rules =
        new MovesGrpc.MovesImplBase() {
          @Override
          public void report(PlaceReport report, StreamObserver<PlaceRuling> reply) {
            reports.add(report);
            reply.onNext(PlaceRuling.newBuilder().setKind(ruling).setCopy(7).build());
            reply.onCompleted();
          }
        };
    int port = TestPorts.reserve();
    authority =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .addService(rules)
            .build()
            .start();
    channel = ManagedChannelBuilder.forAddress("127.0.0.1", port).usePlaintext().build();
    node = new TestNode(dir, StoreKind.KEY_VALUE);
    start();
    node.awaitServing();
    node.put("ann", 0, 5);
    node.store().backup().get();
    diskId = DiskId.of(node.layout()).id();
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
    map.addShardsBuilder().setMoved(true).setPrimary(holder).addCopiesBuilder().setNode(holder);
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
