package dev.cenotaph.authority.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.SplitStep;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.shards.ShardMaps;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.ShardTable;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StoreProgress;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.protocol.v1.SubjectChange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who answers for an erasure at each step of splitting a store with one shard and three copies. */
class SplitStateTest extends CopiesFixture {
  private static final List<Integer> NODES = List.of(0, 1, 2);

  private int subjects;

  @BeforeEach
  void register() {
    register(1, 3);
  }

  @Test
  void anErasureWaitsForBothHalvesFromRegistrationUntilTheyPart() {
    long done = eraseFor(1, 2);
    confirmAll(0);
    long open = eraseFor(0, 2);
    begin(1);
    startAll(1, 1);
    confirmAll(0);
    assertThat(waitsFor(done)).isEmpty();
    assertThat(waitsFor(open)).as("the child is being seeded with its rows").isNotEmpty();

    cut(1, 0);
    long childs = eraseFor(1, 2);
    confirmAll(1);
    assertThat(waitsFor(open)).isEmpty();
    assertThat(waitsFor(childs)).as("the parent still has its rows").isNotEmpty();

    cleanAll(1, 0);
    cleanAll(1, 1);
    long later = eraseFor(1, 2);
    confirmAll(1);
    assertThat(waitsFor(later)).isEmpty();
    assertThat(waitsFor(childs)).as("a parting confirms nothing").isNotEmpty();
    confirmAll(0);
    assertThat(waitsFor(childs)).isEmpty();
  }

  @Test
  void anEarlierErasureKeepsItsProofThroughTwoSplits() {
    long id = eraseFor(3, 4);
    NODES.forEach(node -> swept(node, 7));
    StoreProgress before = progress(id);

    splitWholly(1);
    splitWholly(2);

    assertThat(progress(id)).isEqualTo(before);
    assertThat(before.getRowsRemoved()).isEqualTo(7);
    assertThat(aftermath(id).getCopiesList().stream().map(Aftermath::getShard))
        .containsOnly(0, 1, 3);
  }

  @Test
  void aCopyThatSkipsTheOtherHalfIsNotHeardUntilAllAreClean() {
    begin(1);
    assertThat(startCopy(0, 1, 2).getStanding()).isEqualTo(Standing.MISCONFIGURED);
    startAll(1, 1);
    assertThat(step(1).setClean(copy(0, 1))).matches(this::isRefused);
    assertThat(step(1).setCut(copy(1, 0))).matches(this::isRefused);
    assertThat(step(2).setBegin(true)).matches(this::isRefused);
    cut(1, 0);
    cleanAll(1, 0);
    accept(step(1).setClean(copy(0, 1)));
    assertThat(standingBy(2)).isEqualTo(Standing.MISCONFIGURED);

    cleanAll(1, 1);

    assertThat(List.of(standingBy(1), standingBy(2))).containsOnly(Standing.CURRENT);
  }

  @Test
  void aDiskThatWasLostBeforeTheSplitIsNamedForTheChildsSubjects() {
    start(onDisk(2, 500));
    splitWholly(1);
    start(onDisk(1, 501));

    assertThat(namedDisks(eraseFor(1, 2))).containsExactly(102L);
    assertThat(namedDisks(eraseFor(0, 2))).containsExactlyInAnyOrder(101L, 102L);
  }

  @Test
  void theTableSaysWhoServesAndWhoHoldsUnderARisingVersion() {
    List<ShardTable> tables = new ArrayList<>(List.of(table()));
    begin(1);
    begin(1);
    startAll(1, 1);
    tables.add(table());
    cut(1, 0);
    tables.add(table());
    cleanAll(1, 0);
    cleanAll(1, 1);
    tables.add(table());

    assertThat(Lists.transform(tables, ShardTable::getVersion)).isSorted().doesNotHaveDuplicates();
    String subject = subjectFor(1, 2);
    List<ShardMap> maps =
        Lists.transform(
            tables, table -> ShardMaps.owners(StoreShards.newBuilder().setTable(table).build()));
    assertThat(maps).extracting(map -> map.shardOf(subject)).containsExactly(0, 0, 1, 1);
    assertThat(maps)
        .extracting(map -> map.holds(0, subject))
        .containsExactly(true, true, true, false);
  }

