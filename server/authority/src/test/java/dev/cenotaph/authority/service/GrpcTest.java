package dev.cenotaph.authority.service;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.authority.rpc.ErasuresService;
import dev.cenotaph.authority.rpc.ParticipationService;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.Servers;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.CopyReply;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.ErasureRequest;
import dev.cenotaph.protocol.v1.ErasuresGrpc;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.protocol.v1.ParticipationGrpc;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.RefusalsRequest;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gRPC services' own work: roles, and the barrier stream. Each token is its holder's name. */
class GrpcTest extends AuthorityFixture {
  private final List<ManagedChannel> channels = new ArrayList<>();
  private Server server;

  @BeforeEach
  void serve() throws IOException {
    List<Grant> grants =
        List.of(
            Grant.of("search-0", Role.NODE, "search-0"),
            Grant.of("ledger-0", Role.WRITER, "ledger-0"),
            Grant.of("ledger-1", Role.NODE, "ledger-1"),
            Grant.of("auditor", Role.AUDITOR, "auditor"));
    NodeSpec self = new NodeSpec("authority-0", null, 0, "", "127.0.0.1:0", List.of(), "", "");
    ClusterMap map = new ClusterMap(MAP.id(), MAP.stores(), List.of(self));
    server =
        Servers.start(
            new NodeConfig(
                NodeConfig.FORMAT, self.name(), map, "127.0.0.1", "", grants, null, null),
            new Grants(grants),
            List.of(
                new ParticipationService(node(0), batch -> CompletableFuture.completedFuture(null)),
                new ErasuresService(authority, (request, batches) -> batches.onCompleted())));
  }

  @AfterEach
  void stopServing() {
    channels.forEach(ManagedChannel::shutdownNow);
    server.shutdownNow();
  }

  @Test
  void aNodeSpeaksOnlyAsItselfAndAnAppNeverAsANode() {
    for (String token : List.of("search-0", "ledger-0")) {
      var stub = as(token);
      assertDenied(() -> stub.start(startRequest("ledger-0", 2, 1)));
      assertDenied(() -> stub.confirm(receipt("ledger-0", 1).build()));
      assertDenied(() -> stub.record(RefusalBatch.newBuilder().setNode("ledger-0").build()));
      assertDenied(
          () -> {
            var stream = stub.barrier();
            stream.write(barrier("ledger-0", 1));
            stream.read();
          });
    }
  }

  @Test
  void aNodesRoundCarriesOnlyItsOwnCopiesAndItsNoticesNameTheirSeat() throws Exception {
    BarrierRequest.Builder round = barrier("search-0", 1).toBuilder();
    round.addCopiesBuilder().setSeat(5).setOwn(barrier("search-0", 9));
    BlockingClientCall<BarrierRequest, BarrierReply> stream = as("search-0").barrier();

    stream.write(round.build());
    assertThat(stream.read().getCopies(0).getOwn().getRound()).isEqualTo(9);
    erase("ann");
    CopyReply notice = stream.read().getCopies(0);

    assertThat(notice.getSeat()).isEqualTo(5);
    assertThat(notice.getOwn()).isEqualTo(BarrierReply.newBuilder().setApplied(1).build());
    round.addCopiesBuilder().setSeat(6).setOwn(barrier("ledger-0", 1));
    stream.write(round.build());
    assertDenied(stream::read);
  }

  @Test
  void aNodeShipsTheRefusalsOfItsOwnStoresNodesAndNothingElseOfTheirs() throws Exception {
    var stub = as("ledger-1");
    RefusalBatch peers = RefusalBatch.newBuilder().setNode("ledger-0").setStore("ledger").build();
    stub.record(peers);

    assertDenied(() -> stub.record(peers.toBuilder().setNode("search-0").build()));
    assertDenied(
        () -> stub.record(peers.toBuilder().setNode("search-0").setStore("search").build()));
    assertDenied(
        () -> stub.record(peers.toBuilder().addActions(NodeAction.getDefaultInstance()).build()));
  }

  @Test
  void aNodeCannotShipRefusalsOfANodeThatItsStoreDoesNotHave() {
    RefusalBatch madeUp = RefusalBatch.newBuilder().setNode("search-7").setStore("search").build();

    assertThatThrownBy(() -> as("search-0").record(madeUp))
        .hasMessageStartingWith("PERMISSION_DENIED")
        .hasMessageContaining("search-7");
  }

  @Test
  void anAuditorChangesNothingAndAWriterReadsNoErasure() {
    var auditor = ErasuresGrpc.newBlockingStub(channel("auditor")).withDeadlineAfter(1, MINUTES);
    var writer = ErasuresGrpc.newBlockingStub(channel("ledger-0")).withDeadlineAfter(1, MINUTES);

    assertDenied(
        () -> auditor.erase(EraseRequest.newBuilder().addSubjects(change("a", 0)).build()));
    assertDenied(() -> auditor.reopen(change("a", 2)));
    assertDenied(() -> writer.getErasure(ErasureRequest.newBuilder().setId(1).build()));
    assertDenied(() -> writer.listRefusals(RefusalsRequest.getDefaultInstance()).hasNext());
    assertThat(auditor.listRefusals(RefusalsRequest.getDefaultInstance())).isExhausted();
  }

  @Test
  void aSlowReaderGetsEveryAnswerInOrderAndThenANotice() throws Exception {
    answer(
        authority.erase(
            IntStream.range(0, 5000).mapToObj(i -> change("x".repeat(100) + i, 0)).toList(),
            "ann"));
    BlockingClientCall<BarrierRequest, BarrierReply> stream = as("search-0").barrier();
    // Several times what the flow control window holds.
    int rounds = 40;
    for (int round = 1; round <= rounds; round++) {
      stream.write(barrier("search-0", round));
    }
    for (int round = 1; round <= rounds; round++) {
      BarrierReply reply = stream.read();
      assertThat(reply.getRound()).isEqualTo(round);
      assertThat(reply.getFencesCount()).isEqualTo(5000);
    }

    erase("a");
    assertThat(stream.read()).isEqualTo(BarrierReply.newBuilder().setApplied(5001).build());
  }

  private ParticipationGrpc.ParticipationBlockingV2Stub as(String token) {
    return ParticipationGrpc.newBlockingV2Stub(channel(token)).withDeadlineAfter(1, MINUTES);
  }

  private ManagedChannel channel(String token) {
    var caller =
        new NodeConfig(
            NodeConfig.FORMAT,
            token,
            AuthorityFixture.MAP,
            "127.0.0.1",
            token,
            List.of(),
            null,
            null);
    ManagedChannel channel = Channels.peer(caller, "127.0.0.1:" + server.getPort());
    channels.add(channel);
    return channel;
  }

  private static BarrierRequest barrier(String node, long round) {
    return BarrierRequest.newBuilder()
        .setRound(round)
        .setFrom(incarnation(node, 1))
        .setMaxFences(5000)
        .build();
  }

  private static void assertDenied(ThrowingCallable call) {
    assertThatThrownBy(call).hasMessageStartingWith("PERMISSION_DENIED");
  }
}
