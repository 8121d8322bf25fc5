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
}
