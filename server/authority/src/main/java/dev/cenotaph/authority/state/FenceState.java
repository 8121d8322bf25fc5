package dev.cenotaph.authority.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.access.CallLedger;
import dev.cenotaph.authority.fences.ErasureOrders;
import dev.cenotaph.authority.hosting.GuardLedger;
import dev.cenotaph.authority.hosting.HostedList;
import dev.cenotaph.authority.placement.CopyLedger;
import dev.cenotaph.authority.placement.ShardLedger;
import dev.cenotaph.authority.progress.CustodyLedger;
import dev.cenotaph.authority.progress.InspectionLedger;
import dev.cenotaph.authority.progress.NodeLedger;
import dev.cenotaph.authority.progress.NodeState;
import dev.cenotaph.authority.progress.ProgressTable;
import dev.cenotaph.authority.progress.RecoveryEpoch;
import dev.cenotaph.authority.state.ControlLedger.Host;
import dev.cenotaph.authority.state.Ledgers.Revision;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.Salvage;
import dev.cenotaph.authority.state.v1.Summary;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.authority.stores.DirectiveLedger;
import dev.cenotaph.authority.stores.RegistryLedger;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.levels.LevelledFields;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Fence;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies the fence group's commands, one at a time, in the same way on every node. A command's
 * syntax is checked before it is proposed, because one that failed here would fail everywhere.
 */
public final class FenceState {
  /**
   * The newest format of commands and of snapshots. Both are written at the cluster's feature
   * level. Mark any new field with its {@code since_level}, because an older release would skip
   * that field and reach another state.
   */
  public static final int FORMAT = Levels.NEWEST;

  private static final int OLDEST_FORMAT = 1;

  private final FenceLog log;
  private final ProgressTable records;
  private final NodeLedger nodes;
  private final CopyCalls copies;
  private final ShardLedger shards;
  private final InspectionLedger inspections;
  private final DirectiveLedger orders;
  private final CustodyLedger custody;
  private final ControlLedger controls;
  private final CallLedger calls;
  private final HostedList hosted;
  private final GuardLedger guards;
  private final RegistryLedger stores;
  private final ErasureOrders erasures;
  private final Findings findings;
  private final Revision revision;
  private RecoveryEpoch epoch;
  private volatile View view;

  /** The empty state, on an empty log and table. */
  public FenceState(FenceLog log, Table table) {
    this(log, table, Summary.newBuilder().setFormat(FORMAT).setHead(log.headAt(0)).build());
  }

  /** A saved state, on the log and table as they were when its {@link #summary} was taken. */
  public FenceState(FenceLog log, Table table, Summary summary) {
    checkFormat("snapshot", summary.getFormat());
    checkState(
        log.head().equals(summary.getHead()),
        "The fence log is damaged or another cluster's: it has %s valid entries of %s",
        log.position(),
        summary.getHead().getPosition());
    this.log = log;
    records = new ProgressTable(table);
    orders = new DirectiveLedger(summary.getDirectivesMap());
    hosted = new HostedList(orders);
    guards = new GuardLedger(log, orders, summary.getGuardedMap());
    custody =
        new CustodyLedger(
            records.custody(), orders, summary.getLapses(), () -> view().controls().appliedLevel());
    revision = new Revision(log, summary.getRevision());
    epoch = new RecoveryEpoch(summary.getRecovered());
    var host =
        new Host(
            log,
            orders,
            this::append,
            revision::next,
            (order, intent) -> stores().writeOff(order, intent),
            (order, intent) -> stores().orderHosted(order, intent),
            this::view);
    controls = new ControlLedger(summary.getControls(), table, host);
    calls = new CallLedger(log, controls, revision::next);
    inspections = new InspectionLedger(records, log, orders, controls, custody);
    nodes = new NodeLedger(summary, log, records, custody, inspections, controls.alerts());
    shards = new ShardLedger(summary.getShardsMap());
    var copyLedger = new CopyLedger(nodes, custody, controls, orders, revision::stamp);
    var all =
        new Ledgers(
            log,
            records,
            nodes,
            copyLedger,
            shards,
            inspections,
            orders,
            controls,
            guards,
            revision);
    stores = new RegistryLedger(all, summary.getStoresList(), () -> epoch);
    findings = new Findings(all, stores);
    copies = new CopyCalls(all, stores, () -> epoch);
    erasures = new ErasureOrders(all, stores, this::append, summary.getRechecks());
    stores.placeShards();
    view = newView();
  }

