package dev.cenotaph.bench;

import static dev.cenotaph.bench.measure.RunClock.US_PER_S;
import static java.util.stream.Collectors.joining;

import dev.cenotaph.bench.check.Findings;
import dev.cenotaph.bench.faults.Faults;
import dev.cenotaph.bench.faults.Folders;
import dev.cenotaph.bench.faults.Machine;
import dev.cenotaph.bench.faults.OutsideFaults;
import dev.cenotaph.bench.faults.Rollbacks;
import dev.cenotaph.bench.faults.ShardWatch;
import dev.cenotaph.bench.history.Manifest.Outage;
import dev.cenotaph.bench.load.AuditTrail;
import dev.cenotaph.bench.load.Clients;
import dev.cenotaph.bench.load.ErasureTraffic;
import dev.cenotaph.bench.load.FinalLookups;
import dev.cenotaph.bench.load.FinalScan;
import dev.cenotaph.bench.load.Operator;
import dev.cenotaph.bench.load.Preloader;
import dev.cenotaph.bench.load.Probes;
import dev.cenotaph.bench.load.Proofs;
import dev.cenotaph.bench.load.ReadBacks;
import dev.cenotaph.bench.load.ReadTraffic;
import dev.cenotaph.bench.load.ReplicaWatch;
import dev.cenotaph.bench.load.Run;
import dev.cenotaph.bench.load.WorkerTraffic;
import dev.cenotaph.bench.load.WriteTraffic;
import dev.cenotaph.bench.load.Writer;
import dev.cenotaph.bench.measure.CoreMeter;
import dev.cenotaph.bench.measure.DiskMeter;
import dev.cenotaph.bench.measure.ProcessMeter;
import dev.cenotaph.bench.measure.SyncProbe;
import dev.cenotaph.bench.measure.ThreadMeter;
import dev.cenotaph.bench.measure.WaitMeter;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The phases of one run, from set-up to the last look at the cluster. */
final class RunPhases {
  private static final double COUNTED_EARLY_S = 3;

  private final Run run;
  private final Clients clients;
  private final RunEnvironment environment;
  private final Operator operator;
  private volatile Map<String, Map<String, Double>> waitsMs = Map.of();
  private final Progress progress;
  private final Writer writer;
  private final Probes probes;
  private final ErasureTraffic erasures;
  private final List<ReplicaWatch> replicas;
  private final Rollbacks rollbacks;
  private final ShardWatch shards;
  private final AuditTrail audit;
  private final Report report = new Report();
  private @Nullable Faults faults;
  private @Nullable ProcessMeter processes;
  private long lastAccepted;
  private long lastStatusUs;

  RunPhases(
      Run run, Clients clients, RunEnvironment environment, Operator operator, Progress progress) {
    this.run = run;
    this.clients = clients;
    this.environment = environment;
    this.operator = operator;
    this.progress = progress;
    writer = new Writer(run, clients);
    probes = new Probes(run, clients, operator);
    erasures = new ErasureTraffic(run, clients, writer, probes);
    replicas = ReplicaWatch.all(run, clients, writer);
    rollbacks = new Rollbacks(run, probes, erasures);
    shards = new ShardWatch(run, operator, progress::say);
    audit = new AuditTrail(run, clients, environment.folder().resolve("refusals"));
  }

  void run(Options options) throws IOException, InterruptedException {
    startCluster();
    run.tasks.start(progress::keepReporting);
    run.tasks.start(shards::keepWatching);
    setUp();
    if (options.startAt() != null) {
      await(options.startAt());
    }
    sendTraffic(options.purgeEveryS());
    settle();
    inspect();
  }

  List<Outage> outages() {
    return faults == null ? List.of() : faults.outages();
  }

  Report report(Findings findings) {
    report.put("restores", rollbacks.evidence(audit, findings));
    return report.addFindings(findings);
  }

  private void startCluster() throws IOException {
    Machine machine = environment.machine();
    if (machine == null) {
      new OutsideFaults(run, operator, progress::say).watch();
      return;
    }
    if (environment.fresh()) {
      progress.phase(
          String.format(
              Locale.ROOT,
              "starting %d nodes in %s",
              machine.cluster().nodes().size(),
              environment.folder()));
      machine.cluster().up();
      processes = new ProcessMeter(machine.cluster().nodes());
      run.tasks.start(processes::keepSampling);
    }
    faults = new Faults(run, machine, operator, rollbacks, shards, progress::say);
    run.tasks.start(faults::watchProcesses);
  }

