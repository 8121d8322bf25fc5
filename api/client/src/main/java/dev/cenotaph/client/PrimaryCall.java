package dev.cenotaph.client;

import dev.cenotaph.protocol.rpc.ConnectionLostException;
import dev.cenotaph.protocol.v1.RowsGrpc;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request that is safe to repeat, made again until the shard's primary answers or the deadline
 * passes. The answer is one node's alone, so it never mixes the pieces of two values.
 */
final class PrimaryCall<Q, R> {
  private final Route route;
  private final MethodDescriptor<Q, R> method;
  private final Q request;
  private final long endNanos;
  private final long waitNanos;
  private final CompletableFuture<List<R>> answer = new CompletableFuture<>();
  private final Runnable listener = this::routeChanged;

  // Guarded by this.
  private final PrimarySearch search;
  private int attempts;
  private boolean done;
  private @Nullable CompletableFuture<List<R>> inFlight;

  /** {@code wait} is how long a healthy node may hold the request, on top of the deadline. */
  PrimaryCall(
      Route route, MethodDescriptor<Q, R> method, Q request, Duration deadline, Duration wait) {
    this.route = route;
    this.method = method;
    this.request = request;
    waitNanos = wait.toNanos();
    endNanos = System.nanoTime() + deadline.toNanos() + waitNanos;
    search = new PrimarySearch(route);
  }

  /**
   * Whether to try again after a read has failed. An only copy has no heir, unless it has moved,
   * but only a new connection shows whether it is down.
   */
  static boolean repeats(Route route, Connection tried, Status status) {
    return !route.closed()
        && PrimarySearch.mayPass(status)
        && (route.awaitsMap()
            || !route.copies().equals(List.of(tried))
            || status.getCode() == Status.Code.ABORTED
            || status.getCause() instanceof ConnectionLostException);
  }

  /** What the caller is told of the last attempt. A shard with no primary is unavailable. */
  static StatusRuntimeException lastFailure(Route route, Status status) {
    Status told = status.getCode() == Status.Code.ABORTED ? Status.UNAVAILABLE : status;
    return told.withDescription(route.explain(String.valueOf(status.getDescription())))
        .asRuntimeException();
  }

  /**
   * All the replies to the request. Fails with a {@link StatusRuntimeException}, or with a {@link
   * Scope.SplitException}.
   */
  CompletableFuture<List<R>> start() {
    if (route.listeners() > Connection.MAX_CALLS) {
      return CompletableFuture.failedFuture(route.choice().node.tooManyCalls());
    }
    route.listen(listener);
    attempt(0);
    return answer;
  }

  /** A pause and a new choice may both ask for the same attempt, and the earlier one gets it. */
  private void attempt(int number) {
    CompletableFuture<List<R>> abandoned;
    CompletableFuture<List<R>> replies;
    synchronized (this) {
      if (done || number != attempts) {
        return;
      }
      attempts++;
      search.catchUp();
      long leftNanos = endNanos - System.nanoTime() - waitNanos;
      Duration timeout =
          Duration.ofNanos(Math.min(leftNanos, patienceNanos(leftNanos)) + waitNanos);
      abandoned = inFlight;
      replies = search.node().collect(method, request, timeout);
      inFlight = replies;
    }
    if (abandoned != null) {
      abandoned.cancel(false);
    }
    replies.whenComplete((all, failure) -> ended(number, all, failure));
  }

  /** A take that is given up hides its jobs, so a more patient repeat would find none. */
  private long patienceNanos(long leftNanos) {
    return Math.max(
        search.patienceNanos(), method.equals(RowsGrpc.getTakeMethod()) ? leftNanos / 2 : 0);
  }

  private void routeChanged() {
    int next;
    synchronized (this) {
      if (inFlight != null && route.choice().node.equals(search.node())) {
        return;
      }
      next = attempts;
    }
    attempt(next);
  }

  private void ended(int number, List<R> all, @Nullable Throwable failure) {
    Connection node;
    Route.Choice choice;
    boolean split = failure != null && !route.scope().covers(request);
    synchronized (this) {
      if (number != attempts - 1) {
        return;
      }
      inFlight = null;
      node = search.node();
      choice = search.choice();
      if (failure != null && !split && repeatAfter(Status.fromThrowable(failure))) {
        return;
      }
      done = true;
    }
    route.forget(listener);
    if (failure != null) {
      answer.completeExceptionally(
          split ? new Scope.SplitException() : lastFailure(route, Status.fromThrowable(failure)));
      return;
    }
    route.answered(node, choice);
    answer.complete(all);
  }

  private boolean repeatAfter(Status status) {
    if (!repeats(route, search.node(), status)) {
      return false;
    }
    Duration pause = search.failed(status);
    // An attempt with no time to be answered would hide the real cause behind a timeout.
    Duration needed = pause.plus(Connection.RECONNECT_GAP.multipliedBy(2));
    if (endNanos - System.nanoTime() <= needed.toNanos()) {
      return false;
    }
    int next = attempts;
    search.node().after(pause, () -> attempt(next));
    return true;
  }
}