  /** The state after the last whole command. Any thread may call. */
  public View view() {
    return view;
  }

  public Summary summary() {
    return Summary.newBuilder()
        .setFormat(Math.max(Levels.FIRST, controls.levels().saved().getLevel()))
        .setRevision(revision.now())
        .setHead(log.head())
        .putAllLongestLeasesMs(nodes.longestLeasesMs())
        .putAllDirectives(orders.byStore())
        .putAllGuarded(guards.guarded())
        .setLapses(custody.lapses())
        .setRechecks(erasures.rechecks())
        .setControls(controls.view().toMessage())
        .setRecovered(epoch.began())
        .addAllStores(stores.registry().withHubs())
        .putAllShards(shards.book().stores())
        .addAllNodes(nodes.states().stream().map(NodeState::toMessage).toList())
        .build();
  }

  /** Takes an encoded {@link Command}, and gives an encoded {@link Answer}. */
  public ByteString apply(ByteString encoded) {
    Command command = Io.call(() -> Command.parseFrom(encoded));
    int format = command.getFormat();
    checkFormat("command", format);
    int earlierLevel = controls.levels().saved().getLevel();
    controls.levels().commandOf(format);
    earlierLevel = followLevel(earlierLevel);
    List<Outcome.Builder> outcomes = new ArrayList<>();
    for (Change change : changesOf(command)) {
      long atMs = change.getAgreedAtMs() == 0 ? command.getAtMs() : change.getAgreedAtMs();
      Intent intent = Intent.newBuilder().setBy(change.getBy()).setAtMs(atMs).build();
      // A proposer may not have heard of a raise yet, and its command gets the new rules too.
      int level = format < Levels.FIRST ? format : controls.levels().saved().getLevel();
      outcomes.add(calls.admit(change, epoch.number(), () -> apply(change, intent, level)));
      earlierLevel = followLevel(earlierLevel);
      stores.placeShards();
      nodes.followLeaseOrders(stores.registry(), orders.byStore());
    }
    hosted.followRetired(stores.registry(), controls.levels().saved().getLevel());
    hosted.follow(stores.registry(), nodes);
    long mark = controls.mark(command.getMarkId());
    view = newView();
    Answer.Builder answer = Answer.newBuilder();
    outcomes.forEach(
        outcome ->
            answer.addOutcomes(
                outcome.setRevision(revision.now()).setPosition(log.position()).setMark(mark)));
    return answer.build().toByteString();
  }

  /** Gives the present level. */
  private int followLevel(int earlier) {
    int level = controls.levels().saved().getLevel();
    if (earlier < Levels.OF_0_7 && level >= Levels.OF_0_7) {
      inspections.reachedLevel7(stores.registry());
    }
    return level;
  }

  /**
   * A member of the older release may have proposed fields that it did not know, and ignores. No
   * member sees a recovery's finding.
   */
  private static List<Change> changesOf(Command command) {
    int format = command.getFormat();
    return (format >= Levels.FIRST
                && format < FORMAT
                && command.getChangesList().stream().noneMatch(Change::hasFinding)
            ? LevelledFields.asAt(format, command, Command.class)
            : command)
        .getChangesList();
  }