  private void setUp() throws InterruptedException {
    Preloader preloader = new Preloader(run, clients, writer);
    int erased = run.workload.subjects().alreadyErased();
    long startUs = run.clock.nowUs();
    progress.phase(
        String.format(Locale.ROOT, "erasing %,d subjects", erased),
        () -> String.format(Locale.ROOT, "%,d complete", preloader.done()));
    preloader.erase();
    long erasedUs = run.clock.nowUs();
    progress.phase(
        String.format(Locale.ROOT, "writing %,d rows", run.setUpRows),
        () -> String.format(Locale.ROOT, "%,d written", preloader.done()));
    preloader.write();
    report.put("set_up_erasures_per_s", erased * US_PER_S / Math.max(1, erasedUs - startUs));
    report.put(
        "set_up_rows_per_s", run.setUpRows * US_PER_S / Math.max(1, run.clock.nowUs() - erasedUs));
    awaitReplicas();
    shards.startCounting();
    rollbacks.takeCensus();
    run.meters.retries.reset();
  }

  /**
   * Waits for the agreed start. If load machines began at different times, each would measure under
   * less than the whole load.
   */
  private void await(Instant startAt) throws IOException, InterruptedException {
    if (Instant.now().isAfter(startAt)) {
      throw new IOException("Set-up ended after " + startAt + "; give a later --start-at");
    }
    progress.phase("waiting until " + startAt);
    run.clock.sleepUntil(run.clock.us(startAt));
  }

  private void sendTraffic(@Nullable Integer purgeEveryS) throws InterruptedException {
    run.clock.startTraffic(run.workload.warmupS(), run.workload.durationS());
    lastStatusUs = run.clock.nowUs();
    progress.phase("warming up", this::status);
    List<CompletableFuture<Void>> parts = new ArrayList<>();
    parts.add(WriteTraffic.start(run, writer, new ReadBacks(run, clients)));
    parts.add(ReadTraffic.start(run, clients, probes));
    parts.add(run.tasks.start(() -> WorkerTraffic.run(run, clients, writer)));
    parts.add(run.tasks.start(probes::checkEarlierErasures));
    parts.add(run.tasks.start(erasures::send));
    parts.add(run.tasks.start(this::measureProcesses));
    parts.add(run.tasks.start(this::measureWaits));
    if (environment.machine() != null) {
      parts.add(run.tasks.start(this::probeDisk));
    }
    replicas.forEach(replica -> parts.add(run.tasks.start(replica::sample)));
    if (purgeEveryS != null) {
      parts.add(run.tasks.start(() -> keepPurging(purgeEveryS)));
    }
    if (faults != null) {
      parts.addAll(faults.start(erasures));
    }
    run.tasks.awaitAll(parts);
    report.put("waits_ms", waitsMs);
  }

  private void measureProcesses() throws InterruptedException {
    // Reading thousands of threads' counters takes a core for a while.
    run.clock.sleepUntil(run.clock.atUs(-COUNTED_EARLY_S));
    ThreadMeter threads = new ThreadMeter(roleByPid());
    run.clock.sleepUntil(run.clock.atUs(0));
    progress.phase("measuring for " + run.workload.durationS() + " s", this::status);
    Duration own = ownCpu();
    Duration servers = processes == null ? Duration.ZERO : processes.cpu();
    DiskMeter disk = DiskMeter.start(environment.folder());
    CoreMeter cores = new CoreMeter();
    run.clock.sleepUntil(run.clock.atUs(run.workload.durationS()));
    report.addCpu("bench", ownCpu().minus(own), run.meters);
    if (processes != null) {
      report.addCpu("server", processes.cpu().minus(servers), run.meters);
      report.addDisk(disk.bytesSinceStart(), run.meters);
    }
    report.put("cores", cores.sinceStart());
    report.put("threads", threads.sinceStart());
  }

  private void probeDisk() throws IOException, InterruptedException {
    SyncProbe probe = new SyncProbe(run.workload.durationS());
    probe.run(environment.folder().resolve("probe"), run.clock);
    report.put("disk_sync_ms", probe.percentilesMs());
    report.put("longest_disk_sync_ms_by_second", probe.longestMsBySecond());
  }

