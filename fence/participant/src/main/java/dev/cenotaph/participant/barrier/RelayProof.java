package dev.cenotaph.participant.barrier;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.Endorser;
import dev.cenotaph.protocol.MacKey;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.Endorsement;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a majority of the authority stands behind a {@link Relay}'s answer. The relay cannot
 * know a round's nonce before the round is sent, so an endorsement of it is as fresh as a direct
 * answer. Gate loop only.
 */
final class RelayProof {
  private record Shared(ByteString secret, MacKey key) {}

  private final MacKey nonces = new MacKey(MacKey.newSecret());
  private final Map<Integer, Shared> keys = new HashMap<>();
  private final int members;

  RelayProof(int members) {
    this.members = members;
  }

  ByteString nonce(long round) {
    return nonces.tag(Long.toString(round));
  }

  /** Takes the key from a member's own answer. It changes when the member restarts. */
  void learn(int member, BarrierReply direct) {
    ByteString secret = direct.getRelayKey();
    Shared known = keys.get(member);
    if (!secret.isEmpty() && (known == null || !known.secret.equals(secret))) {
      keys.put(member, new Shared(secret, new MacKey(secret)));
    }
  }

  /** Whether all the endorsements are true, and they come from a majority. */
  boolean holds(BarrierReply relayed) {
    ByteString nonce = nonce(relayed.getRound());
    long count =
        relayed.getEndorsementsList().stream().map(Endorsement::getMember).distinct().count();
    return count > members / 2
        && count == relayed.getEndorsementsCount()
        && relayed.getEndorsementsList().stream().allMatch(one -> isTrue(one, nonce));
  }

  private boolean isTrue(Endorsement endorsement, ByteString nonce) {
    Shared shared = keys.get(endorsement.getMember());
    return shared != null && Endorser.made(endorsement, nonce, shared.key);
  }
}
