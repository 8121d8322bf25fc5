package dev.cenotaph.authority.progress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.fences.PartialCensus;
import dev.cenotaph.authority.fences.PartialCensus.Tally;
import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Find;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.Finds;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Inspected;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.Retained;
import dev.cenotaph.protocol.v1.StartRequest;
import dev.cenotaph.protocol.v1.StoreProgress;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.protocol.v1.SweepReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an erasure claims when stores come and go, and when counts may be lost. */
class StandingTest {
  private static final Finding KEEPS =
      Finding.newBuilder().addRetained(Retained.newBuilder().setRows(2).setUntilMs(9000)).build();

  private FenceMachine machine;

  /** The last command's index, which is its time too. */
  private long now;

  private int reads;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    machine = new FenceMachine(folder, "test");
    machine.reset();
    register("kv", 1);
  }

  @AfterEach
  void close() {
    machine.close();
  }

  @Test
  void aLateStoreIsPendingUntilItCountsAndAgainInALapseAndTheFirstDateStays() {
    erase(0, 1);
    assertThat(first().getFirstCompletedAtMs()).isZero();
    apply(receipt("kv-0", 1));
    long completedAt = now;

    register("crm", 1);
    assertThat(first().getPendingStoresList()).containsExactly("crm");
    assertThat(first().getFirstCompletedAtMs()).isEqualTo(completedAt);
    apply(receipt("crm-0", 1));
    assertThat(first().getPendingStoresList()).isEmpty();
    apply(find("crm-0"));
    assertThat(first().getPendingStoresList()).containsExactly("crm");
    apply(receipt("crm-0", 1));
    assertThat(first().getFirstCompletedAtMs()).isEqualTo(completedAt);
  }

  @Test
  void anErasureThatLapsedBeforeItsLastConfirmationWasNotYetComplete() {
    register("crm", 1);
    erase(0, 1);
    apply(receipt("kv-0", 1));
    apply(find("kv-0"));
    apply(receipt("crm-0", 1));
    assertThat(first().getFirstCompletedAtMs()).isZero();

    register("mail", 1);
    apply(receipt("kv-0", 1));
    assertThat(first().getFirstCompletedAtMs()).isZero();
    apply(receipt("mail-0", 1));
    assertThat(first().getFirstCompletedAtMs()).isEqualTo(now);
  }

  @Test
  void aReopeningWaitsForALateStoreUnlessTheFirstReleaseLoggedIt() {
    erase(0, 1);
    apply(receipt("kv-0", 1));
    register("crm", 1);
    Change.Builder reopen = Change.newBuilder().setBy("olga").setReopen(change(0, 2));

    apply(reopen.clone().setAwaitsLateStores(true));
    assertThat(first().getReopenedAtMs()).isZero();
    apply(reopen);
    assertThat(first().getReopenedAtMs()).isEqualTo(now);
    assertThat(first().getReopenedBy()).isEqualTo("olga");
  }

  @Test
  void aRetiredStoreIsNamedWhetherItLeftBeforeTheErasureOrCameAfterIt() {
    register("before", 1);
    apply(Change.newBuilder().setRetire("before"));
    erase(0, 1);
    apply(receipt("kv-0", 1));
    register("after", 1);
    apply(Change.newBuilder().setRetire("after"));

    assertThat(first().getPendingStoresList()).isEmpty();
    assertThat(first().getUnconfirmedStoresList()).containsExactly("before", "after");
  }

  @Test
  void nothingFoundIsClaimedOnlyOfWholeCountsThatAreAllZero() {
    register("crm", 1);
    erase(0, 5);
    apply(receipt("kv-0", 5).setCountedFrom(1).addReports(swept(3, 1)));
    assertThat(erasure(2).getNothingFound()).as("while partial").isFalse();
    apply(receipt("crm-0", 4).setCountedFrom(2));
    apply(receipt("crm-0", 5));

    assertThat(IntStream.rangeClosed(1, 5).filter(id -> erasure(id).getNothingFound()))
        .containsExactly(2, 4);
  }

  @Test
  void aCountIsNotExactOnceMoreRowsHaveComeBackThanItHas() {
    erase(0, 2);
    apply(receipt("kv-0", 2).setCountedFrom(1).addReports(swept(2, 1)));
    SweepReport.Builder returned = SweepReport.newBuilder().setRowsReturned(1);
    apply(
        receipt("kv-0", 2).addReports(returned.setPosition(1)).addReports(returned.setPosition(2)));

    assertThat(first().getNothingFound()).isFalse();
    assertThat(first().getStoresOrThrow("kv").getCountExact()).isFalse();
    assertThat(erasure(2).getStoresOrThrow("kv").getCountExact()).isTrue();
    assertThat(erasure(2).getStoresOrThrow("kv").getRowsRemoved()).isOne();
  }

  @Test
  void aLapseWithdrawsTheClaimThatNothingWasFound() {
    erase(0, 1);
    apply(receipt("kv-0", 1).setCountedFrom(1));
    assertThat(first().getNothingFound()).isTrue();
    apply(find("kv-0"));
    apply(receipt("kv-0", 1).setCountedFrom(1));
    assertThat(first().getNothingFound()).isFalse();
  }

  @Test
  void keptRowsAndOtherSpellingsAreNeverNothingEvenOnceTheyHaveGone() {
    erase(0, 3);
    apply(inspected("kv-0", 3, KEEPS, Finding.newBuilder().addStoredAs("S1").build()));
    apply(inspected("kv-0", 3));

    assertThat(IntStream.rangeClosed(1, 3).filter(id -> erasure(id).getNothingFound()))
        .containsExactly(3);
  }

  @Test
  void aStoreThatIsRetiredWithKeptRowsIsUnconfirmedAndItsRowsStayListedWithNoDate() {
    register("books", 1);
    erase(0, 3);
    apply(inspected("books-0", 3, KEEPS, KEEPS));
    apply(inspected("kv-0", 3, Finding.getDefaultInstance(), KEEPS));
    apply(Change.newBuilder().setRetire("books"));

    assertThat(first().getPendingStoresList()).isEmpty();
    assertThat(first().getRetainedList()).map(kept -> kept.getKept().getUntilMs()).containsOnly(0L);
    assertThat(first().getUnconfirmedStoresList()).containsExactly("books");
    assertThat(first().getStoresOrThrow("books").getRowsKept()).isEqualTo(2);
    assertThat(first().getFirstCompletedAtMs()).isZero();
    assertThat(first().getNothingFound()).isFalse();
    assertThat(read(view -> view.aftermath(1).get(1).getAccount().getConfirmed())).contains(false);
    assertThat(erasure(2).getRetainedList())
        .map(kept -> kept.getStore())
        .containsExactly("kv", "books");
    assertThat(erasure(3).getUnconfirmedStoresList()).isEmpty();
    assertThat(read(view -> view.catalog().retainedCount())).contains(2L);
  }

  @Test
  void afterARecoveryKeptRowsStayOnRecordAndAnyThatWereDueMayHaveGone() {
    erase(0, 1);
    apply(inspected("kv-0", 1, KEEPS));
    apply(Change.newBuilder().setRecover(Recover.newBuilder().setRevision(1000)));

    assertThat(first().getPendingStoresList()).containsExactly("kv");
    assertThat(first().getRetainedCount()).isOne();
    assertThat(read(view -> view.stores().get(0).nodes().get(0).custody()))
        .map(NodeCustody::getRetentionEndedThroughMs)
        .contains(now);

    apply(
        Change.newBuilder()
            .setStart(StartRequest.newBuilder().setNode("kv-0").setBootId(8).setReplaces(1)));
    Receipt.Builder again = inspected("kv-0", 1, KEEPS);
    again.getFromBuilder().setNumber(2).setEra(1001);
    apply(again);
    assertThat(first().getPendingStoresList()).isEmpty();
    assertThat(first().getFirstCompletedAtMs()).isZero();
    assertThat(read(view -> view.catalog().retainedCount())).contains(1L);
  }

  @Test
  void aRepeatedSweepCountsNoRowTwiceAndACrashLosesNone() {
    erase(0, 1);
    apply(receipt("kv-0", 0).setCountedFrom(1).addReports(swept(1, 100).setRowsLeft(500)));
    assertThat(kv().getRowsRemoved()).isEqualTo(100);

    // A crash has brought back 60 rows, and the next incarnation has swept 200.
    apply(receipt("kv-0", 0).setCountedFrom(2).addReports(swept(1, 200).setRowsLeft(360)));
    assertThat(kv().getRowsRemoved()).isEqualTo(240);
    apply(receipt("kv-0", 1).setCountedFrom(2));
    assertThat(kv().getRowsRemoved()).isEqualTo(600);

    // A restore has brought them all back.
    apply(receipt("kv-0", 1).setCountedFrom(2).addReports(swept(1, 600)));
    assertThat(kv().getRowsRemoved()).isEqualTo(600);
    assertThat(kv().getCountExact()).isTrue();
  }

  @Test
  void theCensusReadsAgainOnlyTheStretchesThatHaveChanged() {
    int erasures = 50_000;
    erase(0, erasures);
    long erasedAt = now;
    apply(receipt("kv-0", erasures));
    apply(Change.newBuilder().setReopen(change(7, 2)));
    PartialCensus census = new PartialCensus();
    register("crm", 2);

    assertThat(count(census, now)).isEqualTo(new Tally(erasures, 0, 0, erasedAt, 0));
    assertThat(count(census, now + 1).partial()).isEqualTo(erasures);
    assertThat(reads).isEqualTo(1);

    apply(receipt("crm-0", 100));
    long ofShardZero =
        IntStream.range(0, 100).filter(i -> new ShardMap(2).shardOf("s" + i) == 0).count();
    long left = erasures - ofShardZero;
    assertThat(count(census, now).partial()).isEqualTo(left);
    assertThat(reads).isEqualTo(2);

    assertThat(count(census, now + Duration.ofDays(24).toMillis()))
        .isEqualTo(new Tally(left, left, 0, erasedAt, 0));
    assertThat(count(census, now + Duration.ofDays(31).toMillis()).overdue()).isEqualTo(left);
    apply(receipt("crm-0", erasures + 1));
    apply(receipt("crm-1", erasures + 1));
    assertThat(count(census, now)).isEqualTo(Tally.NONE);
  }

  private Tally count(PartialCensus census, long nowMs) {
    reads = 0;
    return census.count(this::read, nowMs);
  }

  @Test
  void purgesThatTheFirstReleaseLoggedReplayToTheDirectivesThatItSaved() {
    erase(0, 1);
    apply(Change.newBuilder().setPurge("kv"));
    apply(Change.newBuilder().setPurge("kv"));
    assertThat(read(view -> view.directives("kv-0")))
        .contains(Directives.newBuilder().setVersion(1).setPurgeThrough(1).build());

    apply(Change.newBuilder().setPurge("kv").setCountsPurge(true));
    assertThat(read(view -> view.directives("kv-0").getPurgeRequests())).contains(1L);
  }

  private <T> Optional<T> read(Function<View, T> reader) {
    reads++;
    return machine.read(reader);
  }

  private StoreProgress kv() {
    return first().getStoresOrThrow("kv");
  }

  private Erasure first() {
    return erasure(1);
  }

  private Erasure erasure(long id) {
    return machine.read(view -> view.erasure(id).orElseThrow()).orElseThrow();
  }

  private void register(String store, int shards) {
    apply(Change.newBuilder().setRegister(Register.newBuilder().setStore(store).setShards(shards)));
    for (int shard = 0; shard < shards; shard++) {
      apply(
          Change.newBuilder()
              .setStart(StartRequest.newBuilder().setNode(store + "-" + shard).setBootId(7)));
    }
  }

  private void erase(int from, int to) {
    EraseRequest.Builder request = EraseRequest.newBuilder();
    IntStream.range(from, to).forEach(i -> request.addSubjects(change(i, 1)));
    apply(Change.newBuilder().setErase(request));
  }

  private static SubjectChange.Builder change(int subject, long generation) {
    return SubjectChange.newBuilder().setSubject("s" + subject).setExpectedGeneration(generation);
  }

  private static SweepReport.Builder swept(long position, long rows) {
    return SweepReport.newBuilder().setPosition(position).setRowsSwept(rows);
  }

  private Receipt.Builder find(String node) {
    return receipt(node, 0)
        .addObservations(
            Observation.newBuilder()
                .setAtMs(now + 1)
                .setFound(Finds.newBuilder().addFinds(Find.newBuilder().setPosition(1))));
  }

  /** The findings are those of the first erasures, in order. */
  private Receipt.Builder inspected(String node, long through, Finding... findings) {
    Receipt.Builder receipt = receipt(node, through).setCountedFrom(1);
    Inspected.Builder found = Inspected.newBuilder().setVerified(receipt.getVerified());
    for (int i = 0; i < findings.length; i++) {
      found.addRemaindersBuilder().setPosition(i + 1).setFinding(findings[i]);
    }
    return receipt.addObservations(Observation.newBuilder().setAtMs(now + 1).setInspected(found));
  }

  private Receipt.Builder receipt(String node, long through) {
    return Receipt.newBuilder()
        .setFrom(Incarnation.newBuilder().setNode(node).setNumber(1))
        .setSequence(now)
        .setVerified(Positions.range(1, through).toMessage());
  }

  private void apply(Receipt.Builder receipt) {
    apply(Change.newBuilder().setReceipt(receipt));
  }

  private void apply(Change.Builder change) {
    Command.Builder command = Command.newBuilder().setFormat(FenceState.FORMAT).setAtMs(++now);
    machine.apply(now, command.addChanges(change).build().toByteString());
  }
}
