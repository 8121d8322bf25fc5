package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.simulation.authority.Authorities;
import dev.cenotaph.simulation.authority.AuthorityHost;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.Violation;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The authority's members change, under random faults and behind the backs of cut-off nodes. */
class MembersTest {
  private static final int FIRST_SEED = Integer.getInteger("members.first", 1);
  private static final int SEEDS = Integer.getInteger("members.seeds", 150);
  private static final Duration FOR_GOOD = Duration.ofHours(1);

  private Simulation run;
  private World world;
  private Authorities authorities;
  private Reshaper reshaper;

  /** A store node that holds ann. */
  private StoreHost sleeper;

  /** The first members, with the leader last. */
  private List<AuthorityHost> first;

  @Test
  void everyPromiseHoldsAndEveryChangeEndsUnderRandomFaults() {
    int[] removed =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
            .parallel()
            .mapToInt(MembersTest::reshape)
            .toArray();

    System.out.println(
        "Members removed in each seed: " + IntStream.of(removed).summaryStatistics());
    assertThat(IntStream.of(removed).max().orElseThrow()).isGreaterThanOrEqualTo(3);
  }

  private static int reshape(long seed) {
    try {
      Simulation run = new Simulation(seed, SEEDS == 1 ? System.out::println : null);
      World world = run.world();
      Workload workload = new Workload(run);
      Faults faults = new Faults(run, null);
      Reshaper reshaper = new Reshaper(run);
      world.pass(world.between(100, 3000));
      workload.start();
      faults.start();
      reshaper.start();
      world.pass(world.between(10_000, 20_000));
      run.cluster().authorities().loseListOfStore(world.pick(run.cluster().stores()).name());
      world.pass(world.between(1000, 10_000));
      reshaper.stop();
      workload.stop();
      faults.heal();
      run.converge();
      reshaper.awaitEnd();
      return run.cluster().authorities().members().list().getRemovedCount();
    } catch (Violation | RuntimeException e) {
      throw new AssertionError(
          "Trace it with -Dmembers.seeds=1 -Dmembers.first=" + seed + ": " + e, e);
    }
  }

  @Test
  void aStoreThatSleptThroughTheChangesPassesNoBarrierOnTheFirstMembers() {
    begin(3, null);
    replaceTwoBehindTheBackOf(first.get(0));
    erase();

    isolate(sleeper, first.get(0), first.get(1));

    assertNothingIsServed();
  }

  @Test
  void norWhenARemovedMemberReturnsOnAnOldDisk() {
    begin(3, null);
    first.get(1).takeImage();
    replaceTwoBehindTheBackOf(first.get(0));
    erase();

    first.get(1).forget(false, Duration.ZERO);
    isolate(sleeper, first.get(0), first.get(1), first.get(2));
    world.network().separate(sleeper.name(), first.get(2).name(), FOR_GOOD);

    assertNothingIsServed();
  }

  /** The three then know of no change, and one of them has been serving all along. */
  @Test
  void norWhenBothDo() {
    begin(3, null);
    authorities.takeImages();
    replaceTwoBehindTheBackOf(first.get(0));
    erase();

    authorities.allowRivals();
    first.subList(1, 3).forEach(host -> host.forget(false, Duration.ZERO));
    isolate(sleeper, first.get(0), first.get(1), first.get(2));

    assertThat(readsServed()).isZero();
  }

  @Test
  void aLeaseFromTheFirstMembersEndsBeforeTheyAreOutnumbered() {
    begin(5, new Lease(20));
    first
        .subList(3, 5)
        .forEach(host -> world.network().separate(sleeper.name(), host.name(), FOR_GOOD));
    world.pass(Duration.ofSeconds(30));
    isolate(sleeper);

    reshaper.remove(first.get(0));
    reshaper.tryToRemove(first.get(1), Duration.ofSeconds(3));
    erase();

    assertNothingIsServed();
  }

  @Test
  void noChangeGoesOnUntilAMajorityHasAppliedItsList() {
    begin(3, null);
    first.subList(0, 2).forEach(host -> host.program().holdBackApplying(Duration.ofSeconds(30)));

    reshaper.tryToAdd(authorities.addHost(), Duration.ofSeconds(20));

    assertThat(authorities.members().list().hasJoining()).isTrue();
    reshaper.awaitEnd();
  }

