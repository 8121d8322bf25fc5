package dev.cenotaph.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.bench.history.History;
import dev.cenotaph.bench.history.Recorder;
import dev.cenotaph.bench.measure.Failures;
import dev.cenotaph.bench.measure.Health;
import dev.cenotaph.bench.measure.Meters;
import dev.cenotaph.bench.measure.RunClock;
import dev.cenotaph.bench.workload.Fault;
import dev.cenotaph.bench.workload.Mix;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.bench.workload.Plan;
import dev.cenotaph.bench.workload.Population;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.bench.workload.Slice;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.bench.workload.Values;
import dev.cenotaph.bench.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** What every part of one run shares. */
public final class Run {
  /** A write, its row, that row on a replica or two, and a share of a job's events. */
  private static final int EVENTS_PER_WRITE = 4;

  public final Workload workload;
  public final Stores stores;
  public final Names names;
  public final Values values;
  public final Mix mix;
  public final Plan plan;
  public final Population population;
  public final RunClock clock = new RunClock();
  public final Health health;
  public final Failures failures = new Failures();
  public final Meters meters;

  /**
   * Nothing reads these. They take warm-up's writes, so that the code that measures is not cold in
   * the first measured second, nor compiled again when a window opens.
   */
  final Meters unmeasured;

  public final Recorder history;
  public final long setUpRows;
  public final Tasks tasks = new Tasks();
  private final SplittableRandom seeds;

  public Run(Workload workload, Stores stores, int tag, History recordTo) throws IOException {
    this.workload = workload;
    this.stores = stores;
    names = new Names(workload.subjects().ids(), workload.subjects().slice(), tag);
    checkQueuesAreNotShared();
    values = new Values(workload.writes());
    mix = new Mix(workload.writes().mix(), stores);
    plan = Plan.draw(workload);
    population = plan.population();
    health = new Health(stores, clock);
    meters = new Meters(stores.cluster().stores().size(), workload);
    unmeasured = new Meters(stores.cluster().stores().size(), workload);
    unmeasured.windows.add(new Meters.Window(shard -> true, 0));
    seeds = new SplittableRandom(~workload.seed());
    setUpRows = Preloader.rows(workload, stores, plan);
    long writes =
        setUpRows + (long) (workload.writes().perS() * (workload.warmupS() + workload.durationS()));
    history =
        new Recorder(recordTo, writes * EVENTS_PER_WRITE + workload.subjects().alreadyErased());
  }

  /** The shards that can hold any of this run's subjects. */
  public List<Shard> shards() {
    Slice slice = workload.subjects().slice();
    return stores.shards().stream()
        .filter(shard -> slice.reaches(shard.index(), stores.shards(shard.store()).size()))
        .toList();
  }

  /** How many shards the store has once the workload's splits have ended. */
  int finalShards(int store) {
    String primary = stores.name(stores.primary(store));
    return stores.shards(store).size()
        << workload.faults().stream()
            .filter(fault -> fault.action() == Fault.Action.SPLIT && fault.target().equals(primary))
            .count();
  }

  /** The numbers that a shard and its children have by then. */
  IntStream finalParts(Shard shard) {
    int step = stores.shards(shard.store()).size();
    return IntStream.iterate(
        shard.index(), part -> part < finalShards(shard.store()), part -> part + step);
  }

  public Shard owner(int store, int subject) {
    return stores.owner(store, names.subject(subject));
  }

  /** A worker that took another slice's job would make it look lost there. */
  private void checkQueuesAreNotShared() {
    int slices = workload.subjects().slice().count();
    for (int queue : WorkerTraffic.queues(stores)) {
      checkArgument(
          workload.workers().count() == 0 || stores.shards(queue).size() % slices == 0,
          "With workers and %s slices, the shards of %s must be a multiple of that",
          slices,
          stores.name(queue));
    }
  }

  /** The next of the sources that follow from the workload's seed. */
  public synchronized SplittableRandom random() {
    return seeds.split();
  }
}
