package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.participant.Condition;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.simulation.store.Dam;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.SimShard.Step;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.store.Verdict;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * What a scripted test of a shard needs. Each repetition has another seed. Afterwards every fault
 * heals, and no confirmed write may be missing from any copy.
 */
abstract class ShardScript {
  static final int SEEDS = 8;
  static final Duration MOMENT = Duration.ofMillis(150);
  static final Duration TAKEOVER = Duration.ofSeconds(3);
  static final Duration FOR_GOOD = Duration.ofHours(1);

  Simulation run;
  World world;
  SimShard shard;
  StoreHost a;
  StoreHost b;
  StoreHost c;

  /** Starts a cluster whose ledger has this many copies at first. */
  void start(RepetitionInfo repetition, int copies) {
    run =
        LongStream.iterate(1000L * repetition.getCurrentRepetition(), seed -> seed + 1)
            .mapToObj(seed -> Simulation.withCopies(seed, null))
            .filter(drawn -> drawn.cluster().shard().orElseThrow().copies().size() == copies)
            .findFirst()
            .orElseThrow();
    world = run.world();
    shard = run.cluster().shard().orElseThrow();
    a = shard.copies().get(0);
    await(() -> a.program().condition() == Condition.SERVING);
    world.pass(Duration.ofSeconds(1));
  }

  void nameFollowers() {
    b = shard.copies().get(1);
    c = shard.copies().get(2);
  }

  @AfterEach
  void heal() {
    shard.openDams();
    shard.copies().forEach(StoreHost::start);
    converge();
  }

  void converge() {
    new CopiesRun(run).converge();
  }

  /** Null stands for the authority. */
  Dam dam(StoreHost from, StoreHost to) {
    return shard.dam(at -> at.from() == from && at.to() == to);
  }

  List<StoreHost> set() {
    return shard.state().getInSyncList().stream()
        .map(CopyProcess::getNode)
        .map(shard::copy)
        .toList();
  }

  static boolean serves(StoreHost copy) {
    return copy.program().copyLog().writer() != null;
  }

  boolean confirms(StoreHost copy) {
    var accepted = new AtomicBoolean();
    run.apps()
        .write(
            copy, "kim", List.of(1L), verdict -> accepted.set(verdict instanceof Verdict.Accepted));
    return world.runUntil(accepted::get, MOMENT);
  }

  void awaitStep(Step step) {
    var taken = new AtomicBoolean();
    shard.at(step, by -> taken.set(true));
    await(taken::get);
  }

  void await(BooleanSupplier goal) {
    assertThat(world.runUntil(goal, Duration.ofSeconds(20))).as("%s", shard.state()).isTrue();
  }
}
