package dev.cenotaph.store.api;

import dev.cenotaph.http.Problem;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.capacity.OverloadedException;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.MisdirectedException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ways in which a call fails, as each protocol reports them. */
enum Failure {
  INVALID(400, Status.Code.INVALID_ARGUMENT),
  REVOKED(401, Status.Code.UNAUTHENTICATED),
  READ_ONLY(405, Status.Code.FAILED_PRECONDITION),
  TOO_LARGE(413, Status.Code.INVALID_ARGUMENT),
  WRONG_SHARD(421, Status.Code.FAILED_PRECONDITION),
  NOT_PRIMARY(421, Status.Code.ABORTED),
  OVERLOADED(429, Status.Code.RESOURCE_EXHAUSTED),
  INTERNAL(500, Status.Code.INTERNAL),
  UNVERIFIED(503, Status.Code.UNAVAILABLE),
  QUARANTINED(503, Status.Code.UNAVAILABLE),
  AUDIT_PENDING(503, Status.Code.UNAVAILABLE),
  /** Not 503, which for a write means an audited refusal. */
  OUTCOME_UNKNOWN(504, Status.Code.UNAVAILABLE);

  private static final Logger LOG = LoggerFactory.getLogger(Failure.class);

  private final int http;
  private final Status.Code grpc;

  Failure(int http, Status.Code grpc) {
    this.http = http;
    this.grpc = grpc;
  }

  static StatusRuntimeException status(Throwable thrown) {
    Throwable cause = unwrap(thrown);
    Failure failure = of(cause);
    if (failure == INTERNAL) {
      LOG.error("A call failed", cause);
      return failure.status("The node failed to answer; its log has the cause");
    }
    return failure.status(String.valueOf(cause.getMessage()));
  }

  StatusRuntimeException status(String detail) {
    return grpc.toStatus().withDescription(detail).asRuntimeException();
  }

  static Problem problem(RuntimeException thrown) {
    Problem problem = of(thrown).problem(String.valueOf(thrown.getMessage()));
    return thrown instanceof MisdirectedException wrong
        ? toward(wrong.primary(), problem)
        : problem;
  }

  static Problem toward(@Nullable NodeSpec primary, Problem problem) {
    return primary == null ? problem : problem.with("primary", primary.http());
  }

  static Problem problem(Rejection rejection) {
    if (rejection.hasRefused()) {
      return problem(rejection.getRefused());
    }
    TurnedAway why = rejection.getTurnedAway();
    Failure failure =
        switch (why.getCause()) {
          case OVERLOADED -> OVERLOADED;
          case WRONG_SHARD -> WRONG_SHARD;
          case NOT_PRIMARY -> NOT_PRIMARY;
          case OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
          case READ_ONLY -> READ_ONLY;
          case TOO_LARGE -> TOO_LARGE;
          case INVALID -> INVALID;
          case CAUSE_UNSPECIFIED, UNRECOGNIZED -> INTERNAL;
        };
    Problem problem = failure.problem(why.getDetail());
    return why.getNowMs() == 0 ? problem : problem.with("now_ms", why.getNowMs());
  }

  private Problem problem(String detail) {
    return new Problem(http, detail).with("reason", lowerCase(this));
  }

  private static Problem problem(Refused refused) {
    Refusal refusal = refused.getRefusal();
    String detail =
        switch (refusal.getReason()) {
          case ERASED -> "The subject has been erased; drop this write";
          case STALE_GENERATION -> "The data is from before an erasure; drop this write";
          case FUTURE_GENERATION -> "The subject has not reached this generation";
          case MISSING_GENERATION -> "Send the generation under which the data was first read";
          case UNVERIFIED, KEY_IN_USE, NO_OWNER, OWNER_CHANGED, REASON_UNSPECIFIED, UNRECOGNIZED ->
              "The generation could not be verified; nothing was stored, and retrying is safe";
        };
    Problem problem;
    if (refusal.getReason() == Reason.UNVERIFIED) {
      problem = UNVERIFIED.problem(detail);
    } else if (refused.getAuditPending()) {
      problem = AUDIT_PENDING.problem(detail);
    } else {
      problem = new Problem(409, detail).with("reason", lowerCase(refusal.getReason()));
    }
    return problem
        .with("expected_generation", refusal.getExpectedGeneration())
        .with("observed_generation", refusal.getObservedGeneration());
  }

  static Throwable unwrap(Throwable thrown) {
    return thrown instanceof CompletionException && thrown.getCause() != null
        ? thrown.getCause()
        : thrown;
  }

  private static Failure of(Throwable cause) {
    if (cause instanceof GateClosedException closed) {
      return switch (closed.kind()) {
        case OVERLOADED -> OVERLOADED;
        case UNVERIFIED -> UNVERIFIED;
        case QUARANTINED -> QUARANTINED;
      };
    }
    if (cause instanceof Acker.RevokedException) {
      return REVOKED;
    }
    if (cause instanceof OverloadedException) {
      return OVERLOADED;
    }
    if (cause instanceof MisdirectedException wrong) {
      return wrong.forGood() ? WRONG_SHARD : NOT_PRIMARY;
    }
    return cause instanceof IllegalArgumentException ? INVALID : INTERNAL;
  }

  private static String lowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
