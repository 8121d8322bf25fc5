package dev.cenotaph.simulation;

import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.simulation.checks.ShardChecks;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.copies.CopyLog;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The course of a seed whose ledger has three copies, and the operator who looks after them. */
final class CopiesRun {
  /** Longer than any pause or late message that is left over from the faults. */
  private static final Duration STOPPED_FOR_GOOD = Duration.ofSeconds(8);

  private static final Duration POLL = Duration.ofMillis(500);

  private final Simulation run;
  private final World world;
  private final SimShard shard;
  private final ShardChecks checks;
  private long seenVersion;
  private long seenAt;

  CopiesRun(Simulation run) {
    this(run, run.cluster().shard().orElseThrow(), run.copies());
  }

  CopiesRun(Simulation run, SimShard shard, ShardChecks checks) {
    this.run = run;
    this.checks = checks;
    world = run.world();
    this.shard = shard;
  }

  void run() {
    var workload = new Workload(run);
    var ofCopies = new CopyFaults(run);
    var faults = new Faults(run, ofCopies);
    boolean calm = world.chance(0.03);
    world.pass(world.between(300, 2500));
    workload.start();
    if (shard.copies().size() == 1) {
      world.after(world.between(300, 3000), this::raise);
    }
    if (!calm) {
      faults.start();
    }
    world.pass(world.between(4000, 9000));
    workload.stop();
    ofCopies.heal();
    faults.heal();
    converge();
    long epoch = shard.state().getEpoch();
    world.require(
        !calm || epoch == 1, Promise.NO_TAKEOVER_WITHOUT_A_FAULT, "It is in epoch %d", epoch);
    world.throwIfBroken();
  }

  /** Once faults have healed, waits for three copies in sync, each with all that was committed. */
  void converge() {
    converge(() -> Convergence.unless(shard.copies().size() > 1, "The store has not been raised"));
  }

  /** The same, for as many copies as there are once nothing is {@code unfinished}. */
  void converge(Supplier<Optional<String>> unfinished) {
    seenAt = world.now();
    watchForStop();
    var convergence = new Convergence(run);
    convergence.eventually(Promise.CONVERGES, () -> unfinished.get().or(checks::unwell));
    run.converge();
    convergence.eventually(Promise.NO_WRITE_IS_LOST, checks::lostCommit);
  }

  void raise() {
    StoreSpec raised = shard.copies().get(0).identity().store().withCopies(StoreSpec.REPLICATED, 0);
    world.note("state: store is raised to three copies");
    run.operator().raise(raised, () -> run.cluster().raise(raised));
  }

  void watchForStop() {
    world.after(POLL, this::watchForStop);
    if (shard.state().getVersion() != seenVersion) {
      seenVersion = shard.state().getVersion();
      seenAt = world.now();
    } else if (!shard.state().getStoppedBecause().isEmpty()
        && world.now() - seenAt > STOPPED_FOR_GOOD.toNanos()) {
      seenAt = world.now();
      checks.stopped();
      acceptLoss();
    }
  }

  /** A repair of a copy with no log is not simulated, so such a shard begins again from nothing. */
  private void acceptLoss() {
    List<StoreHost> withLog =
        shard.copies().stream().filter(copy -> logOf(copy).log() != null).toList();
    if (withLog.isEmpty()) {
      shard.copies().get(0).replaceLog(false, true, Duration.ZERO);
    } else {
      shard.acceptLoss(
          withLog.stream()
              .max(
                  Comparator.<StoreHost>comparingLong(copy -> logOf(copy).log().epochNumber())
                      .thenComparingLong(copy -> logOf(copy).log().durableOffset()))
              .orElseThrow());
    }
  }

  private static CopyLog logOf(StoreHost copy) {
    return copy.program().copyLog();
  }
}
