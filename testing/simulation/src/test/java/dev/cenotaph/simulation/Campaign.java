package dev.cenotaph.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.simulation.world.Violation;
import dev.cenotaph.simulation.world.World;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs a range of seeds on every core, stops at the first failure, and adds up what happened. */
final class Campaign {
  /** A seed that broke a promise. */
  record Failure(boolean copies, long seed, Throwable cause) {
    @Override
    public String toString() {
      return String.format(
          Locale.ROOT,
          "Seed %d broke %s%nReplay it with: testing/simulation/run %s--trace %d",
          seed,
          cause instanceof Violation ? cause.getMessage() : cause,
          copies ? "--copies " : "",
          seed);
    }
  }

  private final Map<String, Long> times = new TreeMap<>();
  private final Multiset<String> seedsWith = HashMultiset.create();
  private final boolean copies;
  private volatile Failure failure;
  private long seeds;
  private long events;
  private long simulatedSeconds;

  /** {@code copies} chooses the clusters whose ledger has three copies. */
  private Campaign(boolean copies) {
    this.copies = copies;
  }

  static Campaign run(boolean copies, long firstSeed, long count) {
    Campaign campaign = new Campaign(copies);
    AtomicLong next = new AtomicLong(firstSeed);
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            worker -> {
              while (campaign.failure == null) {
                long seed = next.getAndIncrement();
                if (seed >= firstSeed + count) {
                  return;
                }
                campaign.runSeed(seed, null);
              }
            });
    return campaign;
  }

  static Campaign trace(boolean copies, long seed, Consumer<String> tracer) {
    Campaign campaign = new Campaign(copies);
    campaign.runSeed(seed, tracer);
    return campaign;
  }

  Optional<Failure> failure() {
    return Optional.ofNullable(failure);
  }

  /** The number of seeds in which something happened. */
  synchronized int seedsWith(String kind) {
    return seedsWith.count(kind);
  }

  synchronized String report() {
    StringBuilder text = new StringBuilder("%14s %8s%n".formatted("times", "seeds"));
    times.forEach(
        (kind, count) ->
            text.append(
                String.format(Locale.ROOT, "%,14d %,8d  %s%n", count, seedsWith(kind), kind)));
    return text
        + String.format(
            Locale.ROOT,
            "%,d seeds passed: %,d events in %,d simulated seconds",
            seeds,
            events,
            simulatedSeconds);
  }

  private void runSeed(long seed, Consumer<String> tracer) {
    try {
      Simulation simulation =
          copies ? Simulation.withCopies(seed, tracer) : new Simulation(seed, tracer);
      simulation.run();
      add(simulation.world());
    } catch (Violation | RuntimeException e) {
      fail(new Failure(copies, seed, e));
    }
  }

  private synchronized void add(World world) {
    seeds++;
    events += world.steps();
    simulatedSeconds += Math.round(world.now() / 1e9);
    world.counts().forEachEntry((kind, count) -> times.merge(kind, (long) count, Long::sum));
    seedsWith.addAll(world.counts().elementSet());
  }

  /** Seeds start in order and all finish, so the lowest failure is the same in every run. */
  private synchronized void fail(Failure found) {
    if (failure == null || found.seed < failure.seed) {
      failure = found;
    }
  }
}
