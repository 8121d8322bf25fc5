package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.simulation.authority.Authorities;
import dev.cenotaph.simulation.authority.AuthorityHost;
import dev.cenotaph.simulation.clients.Operator;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * The whole authority stops just after it has acknowledged a hold or an erasure, and starts on
 * older disks. Stores restart or stay down around it.
 */
class OldDisksTest {
  private static final int SEEDS = 150;
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration DOWN_FOR_GOOD = Duration.ofHours(1);

  @Test
  void disksThatLackOnlyAHoldEraseNobodyAndRaiseTheAlarm() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      Simulation run = settled(seed);
      World world = run.world();
      Authorities authorities = run.cluster().authorities();
      authorities.takeImages();
      List<StoreHost> stores = run.cluster().stores();
      some(run, stores.size() / 2).forEach(node -> node.crash(world.between(1000, 6000)));
      control(run, Control.newBuilder().setPlace(Hold.newBuilder().setSubject("ann")));

      run.history().expectAlarm();
      authorities.rollBack(world.between(10, 500));
      some(run, stores.size()).forEach(node -> node.crash(world.between(10, 5000)));

      world.require(
          erased(run, "ann").isEmpty(),
          Promise.HOLD_IS_NEVER_FORGOTTEN,
          "Seed %d erased ann",
          seed);
      assertThat(stores)
          .as("seed %d", seed)
          .anyMatch(node -> node.program().condition() == Condition.DIVERGED);
      assertThat(authorities.hosts()).as("seed %d", seed).allMatch(OldDisksTest::alarmed);
    }
  }

  /** The nodes that missed the erasure return first, with or without a restart. */
  @Test
  void disksThatLackAnErasureServeNobody() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      Simulation run = settled(seed);
      World world = run.world();
      run.cluster().authorities().takeImages();
      List<StoreHost> stores = run.cluster().stores();
      List<StoreHost> away = some(run, stores.size() / 2);
      for (StoreHost node : away) {
        if (world.chance(0.5)) {
          node.crash(DOWN_FOR_GOOD);
        } else {
          node.process().pause(Duration.ofSeconds(2));
        }
      }
      assertThat(erased(run, "ann")).as("seed %d", seed).isPresent();

      run.history().expectAlarm();
      run.cluster().authorities().rollBack(world.between(10, 500));
      for (StoreHost node : stores) {
        if (away.contains(node)) {
          node.start();
        } else {
          node.crash(world.between(10, 8000));
        }
      }

      List<Object> served = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        run.operator().ask(authority -> authority.subject("ann"), served::add);
        for (StoreHost node : run.cluster().owners("ann")) {
          run.apps().read(node, "ann", () -> served.add(node));
        }
        world.pass(Duration.ofMillis(120));
      }
      assertThat(served).as("seed %d", seed).isEmpty();
      assertThat(run.cluster().authorities().hosts())
          .as("seed %d", seed)
          .allMatch(OldDisksTest::alarmed);
    }
  }

  @Test
  void currentDisksEraseAgainWithFewerThanHalfOfTheStoresDown() {
    for (long seed = 1; seed <= SEEDS / 5; seed++) {
      Simulation run = settled(seed);
      List<StoreHost> stores = run.cluster().stores();
      stores.subList(0, (stores.size() - 1) / 2).forEach(node -> node.crash(DOWN_FOR_GOOD));
      control(run, Control.newBuilder().setPlace(Hold.newBuilder().setSubject("ann")));

      run.cluster().authorities().hosts().forEach(host -> host.crash(Duration.ofMillis(100)));

      assertThat(erased(run, "bo")).as("seed %d", seed).isPresent();
      assertThat(run.cluster().authorities().hosts()).noneMatch(OldDisksTest::alarmed);
    }
  }

  /** The dead half may have witnessed what the disks lack, so someone must speak for it. */
  @Test
  void currentDisksEraseAgainWithHalfOfTheStoresDownOnceOneReturnsOrAnOperatorVouches() {
    for (long seed = 1; seed <= SEEDS / 5; seed++) {
      Simulation run = settled(seed);
      List<StoreHost> stores = run.cluster().stores();
      stores.subList(0, (stores.size() + 1) / 2).forEach(node -> node.crash(DOWN_FOR_GOOD));
      control(run, Control.newBuilder().setPlace(Hold.newBuilder().setSubject("ann")));
      run.cluster().authorities().hosts().forEach(host -> host.crash(Duration.ofMillis(100)));
      assertThat(erased(run, "bo")).as("seed %d", seed).isEmpty();

      if (seed % 2 == 0) {
        stores.get(0).start();
      } else {
        control(run, Control.newBuilder().setConfirmHolds(true).setUnwitnessed(true));
      }

      assertThat(erased(run, "bo")).as("seed %d", seed).isPresent();
      assertThat(run.cluster().authorities().hosts()).noneMatch(OldDisksTest::alarmed);
    }
  }

  @Test
  void membersThatRestartInTurnNeedNoStore() {
    Simulation run = settled(1);
    run.cluster().stores().forEach(node -> node.crash(DOWN_FOR_GOOD));

    for (AuthorityHost host : run.cluster().authorities().hosts()) {
      host.crash(Duration.ofMillis(100));
      run.world().pass(Duration.ofSeconds(5));
    }

    assertThat(erased(run, "bo")).isPresent();
  }

  @Test
  void withNoStoreToAskARestartedAuthorityWaitsForAnOperator() {
    Simulation run = settled(1);
    run.cluster()
        .hosts()
        .forEach(
            host -> host.crash(host instanceof StoreHost ? DOWN_FOR_GOOD : Duration.ofMillis(100)));
    assertThat(erased(run, "bo")).isEmpty();

    control(run, Control.newBuilder().setConfirmHolds(true).setUnwitnessed(true));

    assertThat(erased(run, "bo")).isPresent();
  }

  /** Leases are left out, because a dead holder does delay an erasure. */
  private static Simulation settled(long seed) {
    Simulation run = new Simulation(seed, null, world -> () -> null);
    run.converge();
    run.world().pass(Duration.ofSeconds(2));
    return run;
  }

  /** Up to this many of the store nodes. */
  private static List<StoreHost> some(Simulation run, int most) {
    return run.cluster().stores().stream()
        .filter(node -> run.world().chance(0.5))
        .limit(most)
        .toList();
  }

  private static void control(Simulation run, Control.Builder control) {
    Optional<Outcome> outcome =
        insist(
            run,
            Duration.ofSeconds(3),
            authority -> authority.controls().change(control, Operator.NAME));
    assertThat(outcome).isPresent();
  }

  private static Optional<?> erased(Simulation run, String subject) {
    List<SubjectChange> one = List.of(SubjectChange.newBuilder().setSubject(subject).build());
    run.history().askedToErase(subject, 0);
    return insist(run, Duration.ofMillis(50), authority -> authority.erase(one, Operator.NAME));
  }

  /** Repeats a request, and stops the world at the very moment that it succeeds. */
  private static <T> Optional<T> insist(
      Simulation run, Duration every, Function<Authority, CompletionStage<T>> request) {
    AtomicReference<T> answer = new AtomicReference<>();
    for (long i = 0; i < PATIENCE.dividedBy(every) && answer.get() == null; i++) {
      run.operator().ask(request, answer::set);
      run.world().runUntil(() -> answer.get() != null, every);
    }
    run.world().throwIfBroken();
    return Optional.ofNullable(answer.get());
  }

  private static boolean alarmed(AuthorityHost host) {
    Controls controls = host.program().node().operations().controls();
    return controls.peek(view -> view.controls().holds().rollback().isPresent()).orElse(false);
  }
}
