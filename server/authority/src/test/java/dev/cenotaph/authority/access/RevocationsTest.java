package dev.cenotaph.authority.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Token;
import org.junit.jupiter.api.Test;

/** How a revocation reaches a store node that hears no token list. */
class RevocationsTest extends AuthorityFixture {
  @Test
  void aRevocationComesWithTheNextBarrier() {

    Token app = Grant.of("app", Role.WRITER, "secret").toMessage();
    TokenChange.Builder change = TokenChange.newBuilder().setToken(app).addConfigured(app);
    settled(authority.controls().change(Control.newBuilder().setRevokeToken(change), "ann"));

    BarrierReply reply = barrier(0);

    assertThat(reply.getTokens().getTokensList())
        .singleElement()
        .matches(token -> token.getSha256().equals(app.getSha256()) && token.getRevokedIn() > 0);
    assertThat(barrier(reply.getTokens().getVersion()).hasTokens()).isFalse();
  }

  private BarrierReply barrier(long tokensVersion) {
    BarrierRequest.Builder request =
        BarrierRequest.newBuilder()
            .setRound(1)
            .setFrom(incarnation("search-0", 1))
            .setTokensVersion(tokensVersion);
    return node(0).barriers().answer(request.build()).orElseThrow();
  }
}
