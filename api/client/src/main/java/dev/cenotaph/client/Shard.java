package dev.cenotaph.client;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * All that a client keeps for one store node.
 *
 * @param agents null unless the node is an external store's and has a standby. Only the agent in
 *     charge answers, and every call that an agent serves is safe to repeat.
 */
record Shard(Connection first, @Nullable NodeGroup agents, Budget budget, WriteStream writes) {
  /** Takes a connection to the node, and one to its standby if it has one. */
  static Shard open(List<Connection> processes, ClientOptions options) {
    Connection first = processes.get(0);
    NodeGroup agents =
        processes.size() == 1 ? null : new NodeGroup("agent", processes, options.deadline());
    Budget budget = new Budget(options);
    return new Shard(first, agents, budget, new WriteStream(first, budget, options));
  }

  /** Of two agents, the one that answered last. */
  Connection connection() {
    return agents == null ? first : agents.answeredLast();
  }

  <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request, Duration deadline) {
    return agents == null
        ? first.unary(method, request, deadline)
        : agents.call(method, request, Duration.ZERO);
  }

  void close() {
    writes.close();
    first.close();
    if (agents != null) {
      agents.close();
    }
  }
}
