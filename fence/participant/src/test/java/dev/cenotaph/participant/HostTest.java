package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.StoreFault;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostTest extends Scenario {
  private Duration sagasLag = Duration.ZERO;

  /** Its tasks wait, as if for a store, and take none of the host's time. */
  private record SlowLoop(Loop loop, Supplier<Duration> delay) implements Loop {
    @Override
    public void execute(Runnable task) {
      loop.schedule(delay.get(), task);
    }

    @Override
    public void schedule(Duration after, Runnable task) {
      loop.schedule(after.plus(delay.get()), task);
    }

    @Override
    public long nanos() {
      return loop.nanos();
    }

    @Override
    public long epochMillis() {
      return loop.epochMillis();
    }
  }

  /** A store that records the subjects that it is asked to sweep. */
  private final class Recorder implements Guest, RemoteEngine, RowScan {
    final List<String> swept = new ArrayList<>();
    final Identity identity;
    List<StoreFault> faults = List.of();
    boolean endless;
    int scans;
    Positions saved = Positions.NONE;
    long joinedAt;
    Duration callTime = Duration.ZERO;

    Recorder(String name) {
      identity = new Identity("test", new StoreSpec(name, StoreKind.EXTERNAL, 1, null), 0);
    }

    @Override
    public Identity identity() {
      return identity;
    }

    @Override
    public RemoteEngine engine() {
      return this;
    }

    @Override
    public Verifier verifier() {
      return targets -> new long[targets.size()];
    }

    @Override
    public RowScan scan() {
      return this;
    }

    @Override
    public Stretch scan(String cursor, int limit) {
      scans++;
      loop.spend(Duration.ofNanos(endless ? 100_000 : 0));
      return endless ? new Stretch(List.of(), "more", "more", 0) : Stretch.last(List.of());
    }

    @Override
    public void checkHeld() {}

    @Override
    public List<StoreFault> faults() {
      return faults;
    }

    @Override
    public Directives directives() {
      return Directives.getDefaultInstance();
    }

    @Override
    public long joinedAt() {
      return joinedAt;
    }

    @Override
    public Loop engineLoop() {
      return new SlowLoop(loop, () -> callTime);
    }

    @Override
    public Loop newLoop(String name) {
      return loop;
    }

    @Override
    public void shutOutEarlierWriters() {}

    @Override
    public long[] sweep(List<Target> targets, int limit) {
      targets.forEach(target -> swept.add(target.subject()));
      return new long[targets.size()];
    }

    @Override
    public void commit(Positions progress) {
      saved = progress;
    }

    @Override
    public Positions progress() {
      return saved;
    }

    @Override
    public long remove(List<RowScan.Row> rows) {
      return 0;
    }
  }

  @Override
  void restartUnopened() {
    authority.manyNodes = true;
    loop = new ManualLoop();
    Environment env =
        new Environment(
            name -> name.equals("sagas") ? new SlowLoop(loop, () -> sagasLag) : loop,
            loop,
            new FolderDisk(folder.resolve("fences")),
            new FolderDisk(folder.resolve("spool")),
            authority,
            new Random(1),
            new SimpleMeterRegistry());
    NoRows none = new NoRows();
    node = Participant.start(new Identity("test", store, 0), settings, env, none, none);
  }

  @Test
  void everyGuestConfirmsUnderItsOwnNameOnOneBarrier() {
    List<Recorder> guests = IntStream.range(0, 50).mapToObj(i -> new Recorder("s" + i)).toList();
    guests.forEach(node.host()::sweep);
    pass(10);
    int barriers = authority.barriersToMembers;
    int batches = authority.receiptBatches;
    long erasure = authority.fence("gone");
    authority.announceFences(0);
    pass(10);

    assertThat(guests).allMatch(guest -> guest.swept.equals(List.of("gone")));
    assertThat(confirmersOf(erasure))
        .containsExactlyInAnyOrderElementsOf(
            guests.stream().map(guest -> guest.identity.node()).toList());
    assertThat(authority.barriersToMembers - barriers).isLessThan(10);
    assertThat(authority.receiptBatches - batches).isEqualTo(1);
  }

  @Test
  void storesThatAnswerAtOnceDrainABacklogQuicklyAndNewErasuresPassIt() {
    IntStream.range(0, 20_000).forEach(i -> authority.fence("old" + i));
    authority.announceFences(0);
    pass(1000);
    List<Recorder> guests = IntStream.range(0, 10).mapToObj(i -> new Recorder("s" + i)).toList();
    guests.forEach(node.host()::sweep);

    pass(500);
    assertThat(guests)
        .allSatisfy(guest -> assertThat(guest.swept).hasSizeGreaterThanOrEqualTo(4000));

    long urgent = authority.fence("urgent");
    authority.announceFences(0);
    pass(10);
    assertThat(confirmersOf(urgent)).hasSize(guests.size());

    IntStream.range(0, 1000).forEach(i -> authority.fence("burst" + i));
    authority.announceFences(0);
    pass(300);
    assertThat(confirmersOf(urgent + 500)).hasSize(guests.size());

    pass(2000);
    assertThat(guests).allMatch(guest -> guest.swept.size() == 21_001);
  }

  @Test
  void newErasuresPassABurstWhichGoesOldestFirstAndPassesAJoin() {
    IntStream.range(0, 20_000).forEach(i -> authority.fence("old" + i));
    authority.announceFences(0);
    pass(1000);
    List<Recorder> guests = IntStream.range(0, 10).mapToObj(i -> new Recorder("s" + i)).toList();
    for (Recorder guest : guests) {
      guest.joinedAt = 20_000;
      guest.callTime = Duration.ofMillis(50);
      node.host().sweep(guest);
    }
    pass(500);
    assertThat(guests).allSatisfy(guest -> assertThat(guest.swept.size()).isBetween(1000, 7000));

    long urgent = authority.fence("urgent");
    authority.announceFences(0);
    pass(500);
    assertThat(confirmersOf(urgent)).hasSize(guests.size());

    IntStream.range(0, 6000).forEach(i -> authority.fence("burst" + i));
    authority.announceFences(0);
    pass(10_000);
    assertThat(guests)
        .allSatisfy(
            guest ->
                assertThat(guest.swept)
                    .hasSize(26_001)
                    .containsSubsequence("burst5999", "burst3000")
                    .containsSubsequence("burst0", "burst3000", "burst5000", "old0"));
  }

  @Test
  void aStoreThatSaysNothingHoldsTheOthersReceiptsBackOnlyForAMoment() {
    Recorder quick = new Recorder("quick");
    node.host().sweep(quick);
    node.host().report(new Recorder("down"));
    pass(1000);

    long erasure = authority.fence("gone");
    authority.announceFences(0);
    pass(30);

    assertThat(confirmersOf(erasure)).containsExactly("quick-0");
  }

  @Test
  void writesAreJudgedWhileTheSagasAreBehind() {
    Recorder guest = new Recorder("crm");
    node.host().sweep(guest);
    pass(1000);
    sagasLag = Duration.ofSeconds(1);
    Batch batch = new Batch(new Row("gone", 1), new Row("live", 1));

    long erasure = authority.fence("gone");
    node.host().gateFor(guest.identity, write -> false).accept(batch);
    pass(100);

    assertThat(batch.admitted).containsExactly(new Row("live", 1));
    assertThat(guest.swept).isEmpty();
    pass(30_000);
    assertThat(confirmersOf(erasure)).containsExactly("crm-0");
  }

  @Test
  void patrolsShareOneBudgetEvenly() {
    List<Recorder> guests = IntStream.range(0, 50).mapToObj(i -> new Recorder("s" + i)).toList();
    guests.forEach(guest -> guest.endless = true);
    guests.forEach(node.host()::sweep);

    pass(10_000);

    assertThat(guests).allSatisfy(guest -> assertThat(guest.scans).isBetween(9, 11));
  }

  @Test
  void aPassThatErasuresWaitForIsNotHeldToTheBudget() {
    authority.fence("gone");
    authority.recover();
    pass(1000);
    Recorder guest = new Recorder("crm");
    guest.endless = true;
    node.host().sweep(guest);

    pass(2000);

    assertThat(guest.scans).isGreaterThan(1000);
  }

  @Test
  void aGuestSweepsOnlyWhatAMajorityHasApplied() {
    Recorder guest = new Recorder("crm");
    node.host().sweep(guest);
    long erasure = authority.fence("gone");
    authority.applied[1] = 0;
    authority.applied[2] = 0;
    pass(5000);
    assertThat(node.host().fences().position()).isEqualTo(erasure);
    assertThat(guest.swept).isEmpty();

    authority.applied[2] = erasure;
    authority.announceFences(2);
    pass(10);
    assertThat(guest.swept).containsExactly("gone");
  }

  @Test
  void aBlindIncarnationReportsItsFaultAndConfirmsNothing() {
    Recorder guest = new Recorder("crm");
    StoreFault fault = StoreFault.newBuilder().setKind(StoreFault.Kind.COPY).setName("x").build();
    guest.faults = List.of(fault);
    node.host().report(guest);
    pass(1000);
    assertThat(authority.receipts)
        .flatMap(Receipt::getObservationsList)
        .anyMatch(seen -> seen.getFaults().getFaultsList().contains(fault));

    guest.faults = List.of();
    authority.fence("gone");
    pass(10_000);
    assertThat(guest.swept).isEmpty();
    assertThat(authority.confirmed.isEmpty()).isTrue();
  }

  @Test
  void aRecoveryOfTheAuthorityEndsEveryGuest() {
    GuestSaga saga = node.host().sweep(new Recorder("crm"));
    pass(1000);
    assertThat(saga.ended()).isFalse();

    authority.recover();
    pass(1000);
    assertThat(saga.ended()).isTrue();
    assertThat(node.condition()).isEqualTo(Condition.SERVING);
  }

  @Test
  void aGuestsRefusalsAreAuditedUnderItsName() {
    authority.fence("gone");
    authority.fence("back");
    authority.fence("back");
    Batch batch = new Batch(new Row("gone", 1), new Row("back", 3), new Row("live", 1));
    node.host()
        .gateFor(new Recorder("crm").identity, write -> write.generation() > 1)
        .accept(batch);
    pass(100);

    assertThat(batch.admitted).containsExactly(new Row("live", 1));
    assertThat(batch.refused)
        .map(refused -> refused.getRefusal().getReason())
        .containsExactlyInAnyOrder(Reason.ERASED, Reason.UNVERIFIED);
    assertThat(authority.auditedBatches)
        .hasSize(2)
        .allMatch(events -> events.getStore().equals("crm") && events.getNode().equals("crm-0"));
  }

  private List<String> confirmersOf(long position) {
    return authority.receipts.stream()
        .filter(receipt -> Positions.from(receipt.getVerified()).contains(position))
        .map(receipt -> receipt.getFrom().getNode())
        .toList();
  }
}
