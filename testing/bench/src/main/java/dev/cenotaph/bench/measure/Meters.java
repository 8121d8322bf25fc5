package dev.cenotaph.bench.measure;

import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.bench.workload.Workload;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The figures that traffic adds to as it goes. Unless noted, they cover the measured time. */
public final class Meters {
  public final LongAdder acknowledged = new LongAdder();
  public final List<Latencies> writesByStore;

  /** From an erasure's request until each store confirmed it, by the nodes' clocks. */
  public final List<Latencies> confirmsByStore;

  public final Latencies reads = new Latencies();
  public final LongAdder readFailures = new LongAdder();
  public final Latencies replicaLag = new Latencies();

  /** How long after its due time the generator sent each write; the writes' latency includes it. */
  public final Latencies sendDelay = new Latencies();

  public final LongAdder bystanderFailures = new LongAdder();

  /** Writes that failed in the end, to a shard that a fault had left with too few copies. */
  public final LongAdder excusedFailures = new LongAdder();

  public final LongAccumulator bystanderStallUs = new LongAccumulator(Math::max, 0);
  public final LongAdder jobsDone = new LongAdder();
  public final List<Window> windows = new CopyOnWriteArrayList<>();

  public final List<BurstMeter> bursts;
  public final Settling settling;
  public final BySecond acknowledgedBySecond;

  /** By the second in which the writes were due. */
  public final BySecond longestWaitMsBySecond;

  public final TailBySecond tailBySecond;

  public final List<Stall> stalls = new CopyOnWriteArrayList<>();

  /** This and the counters below cover the whole run. */
  public final LongAdder accepted = new LongAdder();

  public final LongAdder retries = new LongAdder();
  public final LongAdder refused = new LongAdder();
  public final LongAdder auditPending = new LongAdder();
  public final LongAdder exportsAnswered = new LongAdder();
  public final LongAdder partialsSeen = new LongAdder();
  public final LongAdder purgesSeen = new LongAdder();

  /** Jobs that the workers have finished, less those that their queues have confirmed. */
  public final LongAdder jobsUnacknowledged = new LongAdder();

  public final LongAdder readBacks = new LongAdder();

  /** The writes to some shards that were due from one time until the window is closed. */
  public static final class Window {
    public final Latencies writes = new Latencies();
    private final Predicate<Shard> shards;
    private final long fromUs;
    private volatile long toUs = Long.MAX_VALUE;

    public Window(Predicate<Shard> shards, long fromUs) {
      this.shards = shards;
      this.fromUs = fromUs;
    }

    public void close(long atUs) {
      toUs = atUs;
    }

    public boolean covers(Shard shard, long dueUs) {
      return fromUs <= dueUs && dueUs <= toUs && shards.test(shard);
    }
  }

  /** The longest wait of the unexcused writes that were due from one time until another. */
  public static final class Stall {
    private final LongAccumulator longestUs = new LongAccumulator(Math::max, 0);
    private final long fromUs;
    private volatile long toUs = Long.MAX_VALUE;

    public Stall(long fromUs) {
      this.fromUs = fromUs;
    }

    public void endAt(long atUs) {
      toUs = atUs;
    }

    public long longestUs() {
      return longestUs.get();
    }
  }

  /** Takes a client's unexcused write. {@code elapsedUs} is its due time, from warm-up's end. */
  public void wrote(Shard shard, long dueUs, long elapsedUs, long waitUs, boolean accepted) {
    writesByStore.get(shard.store()).add(waitUs);
    waited(dueUs, waitUs);
    settling.add(elapsedUs, waitUs, accepted);
    longestWaitMsBySecond.add(elapsedUs, waitUs / 1000);
    tailBySecond.add(elapsedUs, waitUs);
    for (Window window : windows) {
      if (window.covers(shard, dueUs)) {
        window.writes.add(waitUs);
      }
    }
  }

  /** Takes the wait of an unexcused write, be it a client's or a worker's. */
  public void waited(long dueUs, long waitUs) {
    bystanderStallUs.accumulate(waitUs);
    for (Stall stall : stalls) {
      if (stall.fromUs <= dueUs && dueUs <= stall.toUs) {
        stall.longestUs.accumulate(waitUs);
      }
    }
  }

  public Meters(int stores, Workload workload) {
    bursts =
        workload.burstsInTime().stream()
            .map(burst -> new BurstMeter(burst, workload.durationS()))
            .toList();
    boolean steady = bursts.isEmpty() && workload.faultsInTime().isEmpty();
    settling = new Settling(steady ? 0 : workload.durationS());
    acknowledgedBySecond = new BySecond(steady ? 0 : workload.durationS(), Long::sum);
    longestWaitMsBySecond = new BySecond(workload.durationS(), Math::max);
    tailBySecond = new TailBySecond(workload.durationS(), workload.writes().perS());
    writesByStore = Stream.generate(Latencies::new).limit(stores).toList();
    confirmsByStore = Stream.generate(Latencies::new).limit(stores).toList();
  }
}