  private void measureWaits() throws InterruptedException {
    Machine machine = environment.machine();
    if (machine != null) {
      List<LocalNode> nodes = machine.cluster().nodes();
      // Answers cost the nodes much, above all the first, so they must precede the measured time.
      nodes.forEach(LocalNode::metrics);
      run.clock.sleepUntil(run.clock.atUs(-COUNTED_EARLY_S));
      WaitMeter waits = new WaitMeter(nodes);
      run.clock.sleepUntil(run.clock.atUs(run.workload.durationS()));
      waitsMs = waits.sinceStart();
    }
  }

  private Map<Long, String> roleByPid() {
    Map<Long, String> roles = new HashMap<>(Map.of(ProcessHandle.current().pid(), "bench"));
    Machine machine = environment.machine();
    if (machine != null) {
      for (LocalNode node : machine.cluster().nodes()) {
        node.pid().ifPresent(pid -> roles.put(pid, role(machine.cluster().layout(), node.name())));
      }
    }
    return roles;
  }

  private static String role(Layout layout, String node) {
    NodeSpec spec = layout.spec(node);
    if (spec.hub()) {
      return "hub";
    }
    if (spec.store() == null) {
      return "authority";
    }
    return layout.cluster().map().store(spec.store()).primary() == null ? "store" : "replica";
  }

  private void keepPurging(int everyS) throws InterruptedException {
    for (int atS = 1; atS < run.workload.durationS(); atS += everyS) {
      run.clock.sleepUntil(run.clock.atUs(atS));
      run.tasks.await(run.tasks.insist("purge", () -> run.tasks.attempt(operator::purge)));
    }
  }

  private void settle() throws InterruptedException {
    progress.phase("settling", this::status);
    erasures.settle();
    writer.drain();
    awaitReplicas();
    report.addWrites(run).addErasures(run, erasures.all());
    report.addRecoveries(run, faults == null ? List.of() : faults.recoveries());
    report.put("takeovers", shards.takeovers());
  }

  private void inspect() throws IOException, InterruptedException {
    FinalScan scan = new FinalScan(run, clients, !environment.fresh());
    progress.phase(
        "scanning every store", () -> String.format(Locale.ROOT, "%,d rows", scan.rows()));
    scan.scan();
    progress.phase("looking up the erased subjects");
    new FinalLookups(run, clients, probes, operator).lookUp();
    progress.phase("reading the audit log");
    audit.read();
    progress.phase("verifying certificates and the audit export");
    new Proofs(run, operator, progress::say)
        .collect(erasures.all(), audit.clientEvents() + audit.replayEvents());
    report.addProbes(run);
    report.put("jobs_done", run.meters.jobsDone.sum());
    report.put("jobs_left", scan.jobs());
    report.put("jobs_unacknowledged", run.meters.jobsUnacknowledged.sum());
    report.put("refused_writes", run.meters.refused.sum());
    report.put("audit_events", audit.clientEvents());
    report.put("replay_audit_events", audit.replayEvents());
    if (processes != null) {
      report.put("peak_rss_mb", processes.peakRssMb());
      report.put("disk_mb", Folders.bytes(environment.clusterDir()) >> 20);
    }
  }

  private void awaitReplicas() throws InterruptedException {
    progress.phase("waiting for the copies and replicas");
    shards.awaitInSync();
    run.tasks.awaitAll(List.of(run.tasks.start(() -> ReplicaWatch.catchUp(replicas))));
  }

  private synchronized String status() {
    long nowUs = run.clock.nowUs();
    long accepted = run.meters.accepted.sum();
    long perS = (accepted - lastAccepted) * US_PER_S / Math.max(1, nowUs - lastStatusUs);
    lastAccepted = accepted;
    lastStatusUs = nowUs;
    return String.format(
        Locale.ROOT,
        "at %d s: %,d writes/s, %,d retries, %,d refusals; erasures: %,d complete, %,d pending%s",
        (nowUs - run.clock.atUs(0)) / US_PER_S,
        perS,
        run.meters.retries.sum(),
        run.meters.refused.sum(),
        erasures.completed(),
        erasures.pending(),
        replicas.stream().flatMap(replica -> replica.delay().stream()).collect(joining()));
  }

  private static Duration ownCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
