package dev.cenotaph.authority.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.requests.EraseJudge;
import dev.cenotaph.authority.state.Completion.Duty;
import dev.cenotaph.authority.state.ControlLedger.Host;
import dev.cenotaph.authority.state.Registry.Member;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.HostingOrder;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Place;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.Relocation;
import dev.cenotaph.authority.state.v1.Salvage;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.authority.state.v1.Summary;
import dev.cenotaph.authority.state.v1.WriteOff;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.levels.LevelledFields;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptReply;
import dev.cenotaph.protocol.v1.RecheckOrder;
import dev.cenotaph.protocol.v1.ShardChangeReply;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import dev.cenotaph.protocol.v1.SubjectChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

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
  private final CopyLedger copies;
  private final ShardLedger shards;
  private final InspectionLedger inspections;
  private final DirectiveLedger orders;
  private final CustodyLedger custody;
  private final ControlLedger controls;
  private final CallLedger calls;
  private final HostedList hosted;
  private long rechecks;
  private Registry registry;
  private long revision;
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
    custody = new CustodyLedger(records.custody(), orders, summary.getLapses());
    rechecks = summary.getRechecks();
    registry = new Registry(summary.getStoresList());
    revision = summary.getRevision();
    epoch = new RecoveryEpoch(summary.getRecovered());
    var host =
        new Host(
            log,
            orders,
            this::append,
            () -> ++revision,
            this::writeOff,
            this::orderHosted,
            this::view);
    controls = new ControlLedger(summary.getControls(), table, host);
    calls = new CallLedger(log, controls, () -> ++revision);
    inspections = new InspectionLedger(records, log, orders, controls);
    nodes = new NodeLedger(summary, log, records, custody, inspections, controls.alerts());
    copies = new CopyLedger(nodes, custody, controls, orders, this::stamp);
    shards = new ShardLedger(summary.getShardsMap());
    shards.follow(registry, epoch);
    view = newView();
  }

  /** The state after the last whole command. Any thread may call. */
  public View view() {
    return view;
  }

  public Summary summary() {
    return Summary.newBuilder()
        .setFormat(Math.max(Levels.FIRST, controls.levels().saved().getLevel()))
        .setRevision(revision)
        .setHead(log.head())
        .putAllLongestLeasesMs(nodes.longestLeasesMs())
        .putAllDirectives(orders.byStore())
        .setLapses(custody.lapses())
        .setRechecks(rechecks)
        .setControls(controls.view().toMessage())
        .setRecovered(epoch.began())
        .addAllStores(registry.withHubs())
        .putAllShards(shards.book().stores())
        .addAllNodes(nodes.states().stream().map(NodeState::toMessage).toList())
        .build();
  }

  /** Takes an encoded {@link Command}, and gives an encoded {@link Answer}. */
  public ByteString apply(ByteString encoded) {
    Command command = Io.call(() -> Command.parseFrom(encoded));
    int format = command.getFormat();
    checkFormat("command", format);
    controls.levels().commandOf(format);
    List<Outcome.Builder> outcomes = new ArrayList<>();
    for (Change change : changesOf(command)) {
      long atMs = change.getAgreedAtMs() == 0 ? command.getAtMs() : change.getAgreedAtMs();
      Intent intent = Intent.newBuilder().setBy(change.getBy()).setAtMs(atMs).build();
      outcomes.add(calls.admit(change, epoch.number(), () -> apply(change, intent, format)));
      shards.follow(registry, epoch);
      nodes.followLeaseOrders(registry, orders.byStore());
    }
    hosted.follow(registry, nodes);
    long mark = controls.mark(command.getMarkId());
    view = newView();
    Answer.Builder answer = Answer.newBuilder();
    outcomes.forEach(
        outcome ->
            answer.addOutcomes(
                outcome.setRevision(revision).setPosition(log.position()).setMark(mark)));
    return answer.build().toByteString();
  }

  /** A member of the older release may have proposed fields that it did not know, and ignores. */
  private static List<Change> changesOf(Command command) {
    int format = command.getFormat();
    return (format >= Levels.FIRST && format < FORMAT
            ? LevelledFields.asAt(format, command, Command.class)
            : command)
        .getChangesList();
  }

  private Outcome.Builder apply(Change change, Intent intent, int format) {
    return switch (change.getKindCase()) {
      case ERASE -> controls.requests().erase(change, intent);
      case REOPEN -> reopen(change.getReopen(), change.getAwaitsLateStores(), intent);
      case START -> Outcome.newBuilder().setStarted(start(change.getStart(), intent, format));
      case RECEIPT ->
          Outcome.newBuilder().setConfirmed(confirm(change.getReceipt(), intent.getAtMs()));
      case CHANGE_SHARD ->
          Outcome.newBuilder().setShard(changeShard(change.getChangeShard(), intent));
      case REGISTER ->
          new RegistryRules(registry)
              .againstRegistering(change.getRegister())
              .map(FenceState::conflict)
              .orElseGet(() -> register(change.getRegister(), intent));
      case SPLIT -> splits(intent).order(change.getSplit());
      case ADD_COPIES -> addCopies(change.getAddCopies(), intent);
      case MOVE ->
          moves(change.getMove().getStore(), intent)
              .map(moves -> moves.order(change.getMove()))
              .orElseGet(() -> conflict("No store in service has this name"));
      case REPORT_PLACE -> reportPlace(change.getReportPlace(), intent);
      case RELOCATE -> {
        Relocation found = change.getRelocate();
        moves(found.getStore(), intent)
            .ifPresent(moves -> moves.relocate(found.getNewest(), found.getReplica()));
        yield Outcome.newBuilder();
      }
      case RETIRE ->
          new RegistryRules(registry)
              .againstRetiring(change)
              .map(FenceState::conflict)
              .orElseGet(() -> retire(change.getRetire(), intent));
      case PURGE -> purge(change.getPurge(), change.getCountsPurge());
      case RECHECK -> recheck(change.getRecheck());
      case RECOVERED -> {
        append(change.getRecovered().getFencesList(), intent);
        yield Outcome.newBuilder();
      }
      case RECOVER -> recover(change.getRecover(), intent);
      case SALVAGE -> salvage(change.getSalvage(), intent);
      case DECLARE -> inspections.declare(change.getDeclare(), registry, intent);
      case CONTROL -> controls.apply(change.getControl(), registry, intent);
      case ROTATE_AFTER -> Outcome.newBuilder().setNumber(change.getRotateAfter());
      case KIND_NOT_SET -> throw fromLaterRelease();
    };
  }

  private Outcome.Builder reopen(SubjectChange change, boolean awaitsLateStores, Intent intent) {
    String subject = change.getSubject();
    long expected = change.getExpectedGeneration();
    EraseResult now = EraseJudge.present(log, subject);
    boolean repeat = Generations.isTombstone(expected) && now.getGeneration() == expected + 1;
    if (now.getErasureId() == 0 && !repeat) {
      return conflict("The subject is not erased");
    }
    if (now.getGeneration() == expected) {
      Completion completion = new Completion(registry, nodes.states(), records);
      List<Duty> duties = completion.duties(now.getErasureId(), subject);
      List<String> pending =
          (awaitsLateStores ? duties : completion.withoutLateStores(duties))
              .stream().filter(Duty::delaysReopening).map(Duty::name).toList();
      if (!pending.isEmpty()) {
        return conflict("The erasure is not complete; it waits for " + String.join(", ", pending));
      }
      List<String> called = hostedCalls().underWay(now.getErasureId());
      if (!called.isEmpty()) {
        return conflict(
            "A call to erase the subject may still be under way in "
                + String.join(", ", called)
                + ", and would delete new rows. Once the store's owner says that it has ended, record that with cenotaph attest");
      }
      append(List.of(fence(subject, expected + 1)), intent);
    } else if (!repeat) {
      return conflict(
          "The subject is at generation "
              + now.getGeneration()
              + ", not "
              + expected
              + ". To end that erasure, name its generation");
    }
    return Outcome.newBuilder().setReopened(View.subjectAt(subject, expected + 1));
  }

  private void append(List<Fence> fences, Intent intent) {
    records.putIntent(log.position() + fences.size(), intent);
    log.append(fences);
    revision++;
    controls.appended(fences, intent);
  }

  private StartReply.Builder start(StartRequest request, Intent intent, int format) {
    long atMs = intent.getAtMs();
    Member member = registry.member(CopyId.of(request));
    if (member == null || member.store().hasRetired()) {
      return StartReply.newBuilder().setHead(log.head()).setStanding(Standing.UNREGISTERED);
    }
    if (StoreLevel.find(request.getLevel()).orElse(StoreLevel.FENCED)
        != StoreLevel.of(member.store().getHosting())) {
      // The hub has yet to hear that the level was raised.
      return StartReply.newBuilder().setStanding(Standing.MISCONFIGURED);
    }
    if (registry.disagrees(member, request.getShards())) {
      return StartReply.newBuilder()
          .setStanding(Standing.MISCONFIGURED)
          .setShards(member.store().getShards());
    }
    if (!controls.levels().admits(request)) {
      return StartReply.newBuilder().setStanding(Standing.WRONG_RELEASE);
    }
    if (nodes.accepts(member, request)) {
      controls.levels().started(member.id(), request);
      if (nodes.restartsWithRows(member, request)) {
        splits(intent).started(member.store(), request.getShards());
        member = Objects.requireNonNull(registry.member(member.id()));
        shards.follow(registry, epoch);
      }
      if (request.hasAddress()) {
        controls.startedAt(request.getAddress(), revision + 1);
      }
      Registration store =
          copies.started(registry.copiesOf(member.store()), member, request, atMs, format);
      if (!store.equals(member.store())) {
        registry = registry.with(store);
        member = Objects.requireNonNull(registry.member(member.id()));
        shards.follow(registry, epoch);
      }
    }
    return nodes
        .start(member, request, epoch.number(), atMs, () -> revision++)
        .setHead(log.head())
        .setEra(epoch.number())
        .setShard(shards.book().state(member.id()))
        .setRegisteredAt(Math.max(member.sweepsFirstThrough(), epoch.position()));
  }

  private Standing standing(Incarnation from) {
    Member member = registry.member(CopyId.of(from));
    if (member == null || member.store().hasRetired()) {
      return Standing.UNREGISTERED;
    }
    if (epoch.follows(from)) {
      return Standing.RECOVERED;
    }
    if (registry.disagrees(member, from.getShards())) {
      return Standing.MISCONFIGURED;
    }
    long newest = nodes.get(member).incarnation();
    return newest == 0 || from.getNumber() != newest ? Standing.SUPERSEDED : Standing.CURRENT;
  }

  private ReceiptReply.Builder confirm(Receipt receipt, long atMs) {
    Standing standing = standing(receipt.getFrom());
    ReceiptReply.Builder reply = ReceiptReply.newBuilder().setStanding(standing);
    if (standing == Standing.CURRENT) {
      Member member = Objects.requireNonNull(registry.member(CopyId.of(receipt.getFrom())));
      List<Member> shard = registry.copiesOf(member.store()).counted(member.shard());
      reply.addAllSpared(hostedCalls().judge(member, receipt));
      nodes.confirm(member, shard, receipt, atMs, revision);
      orders.endDeletions(member.store().getStore(), position -> isConfirmed(member, position));
    }
    return reply;
  }

  private HostedCalls hostedCalls() {
    return new HostedCalls(log, registry, nodes, records.testimonies());
  }

  private HostingOrders hostingOrders() {
    return new HostingOrders(
        orders,
        controls.events(),
        log,
        nodes,
        records.testimonies(),
        store -> registry = registry.with(store));
  }

  private Outcome.Builder orderHosted(HostingOrder order, Intent intent) {
    return hostingOrders().apply(order, registry, stamp(intent));
  }

  private boolean isConfirmed(Member of, long position) {
    return new Completion(registry, nodes.states(), records)
        .duties(position, log.get(position).getSubject()).stream()
            .noneMatch(duty -> duty.pending() && duty.name().equals(of.store().getStore()));
  }

  private ShardChangeReply.Builder changeShard(ShardChangeRequest request, Intent intent) {
    ShardChangeReply.Builder reply =
        ShardChangeReply.newBuilder().setStanding(standing(request.getFrom()));
    if (reply.getStanding() == Standing.CURRENT) {
      Member member = Objects.requireNonNull(registry.member(CopyId.of(request.getFrom())));
      reply.setState(
          shards.change(member, nodes.get(member).bootId(), request.getChange(), intent.getAtMs()));
      moves(member.store().getStore(), intent.toBuilder().setBy(member.name()).build())
          .ifPresent(MoveLedger::advance);
    }
    return reply;
  }

  private Outcome.Builder reportPlace(PlaceReport report, Intent intent) {
    if (report.hasSplit()) {
      return Outcome.newBuilder().setRuling(splits(intent).report(report));
    }
    return Outcome.newBuilder()
        .setRuling(
            moves(Registry.storeOf(report.getNode()), intent)
                .map(moves -> moves.report(report))
                .orElse(PlaceRuling.getDefaultInstance()));
  }

  /** Empty unless the store is in service. */
  private Optional<MoveLedger> moves(String store, Intent intent) {
    Consumer<Registration> save =
        entry -> {
          registry = registry.with(entry);
          shards.follow(registry, epoch);
        };
    return Optional.ofNullable(registry.store(store))
        .filter(known -> !known.hasRetired())
        .map(known -> new MoveLedger(registry.copiesOf(known), copies, shards, save, intent));
  }

  private Outcome.Builder register(Register laidOut, Intent intent) {
    var rules = new RegistryRules(registry);
    Register request = rules.afterSplits(laidOut);
    if (request.getHubs() && registry.hubs().isPresent()) {
      registry = registry.with(copies.add(registry.hubs().get(), request.getPlacesList(), intent));
      return Outcome.newBuilder();
    }
    Optional<String> obstacle = hostingOrders().amend(request, registry, intent);
    if (obstacle.isPresent()) {
      return conflict(obstacle.get());
    }
    Registration known = registry.store(request.getStore());
    if (known == null) {
      List<Place> places =
          request.getPlacesCount() == 0
              ? StoreCopies.onePerShard(request.getShards())
              : request.getPlacesList();
      int first = nodes.add(Collections.nCopies(places.size(), NodeState.NEW));
      registry =
          registry.with(
              HostedList.entryFor(request, log.position())
                  .setStore(request.getStore())
                  .setShards(request.getShards())
                  .setPrimary(request.getPrimary())
                  .addAllSplits(rules.splitsOf(request))
                  .setFirstNode(first)
                  .addAllCopies(StoreCopies.numbered(places, first))
                  .setRegistered(stamp(intent))
                  .build());
    } else if (known.hasRetired()) {
      return conflict("Store " + known.getStore() + " was retired; choose another name");
    } else if (known.getShards() != request.getShards()) {
      return conflict(
          "Store " + known.getStore() + " has " + known.getShards() + " shards, which is fixed");
    }
    controls.registered(request, intent);
    return Outcome.newBuilder();
  }

  private SplitLedger splits(Intent intent) {
    return new SplitLedger(registry, copies, changed -> registry = changed, intent);
  }

  private Outcome.Builder addCopies(Register laidOut, Intent intent) {
    Register request = new RegistryRules(registry).afterSplits(laidOut);
    Registration known = registry.store(request.getStore());
    if (known == null || known.hasRetired() || known.getShards() != request.getShards()) {
      return conflict(
          String.format(
              Locale.ROOT,
              "No store in service is named %s and has %d shards",
              request.getStore(),
              request.getShards()));
    }
    CopyRaise raise = new CopyRaise(registry.copiesOf(known), request);
    Optional<String> obstacle = raise.obstacle(controls.view().saved().getTokenList());
    if (obstacle.isPresent()) {
      return conflict(obstacle.get());
    }
    if (raise.addsCopies()) {
      registry = registry.with(copies.add(raise.copies(), request.getPlacesList(), intent));
      controls.described(request, intent);
    }
    return Outcome.newBuilder();
  }

  private Outcome.Builder writeOff(WriteOff order, Intent intent) {
    if (order.hasDestroyedDiskId()) {
      copies.destroyed(registry, order, intent).ifPresent(store -> registry = registry.with(store));
      return Outcome.newBuilder();
    }
    List<Member> members = registry.membersOn(order.getNode());
    if (members.isEmpty() || members.get(0).store().hasRetired()) {
      return conflict("No node in service is named " + order.getNode());
    }
    StoreCopies store = registry.copiesOf(members.get(0).store());
    Optional<String> obstacle = CopyLedger.obstacle(store, members, shards.book(), order);
    if (obstacle.isPresent()) {
      return conflict(obstacle.get());
    }
    registry = registry.with(copies.writeOff(store, members, order.getReason(), intent));
    moves(store.store().getStore(), intent).ifPresent(MoveLedger::advance);
    return Outcome.newBuilder();
  }

  private Outcome.Builder retire(String store, Intent intent) {
    Registration known = registry.store(store);
    if (known == null) {
      return conflict("No store is named " + store);
    }
    if (!known.hasRetired()) {
      registry = registry.with(known.toBuilder().setRetired(stamp(intent)).build());
      controls.alerts().retired(store, intent.getAtMs());
      inspections.retired(known, intent);
    }
    return Outcome.newBuilder();
  }

  private Outcome.Builder purge(String only, boolean counted) {
    List<String> stores =
        registry
            .active()
            .map(Registration::getStore)
            .filter(name -> only.isEmpty() || name.equals(only))
            .toList();
    if (stores.isEmpty() && !only.isEmpty()) {
      return conflict("No store in service is named " + only);
    }
    stores.forEach(
        store ->
            orders.change(
                store,
                next ->
                    next.setPurgeThrough(log.position())
                        .setPurgeRequests(next.getPurgeRequests() + (counted ? 1 : 0))));
    return Outcome.newBuilder().setPurgeThrough(log.position());
  }

  private Outcome.Builder recheck(String subject) {
    long[] history = log.history(subject);
    if (history.length == 0) {
      return conflict("The subject has never been erased");
    }
    // Erasures and reopenings alternate.
    long erasure = history[(history.length - 1) / 2 * 2];
    RecheckOrder.Builder order =
        RecheckOrder.newBuilder().setNumber(++rechecks).setPosition(erasure);
    for (Registration store : registry.active().toList()) {
      StoreCopies held = registry.copiesOf(store);
      held.holdersNow(held.shardOf(subject))
          .forEach(shard -> orders.addRecheck(store.getStore(), order.setShard(shard).build()));
    }
    return Outcome.newBuilder().setRecheck(order.clearShard());
  }

  private Outcome.Builder recover(Recover recover, Intent intent) {
    revision = recover.getRevision();
    rechecks = revision;
    recover.getKnownDisksList().forEach(orders::addDisk);
    registry.withHubs().forEach(store -> orders.leap(store.getStore(), revision));
    epoch = new RecoveryEpoch(stamp(intent));
    controls.recovered(recover);
    nodes.recovered(recover, registry, intent.getAtMs());
    shards.recovered(recover, revision);
    hostedCalls().recovered(revision);
    return Outcome.newBuilder();
  }

  private Outcome.Builder salvage(Salvage found, Intent intent) {
    found.getRequestersList().forEach(records::replaceIntents);
    controls.salvage(found, intent);
    return Outcome.newBuilder();
  }

  private Stamp stamp(Intent intent) {
    return Stamp.newBuilder()
        .setIntent(intent)
        .setPosition(log.position())
        .setRevision(++revision)
        .build();
  }

  private View newView() {
    return new View(
        revision,
        log,
        new Completion(registry, nodes.states(), records),
        nodes.longestLeasesMs(),
        orders.byStore(),
        custody.lapses(),
        epoch,
        controls.view(),
        shards.book());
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

  static void checkLevel(int level) {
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