  @Test
  void noChangeEndsUntilHalfOfTheStoreNodesHaveWitnessedIt() {
    begin(5, null);
    run.cluster().stores().forEach(node -> node.crash(Duration.ofSeconds(30)));

    assertThat(reshaper.tryToRemove(first.get(4), Duration.ofSeconds(20))).isFalse();

    assertThat(authorities.members().list().hasLeaving()).isTrue();
    reshaper.awaitEnd();
  }

  /** Two of the first three are no majority of five. */
  @Test
  void aMemberThatLagsAcknowledgesNothingByItsOldList() {
    begin(3, null);
    first.get(0).program().holdBackApplying(FOR_GOOD);
    List<AuthorityHost> added = List.of(reshaper.add(), reshaper.add());
    world.pass(Duration.ofSeconds(2));
    added.forEach(host -> host.program().holdBackApplying(FOR_GOOD));

    assertThat(tryToErase()).isFalse();
  }

  /** It has applied enough to be ready, and with a member that lags it would make a majority. */
  @Test
  void aMemberThatRestartsAnswersNoBarrierFromHalfOfItsLog() {
    begin(3, null);
    first.get(0).program().holdBackApplying(Duration.ofSeconds(60));
    int commands = authorities.fences().backup().commands().size();
    isolate(sleeper);
    erase();

    first.get(1).crash(Duration.ZERO);
    first.get(1).start();
    first.get(1).program().holdBackApplyingAfter(commands, Duration.ofSeconds(30));
    world.network().heal();
    world.network().separate(sleeper.name(), first.get(2).name(), FOR_GOOD);

    assertNothingIsServed();
  }

  /** Takes the first seed with this many members, and with enough store nodes to do without one. */
  private void begin(int members, Lease lease) {
    run =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(seed -> new Simulation(seed, null, any -> () -> lease))
            .filter(
                one ->
                    one.cluster().authorities().hosts().size() == members
                        && one.cluster().stores().size() >= 3)
            .findFirst()
            .orElseThrow();
    world = run.world();
    authorities = run.cluster().authorities();
    reshaper = new Reshaper(run);
    run.converge();
    world.pass(Duration.ofSeconds(2));
    sleeper = run.cluster().owners("ann").get(0);
    first =
        authorities.hosts().stream()
            .sorted(Comparator.comparing(host -> host.program().leads()))
            .toList();
    assertThat(readsServed()).isPositive();
  }

  private void replaceTwoBehindTheBackOf(AuthorityHost member) {
    for (int added = 0; added < 2; added++) {
      AuthorityHost fresh = authorities.addHost();
      isolate(sleeper, member);
      reshaper.add(fresh);
    }
    first.subList(1, 3).forEach(reshaper::remove);
  }

  /** Lets these hosts reach each other, and nobody else. */
  private void isolate(Host... side) {
    world.network().heal();
    for (Host other : run.cluster().hosts()) {
      if (!List.of(side).contains(other)) {
        Stream.of(side)
            .forEach(host -> world.network().separate(host.name(), other.name(), FOR_GOOD));
      }
    }
  }

  private void erase() {
    assertThat(tryToErase()).isTrue();
  }

  private boolean tryToErase() {
    List<Long> ids = new ArrayList<>();
    for (int i = 0; i < 100 && ids.isEmpty(); i++) {
      run.operator().erase(List.of("ann"), 1, ids::addAll);
      world.pass(Duration.ofMillis(300));
    }
    return !ids.isEmpty();
  }

  private void assertNothingIsServed() {
    assertThat(readsServed()).isZero();
    world.network().heal();
    run.converge();
    assertThat(readsServed()).isPositive();
  }

  private int readsServed() {
    AtomicInteger served = new AtomicInteger();
    for (int i = 0; i < 200; i++) {
      run.apps().read(sleeper, "ann", served::incrementAndGet);
      world.pass(Duration.ofMillis(50));
    }
    world.throwIfBroken();
    return served.get();
  }
}
