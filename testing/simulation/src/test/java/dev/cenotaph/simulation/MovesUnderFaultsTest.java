package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.World;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Moves a shard of one copy or of three under writes, erasures and faults, and checks every
 * promise.
 */
class MovesUnderFaultsTest {
  private static final long SEEDS = Long.getLong("move.seeds", 60);

  static LongStream seeds() {
    return LongStream.range(0, SEEDS).map(seed -> seed + Long.getLong("move.first", 1));
  }

  /** Each change of the shard's state is a step of the move, or of a takeover during it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aMoveEndsThoughMachinesCrashAtItsSteps(long seed) {
    Simulation run = Simulation.withCopies(seed, null);
    World world = run.world();
    SimShard shard = run.cluster().shard().orElseThrow();
    var seen = new AtomicLong();
    var crashesLeft = new AtomicInteger(12);
    world.always(
        () -> {
          long version = shard.state().getVersion();
          if (seen.getAndSet(version) != version
              && shard.state().getMoved()
              && world.chance(0.6)
              && crashesLeft.getAndDecrement() > 0) {
            Host victim =
                world.chance(0.7) ? world.pick(shard.copies()) : world.pick(run.cluster().hosts());
            world.after(world.between(0.01, 60), () -> victim.crash(world.between(5, 1500)));
          }
        });
    move(run, () -> {}, () -> crashesLeft.set(0));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMoveEndsUnderEveryKindOfFault(long seed) {
    Simulation run = Simulation.withCopies(seed, null);
    var ofCopies = new CopyFaults(run);
    var faults = new Faults(run, ofCopies);
    move(
        run,
        faults::start,
        () -> {
          ofCopies.heal();
          faults.heal();
        });
  }

  private static void move(Simulation run, Runnable strike, Runnable heal) {
    World world = run.world();
    SimShard shard = run.cluster().shard().orElseThrow();
    int copies = shard.copies().size();
    var moves = new SimMoves(run);
    var workload = new Workload(run);
    world.pass(world.between(1500, 2500));
    workload.start();
    strike.run();
    world.pass(world.between(300, 3000));
    moves.drain(world.pick(shard.copies()));
    if (world.chance(0.3)) {
      world.after(world.between(50, 2500), moves::abandon);
    } else if (world.chance(0.5)) {
      world.after(world.between(500, 4000), () -> moves.drain(Iterables.getLast(shard.copies())));
    }
    world.pass(world.between(5000, 8000));
    workload.stop();
    heal.run();
    var operator = new CopiesRun(run);
    operator.converge(moves::unfinished);
    world.throwIfBroken();
    assertThat(shard.state().getCopiesCount()).isEqualTo(copies);
  }
}
