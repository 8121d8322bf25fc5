package dev.cenotaph.authority.recovery;

import static java.util.stream.Collectors.toSet;

import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.http.SavedTokens;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokenList;
import java.util.List;
import java.util.Set;

/**
 * The merge of all surviving copies of the token list. It can only revoke: a token that the
 * recovered state lacks is not brought back, since any store could have made it up.
 */
final class SurvivingTokens {
  private final List<Token> configured;
  private final List<Token> heard;

  SurvivingTokens(NodeConfig config, List<Image> images, List<StoreCopy> stores) {
    configured = config.grants().stream().map(Grant::toMessage).toList();
    Grants all = SavedTokens.load(config);
    images.forEach(image -> all.learn(tokenList(image)));
    stores.forEach(store -> all.learn(store.status().getTokenList()));
    heard = all.tokenList().getTokensList();
  }

  /** The nodes of the stores that joined the running cluster, each of which brought a token. */
  List<String> newcomers() {
    return heard.stream().filter(token -> is(Role.NODE, token)).map(Token::getName).toList();
  }

  /** Revokes again what the state has forgotten, so that no such token works even briefly. */
  void revokeAgain(Image state, String operator) {
    Set<String> revoked =
        heard.stream()
            .filter(token -> token.getRevokedIn() != 0)
            .map(Token::getSha256)
            .collect(toSet());
    List<Token> known = Grants.merge(configured, tokenList(state));
    if (known.stream()
        .noneMatch(
            token ->
                token.getName().equals(operator)
                    && is(Role.OPERATOR, token)
                    && !revoked.contains(token.getSha256()))) {
      throw new RecoveryRefusedException(
          ("the token of %s is revoked, or newer than the state of %s; use another operator's, or"
                  + " add one under a new name to the grants in each authority node's node.json")
              .formatted(operator, state.name()));
    }
    for (Token token : known) {
      if (token.getRevokedIn() == 0 && revoked.contains(token.getSha256())) {
        TokenChange.Builder change =
            TokenChange.newBuilder().setToken(token).addAllConfigured(configured);
        state.apply(
            Change.newBuilder()
                .setBy("recovery")
                .setControl(Control.newBuilder().setRevokeToken(change)));
      }
    }
  }

  private static TokenList tokenList(Image image) {
    return image.view().controls().saved().getTokenList();
  }

  private static boolean is(Role role, Token token) {
    return token.getRole().equals(role.name());
  }
}
