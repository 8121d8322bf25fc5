package dev.cenotaph.authority.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.CopiesFixture;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.MoveOrder;
import dev.cenotaph.authority.state.v1.MovePlan;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.SplitStep;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.protocol.shards.ShardMaps;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.ShardState;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** What the authority waits for, and what it tells of, while a copy moves from kv-2 to kv-3. */
class MoveLedgerTest extends CopiesFixture {

  private String order(MoveOrder.Builder order) {
    return apply(Change.newBuilder().setMove(order.setStore("kv"))).getConflict();
  }

  private String addNode(int node, String secret) {
    MoveOrder.Builder order = MoveOrder.newBuilder();
    order.getAddNodeBuilder().getAddressBuilder().setName("kv-" + node);
    order.getAddNodeBuilder().getTokenBuilder().setName("kv-" + node).setSha256(secret);
    return order(order);
  }

  private MovePlan.Builder plan(int from, int to) {
    MovePlan.Builder plan =
        MovePlan.newBuilder().setTableVersion(read(view -> view.table("kv").getVersion()));
    plan.addMovesBuilder().setFrom(from).setTo(to);
    return plan;
  }

  private void move(MovePlan.Builder plan) {
    assertThat(order(MoveOrder.newBuilder().setPlan(plan))).isEmpty();
  }

  private ShardState state() {
    return read(view -> view.shards().state("kv", 0));
  }

  private CopyProcess process(int node) {
    return CopyProcess.newBuilder()
        .setNode("kv-" + node)
        .setBootId(read(view -> view.bootId(new CopyId("kv-" + node, 0))))
        .build();
  }

  private void change(int by, ShardChange.Builder change) {
    var request = ShardChangeRequest.newBuilder().setFrom(receipt(by).getFrom());
    apply(
        Change.newBuilder()
            .setChangeShard(request.setChange(change.setVersion(state().getVersion()))));
  }

  private void claim(int node) {
    change(
        node,
        ShardChange.newBuilder().setClaim(ShardChange.Claim.newBuilder().setBy(process(node))));
  }

  private void lead(int... set) {
    claim(set[0]);
    ShardChange.Builder change = ShardChange.newBuilder();
    Arrays.stream(set).mapToObj(this::process).forEach(change.getInSyncBuilder()::addMembers);
    change(set[0], change);
  }

  private PlaceRuling ask(int node) {
    return apply(Change.newBuilder().setReportPlace(PlaceReport.newBuilder().setNode("kv-" + node)))
        .getRuling();
  }

  private void deleted(int node, int copy, long diskId) {
    PlaceReport.Builder report = PlaceReport.newBuilder().setNode("kv-" + node);
    report.getDeletedBuilder().setCopy(copy).setDiskId(diskId);
    apply(Change.newBuilder().setReportPlace(report));
  }

  private void begin(UnaryOperator<MovePlan.Builder> more) {
    register(1, 3);
    lead(0, 1, 2);
    addNode(3, "a");
    move(more.apply(plan(2, 3)));
    start(onDisk(3, 103));
  }

  @Test
  void aCopyIsNotDeletedWhileTheShardNeedsIt() {
    begin(plan -> plan);
    deleted(2, 2, 102);
    assertThat(ask(2).getKind()).isEqualTo(PlaceRuling.Kind.HOLD);
    lead(0, 1);
    assertThat(ask(2).getKind()).isEqualTo(PlaceRuling.Kind.HOLD);
    lead(0, 2, 3);
    assertThat(ask(2).getKind()).isEqualTo(PlaceRuling.Kind.HOLD);
    lead(0, 1, 3);
    assertThat(ask(2).getKind()).isEqualTo(PlaceRuling.Kind.DELETE);
    assertThat(ask(9).getKind()).isEqualTo(PlaceRuling.Kind.UNKNOWN);

    claim(2);
    assertThat(state().getPrimary()).isEqualTo("kv-0");
  }

  @Test
  void aDeletedCopyIsNoDiskToNameAndNoPartOfLaterErasures() {
    begin(plan -> plan.addDrain(2));
    lead(0, 1, 3);
    long during = erase();
    confirm(0, 1, 3);
    assertThat(waitsFor(during)).containsExactly("kv-2");

    deleted(2, ask(2).getCopy(), 102);
    assertThat(waitsFor(during)).isEmpty();
    assertThat(erasure(during).getFirstCompletedAtMs()).isEqualTo(now);
    assertThat(erasure(during).getNothingFound()).isFalse();
    long later = erase();
    confirm(0, 1, 3);

    assertThat(namedDisks(during)).isEmpty();
    assertThat(aftermath(during).getCopies(2).getDeletedAtMs()).isPositive();
    assertThat(aftermath(later).getCopiesList())
        .extracting(Aftermath::getNode)
        .containsExactly("kv-0", "kv-1", "kv-3");
    assertThat(erasure(later).getNothingFound()).isTrue();
    assertThat(read(view -> view.roster("kv").orElseThrow()).nodes()).containsExactly(0, 1, 3);
    assertThat(addNode(2, "b")).contains("not used again");
  }

  @Test
  void aDeletedCopyWhoseFilesComeBackIsNamedUntilTheyAreGone() {
    begin(plan -> plan);
    lead(0, 1, 3);
    deleted(2, ask(2).getCopy(), 102);

    apply(
        Change.newBuilder()
            .setReportPlace(PlaceReport.newBuilder().setNode("kv-2").setKeptOnDisk(102)));
    long id = erase();
    assertThat(namedDisks(id)).containsExactly(102L);
    assertThat(erasure(id).getWrittenOffDisks(0).getWipedAtMs()).isZero();

    deleted(2, ask(2).getCopy(), 102);
    assertThat(erasure(id).getWrittenOffDisks(0).getWipedAtMs()).isPositive();
  }

