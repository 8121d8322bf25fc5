package dev.cenotaph.client;

import static dev.cenotaph.client.Connection.RECONNECT_GAP;

import dev.cenotaph.protocol.Failover;
import dev.cenotaph.protocol.Unavailability;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Makes a call on whichever authority node, or agent, will answer it. If a node fails, or is silent
 * as a paused one is, the next is asked. So a call may be made more than once, and must be safe to
 * repeat late.
 */
final class NodeGroup implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMillis(200);

  private record Choice(List<Connection> nodes, Failover failover) {}

  private final String kind;
  private final Duration deadline;
  private volatile Choice choice;

  /** {@code kind} says what the nodes are, for an error message. */
  NodeGroup(String kind, List<Connection> nodes, Duration deadline) {
    this.kind = kind;

    this.deadline = deadline;
    choice = new Choice(List.copyOf(nodes), new Failover(nodes.size(), 0));
  }

  /** Makes a call that a healthy node should answer within {@code expected}. */
  <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request, Duration expected) {
    var policy =
        new Failover.Policy(
            PATIENCE.plus(expected),
            Duration.ZERO,
            RECONNECT_GAP,
            /* maxDoublings= */ 0,
            /* repeatsToSilent= */ false);
    Call<Q, R> call = new Call<>(method, request, expected);
    Choice among = choice;
    among.failover.call(
        policy,
        this::schedule,
        () -> !call.answer.isDone(),
        attempt -> call.send(among.nodes.get(attempt.member()), attempt));
    return call.answer;
  }

  Connection answeredLast() {
    Choice among = choice;
    return among.nodes.get(among.failover.preferred());
  }

  /** Streams from the node that answered last. A stream that breaks is not resumed. */
  <Q, R> void stream(MethodDescriptor<Q, R> method, Q request, Connection.Sink<R> sink)
      throws IOException, InterruptedException {
    answeredLast().stream(method, request, deadline, sink);
  }

  /** Runs a step that must not block, even if the client has closed by then. */
  Future<?> after(Duration delay, Runnable step) {
    return answeredLast().after(delay, step);
  }

  boolean closed() {
    return choice.nodes.stream().allMatch(Connection::closed);
  }

  /** Calls that begin from now on use these nodes. The caller closes those that are left out. */
  synchronized void replace(List<Connection> nodes) {
    if (!nodes.equals(choice.nodes)) {
      int first = Math.max(0, nodes.indexOf(answeredLast()));
      choice = new Choice(nodes, new Failover(nodes.size(), first));
    }
  }

  @Override
  public void close() {
    choice.nodes.forEach(Connection::close);
  }

  private Runnable schedule(Duration delay, Runnable step) {
    Future<?> timer = after(delay, step);
    return () -> timer.cancel(false);
  }

  private static boolean unconfirmed(@Nullable Throwable failure) {
    return failure != null
        && Unavailability.UNCONFIRMED.detailOf(Status.fromThrowable(failure)).isPresent();
  }

  private Throwable unanswered(Throwable last) {
    if (unconfirmed(last)) {
      return last;
    }
    String cause = Status.fromThrowable(last).getDescription();
    return Status.UNAVAILABLE
        .withDescription(
            "No "
                + kind
                + " answered; asking again is safe, unless it would undo a later change. Last, "
                + cause)
        .asRuntimeException();
  }

  private final class Call<Q, R> {
    private final CompletableFuture<R> answer = new CompletableFuture<>();
    private final MethodDescriptor<Q, R> method;
    private final Q request;
    private final long endNanos;

    /** The failure that says most: that the change is in force, or else the last but a timeout. */
    private volatile @Nullable Throwable reason;

    Call(MethodDescriptor<Q, R> method, Q request, Duration expected) {
      this.method = method;
      this.request = request;
      endNanos = System.nanoTime() + deadline.plus(expected).toNanos();
    }

    void send(Connection node, Failover.Attempt attempt) {
      node.unary(method, request, Duration.ofNanos(endNanos - System.nanoTime()))
          .whenComplete((reply, failure) -> ended(attempt, reply, failure));
    }

    private void ended(Failover.Attempt attempt, R reply, @Nullable Throwable failure) {
      if (failure == null) {
        attempt.answered();
        answer.complete(reply);
      } else if (!Futures.transientFailure(failure)) {
        attempt.answered();
        answer.completeExceptionally(failure);
      } else if (closed() || endNanos - System.nanoTime() <= RECONNECT_GAP.toNanos()) {
        attempt.giveUp();
        boolean timedOut = Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED;
        answer.completeExceptionally(
            unanswered(
                timedOut || unconfirmed(reason)
                    ? Objects.requireNonNullElse(reason, failure)
                    : failure));
      } else {
        if (!unconfirmed(reason)) {
          reason = failure;
        }
        attempt.failed();
      }
    }
  }
}
