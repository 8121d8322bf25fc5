package dev.cenotaph.client;

import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.TurnedAway;
import io.grpc.Status;

/** Turns what a node said into an {@link Outcome}. */
final class Outcomes {
  static final Outcome ACCEPTED = new Outcome.Accepted();
  static final Outcome CLOSED = new Outcome.Invalid("The client is closed");

  private Outcomes() {}

  static Outcome of(String node, Rejection rejection) {
    if (rejection.hasRefused()) {
      return refused(node, rejection.getRefused());
    }
    TurnedAway away = rejection.getTurnedAway();
    String detail = describe(node, rejection);
    return switch (away.getCause()) {
      case OVERLOADED ->
          away.getNoPrimary() ? new Outcome.Unreachable(detail) : new Outcome.Overloaded(detail);
      case NOT_PRIMARY -> new Outcome.Unreachable(detail);
      case OUTCOME_UNKNOWN -> new Outcome.Unknown(detail);
      default -> new Outcome.Invalid(detail);
    };
  }

  /**
   * Whether this status, if it comes before any reply, means that the node rejects the caller
   * outright, so that a retry would fail too.
   */
  static boolean barred(Status status) {
    return switch (status.getCode()) {
      case UNAUTHENTICATED, PERMISSION_DENIED, UNIMPLEMENTED -> true;
      default -> false;
    };
  }

  static String describe(String node, Rejection rejection) {
    TurnedAway away = rejection.getTurnedAway();
    return rejection.hasRefused()
        ? node + ": " + rejection.getRefused().getRefusal().getReason()
        : node + ": " + away.getCause() + ": " + away.getDetail();
  }

  static String describe(String node, Status status) {
    return node + ": " + status.asException().getMessage();
  }

  private static Outcome refused(String node, Refused refused) {
    Refusal refusal = refused.getRefusal();
    RefusalEvent event =
        new RefusalEvent(
            refused.getNode().isEmpty() ? node : refused.getNode(),
            refused.getBootId(),
            refusal.getSequence(),
            refusal.getReason(),
            refusal.getExpectedGeneration(),
            refusal.getObservedGeneration(),
            refused.getAuditPending());
    if (event.auditPending() || event.reason() == Reason.UNVERIFIED) {
      return new Outcome.Unverified(event);
    }
    return event.reason() == Reason.ERASED ? new Outcome.Erased(event) : new Outcome.Stale(event);
  }
}