  private Outcome.Builder apply(Change change, Intent intent, int format) {
    return switch (change.getKindCase()) {
      case ERASE -> controls.requests().erase(change, intent);
      case REOPEN ->
          erasures.reopen(change, controls.requests().book().storesClosed().isPresent(), intent);
      case START ->
          Outcome.newBuilder().setStarted(copies.start(change.getStart(), intent, format));
      case RECEIPT ->
          Outcome.newBuilder().setConfirmed(copies.confirm(change.getReceipt(), intent.getAtMs()));
      case RECEIPTS ->
          Outcome.newBuilder()
              .setAllConfirmed(copies.confirmAll(change.getReceipts(), intent.getAtMs()));
      case CHANGE_SHARD ->
          Outcome.newBuilder().setShard(copies.changeShard(change.getChangeShard(), intent));
      case REGISTER -> {
        findings.identify(change.getRegister(), intent);
        yield stores.register(change.getRegister(), intent);
      }
      case FINDING -> findings.apply(change.getFinding(), intent);
      case SPLIT -> stores.splits(intent).order(change.getSplit());
      case ADD_COPIES -> stores.addCopies(change.getAddCopies(), intent);
      case MOVE -> stores.move(change.getMove(), intent);
      case REPORT_PLACE -> stores.reportPlace(change.getReportPlace(), intent);
      case GUARDS ->
          guards.report(change.getGuards(), stores.registry(), controls.events(), intent);
      case RELOCATE -> stores.relocate(change.getRelocate(), intent);
      case RETIRE -> stores.retire(change, intent);
      case PURGE -> erasures.purge(change.getPurge(), change.getCountsPurge());
      case RECHECK -> erasures.recheck(change.getRecheck());
      case RECOVERED -> {
        boolean saysSo = controls.levels().saved().getLevel() >= Levels.OF_0_5;
        append(
            change.getRecovered().getFencesList(), intent.toBuilder().setTimeLost(saysSo).build());
        yield Outcome.newBuilder();
      }
      case RECOVER -> recover(change.getRecover(), intent);
      case SALVAGE -> salvage(change.getSalvage(), intent);
      case DECLARE -> inspections.declare(change.getDeclare(), stores.registry(), intent);
      case CONTROL -> controls.apply(change, stores.registry(), intent);
      case ROTATE_AFTER -> Outcome.newBuilder().setNumber(change.getRotateAfter());
      case KIND_NOT_SET -> throw fromLaterRelease();
    };
  }

  private void append(List<Fence> fences, Intent intent) {
    records.putIntent(log.position() + fences.size(), intent);
    log.append(fences);
    revision.next();
    controls.appended(fences, intent);
  }

  private Outcome.Builder recover(Recover recover, Intent intent) {
    revision.leapTo(recover.getRevision());
    erasures.leapTo(revision.now());
    int level = controls.levels().saved().getLevel();
    recover.getKnownDisksList().forEach(disk -> orders.addDisk(disk, level));
    stores.registry().withHubs().forEach(store -> orders.leap(store.getStore(), revision.now()));
    epoch = new RecoveryEpoch(revision.stamp(intent));
    controls.recovered(recover);
    nodes.recovered(recover, stores.registry(), intent.getAtMs());
    shards.recovered(recover, revision.now());
    stores.hostedCalls().recovered(revision.now());
    return Outcome.newBuilder();
  }

  private Outcome.Builder salvage(Salvage found, Intent intent) {
    found.getRequestersList().forEach(records::replaceIntents);
    controls.salvage(found, intent);
    return Outcome.newBuilder();
  }

  private RegistryLedger stores() {
    return stores;
  }

  private View newView() {
    return new View(
        revision.now(),
        log,
        stores.completion(),
        nodes.longestLeasesMs(),
        orders.byStore(),
        custody.lapses(),
        epoch,
        controls.view(),
        shards.book(),
        guards.guarded());
  }

  public static Fence fence(String subject, long generation) {
    return Fence.newBuilder().setSubject(subject).setGeneration(generation).build();
  }

  public static IllegalStateException fromLaterRelease() {
    return new IllegalStateException("A command was written by a later release");
  }

  public static Outcome.Builder conflict(String why) {
    return Outcome.newBuilder().setConflict(why);
  }

  public static void checkLevel(int level) {
    checkFormat("command", level);
  }

  private static void checkFormat(String what, int format) {
    checkState(
        format >= OLDEST_FORMAT && format <= FORMAT,
        "This release reads %ss of formats %s to %s, not %s. Install the release that the other nodes run",
        what,
        OLDEST_FORMAT,
        FORMAT,
        format);
  }
}