  private void splitWholly(int from) {
    begin(from);
    for (int parent = 0; parent < from; parent++) {
      startAll(parent + from, from);
      cut(from, parent);
      cleanAll(from, parent);
      cleanAll(from, parent + from);
    }
  }

  private void begin(int from) {
    accept(step(from).setBegin(true));
  }

  /** Makes node 0 the shard's primary first. */
  private void cut(int from, int parent) {
    CopyId id = new CopyId("kv-0", parent);
    CopyProcess process =
        CopyProcess.newBuilder()
            .setNode(id.node())
            .setBootId(read(view -> view.bootId(id)))
            .build();
    for (ShardChange.Builder change :
        List.of(
            ShardChange.newBuilder().setClaim(ShardChange.Claim.newBuilder().setBy(process)),
            ShardChange.newBuilder()
                .setInSync(ShardChange.InSyncSet.newBuilder().addMembers(process)))) {
      change.setVersion(read(view -> view.shards().state(id).getVersion()));
      apply(
          Change.newBuilder()
              .setChangeShard(
                  ShardChangeRequest.newBuilder().setFrom(copy(0, parent)).setChange(change)));
    }
    accept(step(from).setCut(copy(0, parent)));
  }

  private void cleanAll(int from, int shard) {
    NODES.forEach(node -> accept(step(from).setClean(copy(node, shard))));
  }

  private void startAll(int shard, int heldModulus) {
    NODES.forEach(
        node ->
            assertThat(startCopy(node, shard, heldModulus).getStanding())
                .isEqualTo(Standing.CURRENT));
  }

  private StartReply startCopy(int node, int shard, int heldModulus) {
    return apply(
            Change.newBuilder()
                .setStart(
                    onDisk(node, 1000 + now).setShard(shard).setReplaces(0).setShards(heldModulus)))
        .getStarted();
  }

  private void confirmAll(int shard) {
    NODES.forEach(
        node ->
            apply(
                Change.newBuilder()
                    .setReceipt(
                        receipt(node).setFrom(copy(node, shard)).setVerified(all().toMessage()))));
  }

  private Standing standingBy(int heldModulus) {
    return apply(
            Change.newBuilder().setReceipt(receipt(0).setFrom(copy(0, 0).setShards(heldModulus))))
        .getConfirmed()
        .getStanding();
  }

  private Incarnation.Builder copy(int node, int shard) {
    Incarnation.Builder from = receipt(node).getFrom().toBuilder().setShard(shard);
    return shard == 0 ? from : from.setNumber(1);
  }

  private long eraseFor(int shard, int shards) {
    SubjectChange.Builder change =
        SubjectChange.newBuilder().setSubject(subjectFor(shard, shards)).setExpectedGeneration(1);
    apply(Change.newBuilder().setErase(EraseRequest.newBuilder().addSubjects(change)));
    return read(View::position);
  }

  private String subjectFor(int shard, int shards) {
    return Stream.generate(() -> "split-" + subjects++)
        .filter(subject -> new ShardMap(shards).shardOf(subject) == shard)
        .findFirst()
        .orElseThrow();
  }

  private ShardTable table() {
    return read(view -> view.table("kv"));
  }

  private void accept(SplitStep.Builder step) {
    assertThat(apply(Change.newBuilder().setSplit(step)).getConflict()).isEmpty();
  }

  private boolean isRefused(SplitStep.Builder step) {
    return apply(Change.newBuilder().setSplit(step)).hasConflict();
  }

  private static SplitStep.Builder step(int from) {
    return SplitStep.newBuilder().setStore("kv").setFromShards(from);
  }
}
