package dev.cenotaph.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokenList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrantsTest {
  @Test
  void aNodesTokenReplacesItsOlderOneButHidesNoAppsOfThatName() {
    Token app = Grant.of("billing-0", Role.WRITER, "app").toMessage();
    Token older = Grant.of("billing-0", Role.NODE, "older").toMessage();
    Token newer = Grant.of("billing-0", Role.NODE, "newer").toMessage();
    TokenList listed = TokenList.newBuilder().addTokens(app).addTokens(older).build();

    assertThat(Grants.merge(List.of(newer), listed)).containsExactlyInAnyOrder(app, newer);
  }

  @Test
  void onlyANodesTokenThatTheConfigurationShutsOutCountsAsReplaced() {
    Token older = Grant.of("a-0", Role.NODE, "older").toMessage();
    Token same = Grant.of("b-0", Role.NODE, "b").toMessage();
    Token onlyListed = Grant.of("c-0", Role.NODE, "c").toMessage();
    Grants grants = new Grants(List.of(Grant.of("a-0", Role.NODE, "newer"), Grant.from(same)));

    grants.learn(
        TokenList.newBuilder()
            .setVersion(1)
            .addAllTokens(List.of(older, same, onlyListed))
            .build());

    assertThat(grants.replaced()).containsExactly(older);
  }

  @Test
  void aChangedConfigurationAddsOnlyAKnownNodesNewTokenUnlessItIsRevoked() {
    Grants grants =
        new Grants(List.of(Grant.of("a-0", Role.NODE, "old"), Grant.of("app", Role.WRITER, "w")));
    Grant renewed = Grant.of("a-0", Role.NODE, "new");

    grants.admitNewNodeTokens(
        List.of(renewed, Grant.of("b-0", Role.NODE, "b"), Grant.of("app", Role.WRITER, "w2")));

    assertThat(List.of("old", "new", "b", "w", "w2"))
        .filteredOn(token -> grants.authenticate("Bearer " + token).isPresent())
        .containsExactly("old", "new", "w");
    Token revoked = renewed.toMessage().toBuilder().setRevokedIn(1).build();
    grants.learn(TokenList.newBuilder().setVersion(1).addTokens(revoked).build());
    assertThat(grants.authenticate("Bearer new")).isEmpty();
  }
}
