package dev.cenotaph.simulation;

import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.World;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Splits a shard of one copy or of three, with its replica, under writes, erasures and faults. It
 * checks every promise.
 */
class SplitsUnderFaultsTest {
  private static final long SEEDS = Long.getLong("split.seeds", 40);

  static LongStream seeds() {
    return LongStream.range(0, SEEDS).map(seed -> seed + Long.getLong("split.first", 1));
  }

  /** Each change of either half's state is a step of the split, or of a takeover during it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aSplitEndsThoughMachinesCrashAtItsSteps(long seed) {
    Simulation run = Simulation.withCopies(seed, null);
    World world = run.world();
    SimShard parent = run.cluster().shard().orElseThrow();
    var split = new SimSplit(run);
    var seen = new AtomicLong();
    var crashesLeft = new AtomicInteger(12);
    world.always(
        () -> {
          long version = parent.state().getVersion() + split.child.state().getVersion();
          if (seen.getAndSet(version) != version
              && parent.state().getSplit() != SplitPhase.NOT_SPLITTING
              && world.chance(0.6)
              && crashesLeft.getAndDecrement() > 0) {
            Host victim =
                world.chance(0.7)
                    ? world.pick(run.cluster().stores())
                    : world.pick(run.cluster().hosts());
            world.after(world.between(0.01, 200), () -> victim.crash(world.between(5, 1500)));
          }
        });
    split(run, split, () -> {}, () -> crashesLeft.set(0));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSplitEndsUnderEveryKindOfFault(long seed) {
    Simulation run = Simulation.withCopies(seed, null);
    var split = new SimSplit(run);
    var ofParent = new CopyFaults(run);
    var ofChild = new CopyFaults(run, split.child);
    var faults = new Faults(run, ofParent);
    var laterFaults = new Faults(run, ofChild);
    var struck = new AtomicBoolean();
    run.world()
        .always(
            () -> {
              if (!split.child.copies().isEmpty() && !struck.getAndSet(true)) {
                laterFaults.start();
              }
            });
    split(
        run,
        split,
        faults::start,
        () -> {
          struck.set(true);
          List.of(ofParent, ofChild).forEach(CopyFaults::heal);
          List.of(faults, laterFaults).forEach(Faults::heal);
        });
  }

  private static void split(Simulation run, SimSplit split, Runnable strike, Runnable heal) {
    World world = run.world();
    var workload = new Workload(run);
    world.pass(world.between(1500, 2500));
    workload.start();
    strike.run();
    world.pass(world.between(300, 3000));
    split.begin();
    world.pass(world.between(5000, 8000));
    workload.stop();
    heal.run();
    var ofChild = new CopiesRun(run, split.child, split.childChecks);
    ofChild.watchForStop();
    new CopiesRun(run).converge(split::unfinished);
    ofChild.converge(split::unfinished);
    world.throwIfBroken();
  }
}
