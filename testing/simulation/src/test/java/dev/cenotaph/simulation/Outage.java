package dev.cenotaph.simulation;

import com.google.common.collect.Lists;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** One store node stays down while erasures pile up. No other store may wait for it. */
record Outage(Duration length, int erasures) {
  private static final int BATCHES = 20;

  void endure(Simulation run) {
    World world = run.world();
    Convergence convergence = new Convergence(run);
    List<String> subjects = IntStream.range(0, erasures).mapToObj(i -> "bulk-" + i).toList();
    for (String subject : subjects.subList(0, erasures / 20)) {
      run.apps().write(run.cluster().owners(subject).get(0), subject, List.of(1L), verdict -> {});
      world.pass(Duration.ofMillis(5));
    }
    List<StoreHost> candidates =
        run.cluster().stores().stream()
            .filter(node -> !run.history().retiring(node.store()))
            .toList();
    StoreHost victim = world.pick(candidates);
    world.note("fault: long outage with thousands of erasures", victim);
    victim.crash(Duration.ofDays(1));
    for (List<String> batch : Lists.partition(subjects, erasures / BATCHES)) {
      convergence.eventually(
          Promise.CONVERGES,
          () ->
              Convergence.unless(
                  convergence
                      .<List<Long>>answer(then -> run.operator().erase(batch, 1, then))
                      .isPresent(),
                  "An erasure is not acknowledged while " + victim + " is down"));
      world.pass(length.dividedBy(BATCHES));
    }
    convergence.eventually(
        Promise.CONVERGES, () -> convergence.waitingErasure(Set.of(victim.name())));
    if (world.chance(0.5)) {
      victim.restoreBackup(Duration.ZERO);
    }
    victim.start();
  }
}
