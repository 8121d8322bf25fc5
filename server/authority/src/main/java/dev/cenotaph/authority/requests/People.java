package dev.cenotaph.authority.requests;

import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokenList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Says which operators' tokens may be in one person's hands. Whoever can create a token could
 * otherwise approve their own request with it. So one that is created under the brakes counts as
 * its creator, until someone else approves it.
 */
public final class People {
  private final Map<String, String> creators = new HashMap<>();

  public People(TokenList tokens) {
    tokens.getTokensList().stream()
        .filter(Token::getCountsAsCreator)
        .forEach(token -> creators.put(token.getName(), token.getCreatedBy()));
  }

  /** The name of the token that this one counts as, which may be its own. */
  public String behind(String token) {
    String person = token;
    // A recovery merges lists, so the chain of creators is not sure to end.
    for (int step = 0; step < creators.size() && creators.containsKey(person); step++) {
      person = creators.getOrDefault(person, person);
    }
    return person;
  }

  /** Why the approver is no second person beside the requester, if it is not. */
  public Optional<String> objection(String requester, String approver) {
    if (requester.equals(approver)) {
      return Optional.of("You asked for this yourself, so another operator must approve it");
    }
    return behind(requester).equals(behind(approver))
        ? Optional.of(
            "The tokens %s and %s count as one person, because both lead back to %s. Another operator must approve this, or approve the newer token on the page Access or with \"cenotaph token approve\""
                .formatted(approver, requester, behind(approver)))
        : Optional.empty();
  }
}
