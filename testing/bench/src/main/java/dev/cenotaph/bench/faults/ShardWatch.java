package dev.cenotaph.bench.faults;

import static dev.cenotaph.bench.measure.RunClock.US_PER_S;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.bench.load.Operator;
import dev.cenotaph.bench.load.Run;
import dev.cenotaph.bench.workload.Shard;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Follows the authority's shard map, for the shards that have several copies. */
public final class ShardWatch {
  private static final long POLL_MS = 1000;
  private static final long WAITING_POLL_MS = 50;
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  /** How far behind the map of the authority node that answers is taken to be, at most. */
  private static final long STALE_US = US_PER_S;

  private final Run run;
  private final Operator operator;
  private final Consumer<String> say;
  private final List<Shard> shards;
  private final Map<Shard, Look> lastLooks = new HashMap<>();

  /** The stores of which a shard that was split off lacked a primary or a copy at the last look. */
  private final Set<Integer> childrenBehind = new HashSet<>();

  private long epochsAtStart;

  /** What the map says of one shard. */
  private record State(long epoch, @Nullable String primary, List<String> inSync) {}

  private record Look(State state, long askedUs) {}

  public ShardWatch(Run run, Operator operator, Consumer<String> say) {
    this.run = run;
    this.operator = operator;
    this.say = say;
    shards = run.shards().stream().filter(Shard::replicated).toList();
  }

  /** Notes and announces each takeover. */
  public void keepWatching() throws InterruptedException {
    while (!shards.isEmpty()) {
      tryLook(shards);
      Thread.sleep(POLL_MS);
    }
  }

  /** Returns once every shard has a primary, and all its copies in sync. */
  public void awaitInSync() throws InterruptedException {
    for (Shard shard : shards) {
      await(shard, "all its copies in sync", state -> state.inSync.size() == shard.nodes().size());
    }
    run.tasks.await(this::childrenAreInSync, LONGEST_WAIT);
  }

  private synchronized boolean childrenAreInSync() {
    return childrenBehind.isEmpty();
  }

  /** The shard's primary at this moment, or as soon as it has one. */
  int primary(Shard shard) throws InterruptedException {
    return run.stores.nodeNumber(requireNonNull(await(shard, "a primary", any -> true).primary));
  }

  /** Whether all of a node's copies were in sync when they were last seen. */
  synchronized boolean inSync(int node) {
    return run.stores.shardsOn(node).stream()
        .map(lastLooks::get)
        .allMatch(look -> look == null || look.state.inSync.contains(run.stores.node(node).name()));
  }

  /** Ends the set-up, whose elections are no takeovers. */
  public synchronized void startCounting() {
    epochsAtStart = epochs();
  }

  /** The epochs that all shards have gained since set-up, as last seen. */
  public synchronized long takeovers() {
    return epochs() - epochsAtStart;
  }

  private long epochs() {
    return lastLooks.values().stream().mapToLong(look -> look.state.epoch).sum();
  }

  private State await(Shard shard, String what, Predicate<State> wanted)
      throws InterruptedException {
    long limitUs = run.clock.nowUs() + LONGEST_WAIT.toNanos() / 1000;
    while (true) {
      State state = tryLook(List.of(shard)).get(shard);
      if (state != null && state.primary != null && wanted.test(state)) {
        return state;
      }
      if (run.clock.nowUs() > limitUs) {
        throw new IllegalStateException(
            "%s never had %s: %s"
                .formatted(run.stores.name(shard), what, state == null ? "no answer" : state));
      }
      Thread.sleep(WAITING_POLL_MS);
    }
  }

  /** Leaves out the stores for which the authority gave no answer. */
  private Map<Shard, State> tryLook(List<Shard> chosen) throws InterruptedException {
    Map<Shard, State> states = new HashMap<>();
    for (int store : chosen.stream().mapToInt(Shard::store).distinct().toArray()) {
      run.tasks.await(run.tasks.attempt(() -> look(store, states)).exceptionally(silent -> null));
    }
    return states;
  }

  private void look(int store, Map<Shard, State> into) throws IOException {
    long askedUs = run.clock.nowUs();
    List<Shard> laidOut = run.stores.shards(store);
    List<State> children = new ArrayList<>();
    operator.shards(
        run.stores.name(store),
        item -> {
          int number = item.path("shard").asInt();
          if (number < laidOut.size()) {
            Shard shard = laidOut.get(number);
            into.put(shard, note(shard, new Look(parse(item), askedUs)));
          } else {
            children.add(parse(item));
          }
        });
    int copies = laidOut.get(0).nodes().size();
    synchronized (this) {
      childrenBehind.remove(store);
      if (children.stream()
          .anyMatch(child -> child.primary == null || child.inSync.size() < copies)) {
        childrenBehind.add(store);
      }
    }
  }

  private static State parse(JsonNode item) {
    return new State(
        item.path("epoch").asLong(),
        item.path("primary").textValue(),
        item.path("copies")
            .valueStream()
            .filter(copy -> copy.path("in_sync").asBoolean())
            .map(copy -> copy.path("node").asText())
            .toList());
  }

  /** Gives the newer of this look and the last, since an authority node may be behind. */
  private synchronized State note(Shard shard, Look look) {
    Look last = lastLooks.getOrDefault(shard, look);
    if (look.state.epoch < last.state.epoch
        || (look.state.epoch == last.state.epoch && look.askedUs < last.askedUs)) {
      return last.state;
    }
    if (look.state.epoch > last.state.epoch) {
      run.health.disturbed(shard.store(), last.askedUs - STALE_US, run.clock.nowUs());
    }
    if (!look.state.equals(last.state)) {
      say.accept(
          String.format(
              Locale.ROOT,
              "%s: epoch %d, primary %s, in sync %s",
              run.stores.name(shard),
              look.state.epoch,
              look.state.primary,
              look.state.inSync));
    }
    lastLooks.put(shard, look);
    return look.state;
  }
}
