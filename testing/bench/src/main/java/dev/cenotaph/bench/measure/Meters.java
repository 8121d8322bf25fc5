package dev.cenotaph.bench.measure;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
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
  public final LongAccumulator bystanderStallUs = new LongAccumulator(Math::max, 0);
  public final LongAdder jobsDone = new LongAdder();
  public final List<Window> windows = new CopyOnWriteArrayList<>();

  /** This and the counters below cover the whole run. */
  public final LongAdder accepted = new LongAdder();

  public final LongAdder retries = new LongAdder();
  public final LongAdder refused = new LongAdder();
  public final LongAdder auditPending = new LongAdder();
  public final LongAdder exportsAnswered = new LongAdder();
  public final LongAdder partialsSeen = new LongAdder();
  public final LongAdder purgesSeen = new LongAdder();

  /** The writes to some nodes that were due from one time until the window is closed. */
  public static final class Window {
    public final Latencies writes = new Latencies();
    private final IntPredicate nodes;
    private final long fromUs;
    private volatile long toUs = Long.MAX_VALUE;

    public Window(IntPredicate nodes, long fromUs) {
      this.nodes = nodes;
      this.fromUs = fromUs;
    }

    public void close(long atUs) {
      toUs = atUs;
    }

    public boolean covers(int node, long dueUs) {
      return fromUs <= dueUs && dueUs <= toUs && nodes.test(node);
    }
  }

  public Meters(int stores) {
    writesByStore = Stream.generate(Latencies::new).limit(stores).toList();
    confirmsByStore = Stream.generate(Latencies::new).limit(stores).toList();
  }
}
