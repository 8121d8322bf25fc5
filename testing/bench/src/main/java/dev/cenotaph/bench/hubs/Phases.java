package dev.cenotaph.bench.hubs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.bench.measure.Latencies;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** What each {@link HubBench.Phase} does. Each writes its figures into an object of the report. */
record Phases(
    HubBench.Plan plan,
    Stage stage,
    Services services,
    People people,
    Traffic traffic,
    Consumer<String> violation) {
  private static final double STEADY_PER_S = 5;
  private static final double SINGLES_PER_S = 300;
  private static final double GATE_CALLS_PER_S = 200;
  private static final double BURST_CALLS_PER_S = 5;
  private static final int LISTED = 1000;
  private static final int CERTIFICATES = 10;
  private static final int ERASED_IN_A_SAMPLE = 100;

  /** Lets the JIT compile the paths that are timed. */
  void warmUp() {
    var unused = beside(seconds(30), 10);
    writeThroughLibrary(seconds(10), 16, new Latencies());
  }

  /** 300 erasures a minute beside single writes. */
  void steady(ObjectNode out) throws IOException {
    put(out, "gate_alone", probeGate(seconds(10)));
    long bytes = stage.stateBytes();
    int before = people.asked();
    Beside run = beside(seconds(60), STEADY_PER_S);
    put(out, "gate", run.gate);
    put(out, run.erasures);
    out.put("state_bytes_each", (stage.stateBytes() - bytes) / (people.asked() - before));
  }

  private record Beside(Traffic.Times erasures, Latencies gate) {}

  private Beside beside(double seconds, double erasuresPerS) {
    Traffic.Times times = new Traffic.Times();
    CompletableFuture<Void> erasing =
        traffic.inBackground(
            () -> Traffic.atRate(erasuresPerS, seconds, due -> traffic.eraseOne(due, times)));
    Latencies gate = probeGate(seconds);
    erasing.join();
    return new Beside(times, gate);
  }

  private Latencies probeGate(double seconds) {
    Latencies times = new Latencies();
    Traffic.atRate(
        GATE_CALLS_PER_S,
        seconds,
        due ->
            traffic.inBackground(
                () -> {
                  traffic.writeLive(anyHub());
                  times.add(Traffic.microsSince(due));
                }));
    return times;
  }

  /** One call for each erasure, all to one member. */
  void singles(ObjectNode out) {
    Stopwatch watch = Stopwatch.createStarted();
    int before = people.asked();
    Beside run = beside(seconds(30), SINGLES_PER_S);
    out.put("complete_per_s", Math.round((people.asked() - before) / secondsOf(watch)));
    put(out, run.erasures);
    put(out, "gate", run.gate);
  }

  /** 110,000 erasures over two minutes. */
  void burst(ObjectNode out) {
    int each = (int) Math.ceil(110_000 / (120 * BURST_CALLS_PER_S));
    Traffic.Times times = new Traffic.Times();
    int before = people.asked();
    Stopwatch watch = Stopwatch.createStarted();
    CompletableFuture<Void> probe =
        traffic.inBackground(() -> put(out, "gate", probeGate(seconds(120))));
    Traffic.atRate(BURST_CALLS_PER_S, seconds(120), due -> traffic.eraseMany(each, due, times));
    double tookS = secondsOf(watch);
    probe.join();
    out.put("erasures", people.asked() - before).put("complete_after_s", tookS);
    put(out, times);
  }

  /** Single erasures while another caller lists complete ones without a pause. */
  void listing(ObjectNode out) {
    traffic.eraseMany(LISTED, System.nanoTime(), new Traffic.Times()).join();
    Traffic.Times times = new Traffic.Times();
    CompletableFuture<Void> erasing =
        traffic.inBackground(
            () -> Traffic.atRate(2, seconds(10), due -> traffic.eraseOne(due, times)));
    Latencies pages = new Latencies();
    do {
      long began = System.nanoTime();
      JsonNode items =
          Stage.parse(stage.operate("/v1/erasures?state=complete&limit=" + LISTED, null))
              .path("items");
      pages.add(Traffic.microsSince(began));
      if (items.size() != LISTED) {
        violation.accept("A page of complete erasures had " + items.size());
      }
      items.forEach(item -> traffic.checkErased(People.numberOf(item.path("subject").asText())));
    } while (!erasing.isDone());
    erasing.join();
    put(out, times);
    put(out, "page", pages);
  }

  /** A hub's time for each write, from threads that share one gate of the Java library. */
  void gate(ObjectNode out) {
    for (int callers : new int[] {1, 64, 256}) {
      Duration before = stage.cpu(Stage.HUBS);
      Stopwatch watch = Stopwatch.createStarted();
      Latencies times = new Latencies();
      long writes = writeThroughLibrary(seconds(10), callers, times);
      ObjectNode figures = out.putObject("callers_" + callers);
      figures
          .put("writes_per_s", Math.round(writes / secondsOf(watch)))
          .put("hub_cpu_us_each", stage.cpu(Stage.HUBS).minus(before).toNanos() / 1000.0 / writes);
      put(figures, "write", times);
    }
  }

  private long writeThroughLibrary(double seconds, int callers, Latencies times) {
    HubGate gate = stage.library();
    LongAdder writes = new LongAdder();
    long end = System.nanoTime() + (long) (seconds * 1e9);
    Runnable caller =
        () -> {
          do {
            long began = System.nanoTime();
            traffic.writeLive(gate);
            times.add(Traffic.microsSince(began));
            writes.increment();
          } while (System.nanoTime() - end < 0);
        };
    IntStream.range(0, callers)
        .mapToObj(i -> traffic.inBackground(caller))
        .toList()
        .forEach(CompletableFuture::join);
    return writes.sum();
  }

  /** The patrol's passes come every ten minutes, so a restart of the hubs brings one on. */
  void patrol(ObjectNode out) throws IOException {
    restart(Stage.HUBS);
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis((long) (1000 * seconds(60))));
    long counted = services.counted.sum();
    Duration cpu = stage.cpu(Stage.HUBS);
    Stopwatch watch = Stopwatch.createStarted();
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis((long) (1000 * seconds(20))));
    out.put("counts_per_s", Math.round((services.counted.sum() - counted) / secondsOf(watch)))
        .put("idle_hub_cores", cores(stage.cpu(Stage.HUBS).minus(cpu), watch, Stage.HUBS));
  }

  /** Fills the fence log, and then times restarts and new nodes. */
  void history(ObjectNode out) throws IOException {
    Stopwatch watch = Stopwatch.createStarted();
    while (people.asked() < plan.history()) {
      int count = Math.min(Limits.SUBJECTS_PER_CALL, plan.history() - people.asked());
      traffic.acknowledge(people.take(count), count);
    }
    out.put("erasures", people.asked()).put("acknowledged_after_s", secondsOf(watch));
    Stage.await(this::allComplete);
    out.put("complete_after_s", secondsOf(watch)).put("state_mb", stage.stateBytes() >> 20);
    IntStream.range(0, people.asked()).forEach(traffic::checkErased);
    List<String> all = stage.cluster.nodes().stream().map(LocalNode::name).toList();
    ObjectNode memory = out.putObject("resident_mb");
    all.forEach(node -> memory.put(node, stage.residentMb(node)));

    ObjectNode restarts = out.putObject("restart_s");
    ObjectNode fresh = out.putObject("new_node_s");
    for (String node : List.of(Iterables.getLast(Stage.MEMBERS), Stage.HUBS.get(0), Stage.STORE)) {
      restarts.put(node, restart(List.of(node)));
    }
    restarts.put("all", restart(all));
    ObjectNode afterwards = out.putObject("resident_mb_after_restart");
    all.forEach(node -> afterwards.put(node, stage.residentMb(node)));
    for (String node : List.of(Iterables.getLast(Stage.MEMBERS), Stage.HUBS.get(0))) {
      LocalNode emptied = stage.cluster.node(node);
      emptied.kill();
      FileTrees.delete(emptied.folder().data());
      FileTrees.delete(emptied.folder().log());
      fresh.put(node, restart(List.of(node)));
    }
    Stopwatch joining = Stopwatch.createStarted();
    stage.addStore("late");
    fresh.put("late-0", secondsOf(joining));
    Stage.await(this::allComplete);
    out.put("complete_again_after_s", secondsOf(joining));
  }

  private boolean allComplete() {
    return Stage.parse(stage.operate("/v1/erasures/counts", null)).path("complete").asLong()
        == people.asked();
  }

  /** Kills the nodes, and gives the seconds from their start until all serve. */
  private double restart(List<String> nodes) throws IOException {
    nodes.forEach(node -> stage.cluster.node(node).kill());
    Stopwatch watch = Stopwatch.createStarted();
    stage.cluster.up();
    return secondsOf(watch);
  }

  /** Samples the certificates, and each hub's verdicts on the whole population. */
  void check() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    random.longs(CERTIFICATES, 1, people.asked() + 1L).forEach(traffic::checkCertificate);
    for (String hub : Stage.HUBS) {
      traffic.write(hub, random.ints(ERASED_IN_A_SAMPLE, 0, people.asked()).toArray());
      traffic.write(
          hub, random.ints(Limits.SUBJECTS_PER_CALL, people.asked(), people.size()).toArray());
    }
  }

  private double seconds(double whole) {
    return whole * plan.timeScale();
  }

  private static String anyHub() {
    return Stage.HUBS.get(ThreadLocalRandom.current().nextInt(Stage.HUBS.size()));
  }

  static double secondsOf(Stopwatch watch) {
    return watch.elapsed().toMillis() / 1000.0;
  }

  /** The cores that one of the nodes kept busy, on average. */
  static double cores(Duration cpu, Stopwatch watch, List<String> nodes) {
    return Math.round(cpu.toMillis() / 10.0 / secondsOf(watch) / nodes.size()) / 100.0;
  }

  private static void put(ObjectNode out, Traffic.Times times) {
    put(out, "acknowledged", times.acknowledged());
    put(out, "complete", times.complete());
    out.put("turned_away", times.turnedAway().sum());
  }

  private static void put(ObjectNode out, String name, Latencies times) {
    out.put(name + "_p50_ms", times.percentileMs(50)).put(name + "_p99_ms", times.percentileMs(99));
  }
}
