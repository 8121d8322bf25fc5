package dev.cenotaph.authority.state;

import static dev.cenotaph.authority.state.FenceState.conflict;

import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokenList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Applies changes to the roll of tokens. A token of the configuration enters the roll only by being
 * revoked, so one that an administrator takes out of the configuration does not live on here.
 */
final class TokenLedger {
  /** Every node is sent the whole roll. */
  private static final int MAX_TOKENS = 10_000;

  private final Events events;
  private TokenList roll;

  TokenLedger(TokenList saved, Events events) {
    this.roll = saved;
    this.events = events;
  }

  TokenList roll() {
    return roll;
  }

  Outcome.Builder create(TokenChange change, Intent intent, long revision) {
    Token token = change.getToken();
    if (known(change).anyMatch(other -> other.getName().equals(token.getName()))) {
      return conflict(
          "A token was already named " + token.getName() + "; names are not used again");
    }
    if (roll.getTokensCount() >= MAX_TOKENS) {
      return conflict("A cluster can have " + MAX_TOKENS + " tokens, revoked ones included");
    }
    add(List.of(token), intent, revision);
    events.add(event("token_created", token, intent));
    return Outcome.newBuilder();
  }

  void add(List<Token> tokens, Intent intent, long revision) {
    TokenList.Builder next = roll.toBuilder().setVersion(revision);
    for (Token token : tokens) {
      next.addTokens(
          token.toBuilder().setCreatedBy(intent.getBy()).setCreatedAtMs(intent.getAtMs()));
    }
    roll = next.build();
  }

  /** Revoking a token again changes nothing. */
  Outcome.Builder revoke(TokenChange change, Intent intent, long revision) {
    List<Token> live = known(change).filter(token -> token.getRevokedIn() == 0).toList();
    Token named = change.getToken();
    Token token =
        live.stream()
            .filter(other -> other.getName().equals(named.getName()) && !is(Role.NODE, other))
            .filter(
                other -> named.getSha256().isEmpty() || named.getSha256().equals(other.getSha256()))
            .findFirst()
            .orElse(null);
    if (token == null) {
      return Outcome.newBuilder();
    }
    if (is(Role.OPERATOR, token) && live.stream().filter(t -> is(Role.OPERATOR, t)).count() == 1) {
      return conflict("This is the last operator's token; create another before revoking it");
    }
    Token.Builder revoked =
        token.toBuilder()
            .setRevokedBy(intent.getBy())
            .setRevokedAtMs(intent.getAtMs())
            .setRevokedIn(revision);
    int index = roll.getTokensList().indexOf(token);
    TokenList.Builder next = roll.toBuilder().setVersion(revision);
    roll = (index < 0 ? next.addTokens(revoked) : next.setTokens(index, revoked)).build();
    events.add(event("token_revoked", token, intent));
    return Outcome.newBuilder();
  }

  /** Puts the version above any that nodes have from a lost state. */
  void leap(long revision) {
    roll = roll.toBuilder().setVersion(revision).build();
  }

  private Stream<Token> known(TokenChange change) {
    return Grants.merge(change.getConfiguredList(), roll).stream();
  }

  private static boolean is(Role role, Token token) {
    return token.getRole().equals(role.name());
  }

  private static Event.Builder event(String type, Token token, Intent intent) {
    Event.Builder event =
        Events.of(type, intent)
            .putDetails("name", token.getName())
            .putDetails("role", token.getRole().toLowerCase(Locale.ROOT));
    return token.getStoresCount() == 0
        ? event
        : event.putDetails("stores", String.join(",", token.getStoresList()));
  }
}
