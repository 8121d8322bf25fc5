package dev.cenotaph.client;

import com.google.common.collect.Iterables;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that a client keeps for one shard.
 *
 * @param agents null unless the shard is an external store's and has a standby. Only the agent in
 *     charge answers, and every call that an agent serves is safe to repeat.
 * @param uploadBudget for large values, a few of which would leave small writes no room
 */
record Shard(
    Route route,
    @Nullable NodeGroup agents,
    Budget budget,
    Budget uploadBudget,
    WriteStream writes,
    Consumer<Write> resending) {
  static Shard open(Route route, @Nullable NodeGroup agents, ClientOptions options, String store) {
    Budget budget = new Budget(options);
    Consumer<Write> resending = write -> options.resends().resending(store, write);
    return new Shard(
        route,
        agents,
        budget,
        new Budget(options),
        new WriteStream(route, budget, options, resending),
        resending);
  }

  /** Of two agents, a route to the one that answered last. */
  Route readRoute() {
    return agents == null
        ? route
        : new Route(List.of(agents.answeredLast()), route.scope(), () -> false);
  }

  <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request, Duration deadline) {
    return agents == null
        ? collect(method, request, deadline, Duration.ZERO).thenApply(Iterables::getOnlyElement)
        : agents.call(method, request, Duration.ZERO);
  }

  <Q, R> CompletableFuture<List<R>> collect(
      MethodDescriptor<Q, R> method, Q request, Duration deadline, Duration wait) {
    return new PrimaryCall<>(readRoute(), method, request, deadline, wait).start();
  }

  /** Asks one copy, once. Throws {@link IllegalArgumentException} if the node has none. */
  <Q, R> CompletableFuture<R> callCopy(
      String node, MethodDescriptor<Q, R> method, Q request, Duration deadline) {
    Connection copy =
        route
            .copy(node)
            .orElseThrow(() -> new IllegalArgumentException(node + " has no copy of this shard"));
    return agents == null ? copy.unary(method, request, deadline) : call(method, request, deadline);
  }
}
