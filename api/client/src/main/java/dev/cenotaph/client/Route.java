package dev.cenotaph.client;

import dev.cenotaph.protocol.v1.ShardState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Where one shard's copies are, and which of them is taken to be its primary. A wrong choice costs
 * only time, because any other copy turns the request away. Thread-safe.
 */
final class Route {
  /** Why a node is taken to be the primary. */
  enum Ground {
    /** It is the shard's first copy, and nothing better is known. */
    GUESS,
    /** The shard map names it, as the primary or as the copy that is taking over. */
    MAP,
    /** It has answered as the primary. */
    ANSWER
  }

  /** Compared by identity: each new one is news to the requests that are under way. */
  static final class Choice {
    final Connection node;
    final Ground ground;
    final long madeAtNanos = System.nanoTime();

    private Choice(Connection node, Ground ground) {
      this.node = node;
      this.ground = ground;
    }
  }

  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();
  private final Scope scope;
  private final BooleanSupplier awaitsMap;
  private volatile List<Connection> copies;
  private volatile Choice choice;
  private volatile ShardState state = ShardState.getDefaultInstance();
  private volatile boolean closed;

  Route(List<Connection> copies, Scope scope, BooleanSupplier awaitsMap) {
    this.awaitsMap = awaitsMap;
    this.scope = scope;
    this.copies = copies;
    choice = new Choice(copies.get(0), Ground.GUESS);
  }

  Scope scope() {
    return scope;
  }

  /** Whether the copies are still a cluster file's, which knows of no move. */
  boolean awaitsMap() {
    return awaitsMap.getAsBoolean();
  }

  Choice choice() {
    return choice;
  }

  List<Connection> copies() {
    return copies;
  }

  Optional<Connection> copy(String node) {
    return copies.stream().filter(copy -> copy.node().equals(node)).findFirst();
  }

  /** The listener runs, with no lock held, after each new choice and when the route closes. */
  void listen(Runnable listener) {
    listeners.add(listener);
  }

  void forget(Runnable listener) {
    listeners.remove(listener);
  }

  int listeners() {
    return listeners.size();
  }

  /** Takes in the shard's newest state. {@code nodes} gives the connection to a node. */
  void update(ShardState newest, Function<String, Connection> nodes) {
    synchronized (this) {
      boolean takenOver =
          newest.getEpoch() != state.getEpoch() || !newest.getPrimary().equals(state.getPrimary());
      state = newest;
      copies = newest.getCopiesList().stream().map(copy -> nodes.apply(copy.getNode())).toList();
      boolean stale = !copies.contains(choice.node);
      // A claimant keeps the writes that it gets until it serves.
      String next =
          newest.getPrimary().isEmpty() ? newest.getClaimant().getNode() : newest.getPrimary();
      if (!stale && (!takenOver || next.isEmpty())) {
        return;
      }
      choice =
          copy(next)
              .map(primary -> new Choice(primary, Ground.MAP))
              .orElseGet(() -> new Choice(copies.get(0), Ground.GUESS));
    }
    listeners.forEach(Runnable::run);
  }

  /**
   * Notes that a node has answered as the primary. That is old news if the choice has changed since
   * the request set out.
   */
  void answered(Connection node, Choice atStart) {
    if (node.equals(atStart.node) && atStart.ground != Ground.GUESS) {
      return;
    }
    synchronized (this) {
      if (!choice.equals(atStart)) {
        return;
      }
      choice = new Choice(node, Ground.ANSWER);
    }
    listeners.forEach(Runnable::run);
  }

  /** Adds to an error message why the shard has no primary, if the map says. */
  String explain(String failure) {
    String why = state.getStoppedBecause();
    return why.isEmpty() ? failure : failure + ". The shard has stopped: " + why;
  }

  boolean closed() {
    return closed;
  }

  void close() {
    closed = true;
    listeners.forEach(Runnable::run);
  }
}