  @Test
  void theCountOfTheCopyThatLedStandsAndFollowersAloneMustAgree() {
    register(1, 3);
    lead(0, 1, 2);
    long steady = erase();
    swept(0, 2);
    swept(1, 50);
    swept(2, 2);
    long acrossTakeover = erase();
    lead(1, 0, 2);
    swept(0, 2);
    swept(1, 50);
    swept(2, 2);

    assertThat(progress(steady).getRowsRemoved()).isEqualTo(2);
    assertThat(progress(steady).getCountExact()).isTrue();
    assertThat(progress(acrossTakeover).getCountExact()).isFalse();
  }

  @Test
  void aCopyThatTookOverAfterAnErasureHasNotLedItWhateverTheClocksSay() {
    register(1, 3);
    lead(0, 1, 2);
    now += 3_600_000;
    long id = erase();
    behindMs = 3_600_000;
    lead(1, 0, 2);
    behindMs = 0;
    swept(0, 5);
    swept(1, 0);
    swept(2, 5);

    assertThat(progress(id).getRowsRemoved()).isEqualTo(5);
    assertThat(progress(id).getCountExact()).isFalse();
  }

  @Test
  void aBackupThatOutlivesItsCopysLogIsListedOnceAndOnlyWhileItExists() {
    register(1, 1);
    Observation.Builder listed = Observation.newBuilder();
    listed.getBackupsBuilder().addBackupsBuilder().setId("1").setTakenAtMs(1);
    observe(0, listed);
    start(onDisk(0, 500));
    observe(0, listed);
    long id = erase();
    assertThat(aftermath(id).getBackupsList()).hasSize(1);

    listed.getBackupsBuilder().clearBackups();
    observe(0, listed);
    assertThat(aftermath(id).getBackupsList()).isEmpty();
  }

  @Test
  void aNodeOnAnotherDiskCannotClearTheOldOnesName() {
    begin(plan -> plan);
    lead(0, 1, 3);
    deleted(2, ask(2).getCopy(), 999);

    assertThat(namedDisks(erase())).containsExactly(102L);
  }

  @Test
  void aLostNodesDiskIsNamedAndItsWipingIsNoted() {
    begin(plan -> plan.addLost(2));
    long id = erase();
    confirm(0, 1, 3);
    assertThat(waitsFor(id)).containsExactly("kv-2");
    lead(0, 1, 3);

    assertThat(waitsFor(id)).isEmpty();
    assertThat(erasure(id).getWrittenOffDisks(0).getWipedAtMs()).isZero();
    deleted(2, ask(2).getCopy(), 102);
    assertThat(erasure(id).getWrittenOffDisks(0).getWipedAtMs()).isEqualTo(now);
  }

  @Test
  void aLateReportOfAnEarlierCopySaysNothingOfOneThatCameBack() {
    begin(plan -> plan);
    lead(0, 1, 3);
    int first = ask(2).getCopy();
    deleted(2, first, 102);
    move(plan(3, 2));
    long id = erase();
    confirm(0, 1, 2, 3);
    assertThat(waitsFor(id)).as("the earlier copy's process").containsExactly("kv-2");

    assertThat(ask(2).getUnstarted()).isTrue();
    start(onDisk(2, 202));
    start(onDisk(2, 202));
    assertThat(ask(2).getUnstarted()).isFalse();
    order(MoveOrder.newBuilder().setAbandon(true));
    deleted(2, first, 102);
    assertThat(waitsFor(id)).containsExactly("kv-2");
  }

  @Test
  void anOnlyCopyInheritsTheRecordOfTheLog() {
    register(1, 1);
    observe(0, Observation.newBuilder().setLogReached(LogMark.newBuilder().setOffset(70)));
    addNode(1, "a");
    move(plan(0, 1));
    start(onDisk(1, 101));
    lead(1);

    assertThat(start(onDisk(1, 201)).getCustody().getLog().getOffset()).isEqualTo(70);
    assertThat(writeOff(1)).contains("last copy");
  }

  @Test
  void aShardTakesInOneCopyAtATimeAndAStalePlanIsRefused() {
    begin(plan -> plan);
    MovePlan.Builder stale = plan(1, 4);
    addNode(4, "b");
    assertThat(order(MoveOrder.newBuilder().setPlan(stale))).contains("changed");
    move(plan(1, 4));
    assertThat(ShardMaps.holds(state(), "kv-4")).isFalse();

    lead(0, 1, 3);
    assertThat(ShardMaps.arriving(state()).orElseThrow().getNode()).isEqualTo("kv-4");
  }

  @Test
  void theSourceOfAReplicasMoveServesAgainAfterARecovery() {
    register(1, 1);
    addNode(1, "a");
    MovePlan.Builder plan = plan(0, 1);
    plan.getMovesBuilder(0).setReplica(true);
    move(plan);
    apply(Change.newBuilder().setRecover(Recover.newBuilder().setRevision(1L << 40)));

    apply(
        Change.newBuilder()
            .setReportPlace(PlaceReport.newBuilder().setNode("kv-0").setCaughtUp(true)));
    assertThat(state().getPrimary()).isEqualTo("kv-0");
    assertThat(ask(0).getKind()).isEqualTo(PlaceRuling.Kind.HOLD);
  }

  @Test
  void noMoveBeginsDuringASplit() {
    register(1, 3);
    addNode(3, "a");
    apply(
        Change.newBuilder()
            .setSplit(
                SplitStep.newBuilder()
                    .setStore("kv")
                    .setFromShards(1)
                    .setBegin(SplitStep.Begin.getDefaultInstance())));

    assertThat(order(MoveOrder.newBuilder().setPlan(plan(2, 3)))).contains("being split");
  }
}
