package dev.cenotaph.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Throwables;
import dev.cenotaph.protocol.Unavailability;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Why a command could not do its work, in words for the operator and as an exit code. */
public final class Failure extends RuntimeException {
  /** A command's exit code. */
  public enum Kind {
    FAILED(1),
    BAD_INPUT(2),
    PARTIAL(3),
    REFUSED(4),
    UNAVAILABLE(5),
    HELD(6),
    RETAINED(7),
    UNCONFIRMED(8),
    SETTLED(9);

    public final int exitCode;

    Kind(int exitCode) {
      this.exitCode = exitCode;
    }
  }

  private final Kind kind;

  private final transient JsonNode problem;

  public Failure(Kind kind, @Nullable String message) {
    this(kind, message, MissingNode.getInstance());
  }

  private Failure(Kind kind, @Nullable String message, JsonNode problem) {
    super(message);
    this.problem = problem;
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }

  /** The body of the HTTP answer that it stands for, or a missing node. */
  public JsonNode problem() {
    return problem;
  }

  /** What an exception means to an operator, or nothing if it is a bug. */
  public static Optional<Failure> explain(Throwable thrown) {
    return Throwables.getCausalChain(thrown).stream()
        .filter(e -> !isWrapper(e))
        .findFirst()
        .map(Failure::translate);
  }

  static Failure ofHttp(int status, String detail, JsonNode problem) {
    return new Failure(
        switch (status) {
          case 400, 404, 413 -> Kind.BAD_INPUT;
          case 401, 403, 405, 409 -> Kind.REFUSED;
          case 429, 503 -> Kind.UNAVAILABLE;
          default -> Kind.FAILED;
        },
        detail,
        problem);
  }

  private static boolean isWrapper(Throwable e) {
    return e instanceof CompletionException
        || e instanceof ExecutionException
        || e instanceof UncheckedIOException;
  }

  private static @Nullable Failure translate(Throwable e) {
    if (e instanceof Failure failure) {
      return failure;
    }
    if (e instanceof StatusRuntimeException rpc) {
      return ofRpc(rpc.getStatus());
    }
    if (e instanceof IllegalArgumentException) {
      return new Failure(Kind.BAD_INPUT, e.getMessage());
    }
    if (e instanceof IOException) {
      // The message of a FileSystemException is often a bare path, and its type says the rest.
      return new Failure(
          Kind.FAILED, e instanceof FileSystemException ? e.toString() : e.getMessage());
    }
    return null;
  }

  private static Failure ofRpc(Status status) {
    return switch (status.getCode()) {
      case INVALID_ARGUMENT, NOT_FOUND -> new Failure(Kind.BAD_INPUT, status.getDescription());
      case UNAUTHENTICATED, PERMISSION_DENIED, FAILED_PRECONDITION ->
          new Failure(Kind.REFUSED, status.getDescription());
      case UNAVAILABLE, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED ->
          Unavailability.UNCONFIRMED
              .detailOf(status)
              .map(Failure::unconfirmed)
              .orElseGet(() -> unavailable(String.valueOf(status.getDescription())));
      default -> new Failure(Kind.FAILED, status.getCode() + ": " + status.getDescription());
    };
  }

  /** The node has answered, and says what is in force. */
  static Failure unconfirmed(String detail) {
    return new Failure(Kind.UNAVAILABLE, detail + ".");
  }

  static Failure unavailable(String detail) {
    return new Failure(
        Kind.UNAVAILABLE,
        "The cluster did not answer (%s). Asking again is safe, unless it would undo a later change; \"cenotaph status\" shows its nodes."
            .formatted(detail));
  }
}
