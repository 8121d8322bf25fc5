package dev.cenotaph.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.Servers;
import dev.cenotaph.protocol.v1.TokenList;
import dev.cenotaph.protocol.v1.TokensGrpc;
import dev.cenotaph.protocol.v1.WatchTokensRequest;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TokenFollowerTest {
  private volatile TokenList listed = TokenList.getDefaultInstance();

  /** Its streams stay open and bring nothing new, as they do for a node that was paused. */
  private final class StalledTokens extends TokensGrpc.TokensImplBase {
    @Override
    public void watch(WatchTokensRequest request, StreamObserver<TokenList> replies) {
      replies.onNext(listed);
    }
  }

  @Test
  void aTokenIsCalledInvalidOnlyOnTheAuthoritysFreshWord() throws Exception {
    NodeSpec self =
        new NodeSpec(
            "authority-0", null, 0, "http://127.0.0.1:0", "127.0.0.1:0", List.of(), "", "");
    List<Grant> configured = List.of(Grant.of("ann", Role.OPERATOR, "op"));
    NodeConfig config =
        new NodeConfig(
            1,
            self.name(),
            new ClusterMap("c", List.of(), List.of(self)),
            "127.0.0.1",
            "",
            configured,
            null,
            null);
    Grants grants = new Grants(configured);
    Server authority = Servers.start(config, new Grants(configured), List.of(new StalledTokens()));
    ManagedChannel channel = Channels.client("127.0.0.1:" + authority.getPort(), "op", null);
    String token = Grant.newToken();
    try (ThreadLoop loop = new ThreadLoop("tokens")) {
      TokenFollower follower = new TokenFollower(config, grants, loop);
      loop.execute(() -> follower.follow(self.name(), channel));
      while (grants.mayBeNew("Bearer " + token).join()) {
        Thread.sleep(10);
      }

      listed =
          TokenList.newBuilder()
              .setVersion(1)
              .addTokens(Grant.of("new", Role.AUDITOR, token).toMessage())
              .build();

      assertThat(grants.mayBeNew("Bearer " + token).join()).isTrue();
    } finally {
      channel.shutdownNow();
      authority.shutdownNow();
    }
  }
}
