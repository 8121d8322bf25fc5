package dev.cenotaph.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.CountRequest;
import dev.cenotaph.protocol.v1.RowsGrpc;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddresseeTest {
  private static final String TOKEN = Grant.newToken();
  private static final List<Grant> GRANTS = List.of(Grant.of("app", Role.WRITER, TOKEN));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeAnswersOnlyCallsForItsOwnStore(boolean overFrames) throws IOException {
    NodeSpec self = node("notes", "127.0.0.1:0", "127.0.0.1:0");
    ClusterMap cluster = new ClusterMap("c", List.of(), List.of(self));
    var config = new NodeConfig(1, self.name(), cluster, "127.0.0.1", "", GRANTS, null, null);
    Server server = Servers.start(config, new Grants(GRANTS), List.of(new Counts()));
    String rpc = address(server, 0);
    String frames = overFrames ? address(server, 1) : null;
    try {
      assertThat(count(node("notes", rpc, frames)).isOk()).isTrue();

      Status astray = count(node("ledger", rpc, frames));
      assertThat(astray.getCode()).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(astray.getDescription()).startsWith("This is notes-0, which is no node of ledger");
    } finally {
      server.shutdownNow();
    }
  }

  private static String address(Server server, int socket) {
    return "127.0.0.1:" + ((InetSocketAddress) server.getListenSockets().get(socket)).getPort();
  }

  private static NodeSpec node(String store, String rpc, String frames) {
    return new NodeSpec(store + "-0", store, 0, "", rpc, frames, List.of(), "", "");
  }

  private static Status count(NodeSpec node) {
    ManagedChannel channel = Channels.clients(TOKEN, null).apply(node);
    CountRequest request = CountRequest.getDefaultInstance();
    return UnaryCalls.call(channel, RowsGrpc.getCountMethod(), request, Duration.ofMinutes(1))
        .handle((count, failure) -> failure == null ? Status.OK : Status.fromThrowable(failure))
        .whenComplete((status, never) -> channel.shutdownNow())
        .join();
  }

  private static final class Counts extends RowsGrpc.RowsImplBase {
    @Override
    public void count(CountRequest request, StreamObserver<CountReply> reply) {
      reply.onNext(CountReply.getDefaultInstance());
      reply.onCompleted();
    }
  }
}
