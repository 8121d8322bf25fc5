package dev.cenotaph.client;

import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TurnedAway.Cause;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the times that one write has been sent. A node's rejection speaks for one
 * sending only, so this decides what the app may be told. Not thread-safe.
 */
class Sendings {
  private static final SecureRandom SENDER_IDS = new SecureRandom();

  private boolean inFlight;

  /** The last sending may have an audit event. */
  private boolean maybeAudited;

  /** An earlier sending may have stored the write. */
  private boolean inDoubt;

  private boolean precedesDoubt;

  /** The node that answered the last sending with OUTCOME_UNKNOWN. */
  private @Nullable String unsureNode;

  static Sender newSender() {
    return Sender.newBuilder()
        .setId(SENDER_IDS.longs().filter(id -> id != 0).findFirst().orElseThrow())
        .setStartedAtMs(System.currentTimeMillis())
        .setRestarts(true)
        .build();
  }

  /** Whether the node has forgotten the sender, and stored nothing of this first sending. */
  static boolean asksForRestart(Rejection rejection) {
    return rejection.getTurnedAway().getRestartAtMs() != 0;
  }

  /** The sender as the node that asked for its restart will believe it. */
  static Sender restarted(Sender sender, Rejection asking) {
    long atMs = Math.max(System.currentTimeMillis(), asking.getTurnedAway().getRestartAtMs());
    return sender.toBuilder().setStartedAtMs(atMs).build();
  }

  static boolean notPrimary(Rejection rejection) {
    return rejection.getTurnedAway().getCause() == Cause.NOT_PRIMARY;
  }

  /** Returns whether the gate may have refused the sending before this one. */
  final boolean sent() {
    boolean before = maybeAudited;
    inFlight = true;
    maybeAudited = true;
    return before;
  }

  /** The sending that is under way, if there is one, will get no answer. */
  final void unanswered() {
    inDoubt |= inFlight;
    inFlight = false;
  }

  /** A write that must not pass this one is in doubt, and is sent again if it is turned away. */
  final void precedesDoubt() {
    precedesDoubt = true;
  }

  /** The node rejected the caller or the sender, and took no notice of the write. */
  final void notReceived() {
    maybeAudited = false;
    inFlight = false;
  }

  final boolean maybeStored() {
    return inFlight || inDoubt;
  }

  /** The outcome of a write that will not be sent again, given the one for a write not stored. */
  final Outcome givenUp(Outcome notStored) {
    return maybeStored()
        ? new Outcome.Unknown("It may have been stored before this: " + notStored)
        : notStored;
  }

  /** The write's outcome, or null if it should be sent again. */
  final @Nullable Outcome rejected(String node, Rejection rejection) {
    inFlight = false;
    maybeAudited = rejection.hasRefused();
    Outcome outcome = Outcomes.of(node, rejection);
    // A deposed primary answers OUTCOME_UNKNOWN once, and NOT_PRIMARY to the next sending. A node
    // that answers it twice running is the primary and cannot tell, so sending again is useless.
    boolean repeated = node.equals(unsureNode);
    unsureNode = outcome instanceof Outcome.Unknown ? node : null;
    if (unsureNode != null) {
      inDoubt = true;
      return repeated ? outcome : null;
    }
    if (notPrimary(rejection)
        || (precedesDoubt && rejection.hasTurnedAway() && outcome.retryable())) {
      return null;
    }
    // This refusal is final even after a doubtful sending, which was either refused too or stored a
    // row that an erasure has covered since.
    boolean judged =
        outcome instanceof Outcome.Refused refused
            && refused.refusal().reason() != Reason.UNVERIFIED;
    if (!inDoubt || judged || rejection.getRefused().getNeverStored()) {
      return outcome;
    }
    return outcome.retryable() ? null : givenUp(outcome);
  }
}
