package dev.cenotaph.client;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Makes a call on whichever authority node, or agent, will answer it. A node that fails is passed
 * over, and one that is silent, as a paused one is, has the next asked as well. The node that
 * answers is the first asked next time. So a call may be made more than once, and must be safe to
 * repeat late.
 */
final class Failover implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMillis(200);

  private final String kind;
  private final List<Connection> nodes;
  private final Duration deadline;
  private volatile int preferred;

  /** {@code kind} says what the nodes are, for an error message. */
  Failover(String kind, List<Connection> nodes, Duration deadline) {
    this.kind = kind;
    this.nodes = nodes;
    this.deadline = deadline;
  }

  /** Makes a call that a healthy node should answer within {@code expected}. */
  <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request, Duration expected) {
    Attempts<Q, R> attempts = new Attempts<>(method, request, expected);
    attempts.askNext();
    return attempts.answer;
  }

  Connection answeredLast() {
    return nodes.get(preferred);
  }

  /** Streams from the node that answered last. A stream that breaks is not resumed. */
  <Q, R> void stream(MethodDescriptor<Q, R> method, Q request, Connection.Sink<R> sink)
      throws IOException, InterruptedException {
    nodes.get(preferred).stream(method, request, deadline, sink);
  }

  /** Runs a step that must not block, even if the client has closed by then. */
  Future<?> after(Duration delay, Runnable step) {
    return nodes.get(preferred).after(delay, step);
  }

  boolean closed() {
    return nodes.get(0).closed();
  }

  @Override
  public void close() {
    nodes.forEach(Connection::close);
  }

  private final class Attempts<Q, R> {
    private final CompletableFuture<R> answer = new CompletableFuture<>();
    private final MethodDescriptor<Q, R> method;
    private final Q request;
    private final Duration patience;
    private final long endNanos;
    private final Set<Integer> asking = new HashSet<>();
    private int next = preferred;
    private int failures;
    private @Nullable Future<?> timer;

    Attempts(MethodDescriptor<Q, R> method, Q request, Duration expected) {
      this.method = method;
      this.request = request;
      patience = PATIENCE.plus(expected);
      endNanos = System.nanoTime() + deadline.plus(expected).toNanos();
    }

    void askNext() {
      int node = claimNode();
      if (node >= 0) {
        nodes
            .get(node)
            .unary(method, request, Duration.ofNanos(endNanos - System.nanoTime()))
            .whenComplete((reply, failure) -> ended(node, reply, failure));
      }
    }

    /** The next node that is not being asked already, or -1. */
    private synchronized int claimNode() {
      if (answer.isDone() || asking.size() == nodes.size()) {
        return -1;
      }
      while (!asking.add(next)) {
        next = (next + 1) % nodes.size();
      }
      int node = next;
      next = (next + 1) % nodes.size();
      askNextAfter(patience);
      return node;
    }

    private void ended(int node, R reply, @Nullable Throwable failure) {
      if (failure == null || !Futures.transientFailure(failure)) {
        cancelTimer();
        if (!answer.isDone()) {
          preferred = node;
        }
        if (failure == null) {
          answer.complete(reply);
        } else {
          answer.completeExceptionally(failure);
        }
      } else if (!retry(node)) {
        answer.completeExceptionally(
            Status.UNAVAILABLE
                .withDescription(
                    "No "
                        + kind
                        + " answered; asking again is safe. Last, "
                        + Status.fromThrowable(failure).getDescription())
                .asRuntimeException());
      }
    }

    private synchronized boolean retry(int failedNode) {
      asking.remove(failedNode);
      if (closed() || endNanos - System.nanoTime() <= Connection.RECONNECT_GAP.toNanos()) {
        cancelTimer();
        return false;
      }
      askNextAfter(++failures < nodes.size() ? Duration.ZERO : Connection.RECONNECT_GAP);
      return true;
    }

    private synchronized void askNextAfter(Duration delay) {
      cancelTimer();
      timer = after(delay, this::askNext);
    }

    private synchronized void cancelTimer() {
      if (timer != null) {
        timer.cancel(false);
      }
    }
  }
}
