package dev.cenotaph.authority.state;

import static java.util.stream.Collectors.toCollection;

import com.google.common.primitives.Longs;
import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.fences.Catalog;
import dev.cenotaph.authority.fences.ErasureIds;
import dev.cenotaph.authority.placement.ShardBook;
import dev.cenotaph.authority.placement.StoreRoster;
import dev.cenotaph.authority.progress.Backlogs;
import dev.cenotaph.authority.progress.Completion;
import dev.cenotaph.authority.progress.ErasureHistories;
import dev.cenotaph.authority.progress.RecoveryEpoch;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.authority.stores.Registry;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.authority.stores.StoreCopies;
import dev.cenotaph.authority.stores.StoreStatus;
import dev.cenotaph.authority.stores.StoreStatuses;
import dev.cenotaph.authority.upgrade.LevelLedger;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.protocol.v1.LocalFence;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.NodeRelease;
import dev.cenotaph.protocol.v1.ShardTable;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.SubjectState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * The state between two commands, for any thread to read. The log and table beneath it may have
 * moved on, so it shows no fence and no confirmation that it does not itself hold. Only a sweep's
 * counts and last error can be newer.
 */
public final class View {
  private final long revision;
  private final LogHead head;
  private final FenceLog log;
  private final Completion completion;
  private final Map<String, Integer> longestLeasesMs;
  private final Map<String, Directives> directives;
  private final long lapses;
  private final RecoveryEpoch epoch;
  private final ControlView controls;
  private final ShardBook shards;
  private final Map<String, Long> guarded;
  private final LongConsumer watcher;

  View(
      long revision,
      FenceLog log,
      Completion completion,
      Map<String, Integer> longestLeasesMs,
      Map<String, Directives> directives,
      long lapses,
      RecoveryEpoch epoch,
      ControlView controls,
      ShardBook shards,
      Map<String, Long> guarded) {
    this.guarded = guarded;
    this.shards = shards;
    this.controls = controls;
    this.epoch = epoch;
    this.directives = directives;
    this.lapses = lapses;
    this.longestLeasesMs = longestLeasesMs;
    this.revision = revision;
    this.head = log.head();
    this.log = log;
    this.completion = completion;
    watcher = position -> {};
  }

  private View(View same, LongConsumer watcher) {
    revision = same.revision;
    head = same.head;
    log = same.log;
    completion = same.completion;
    longestLeasesMs = same.longestLeasesMs;
    directives = same.directives;
    lapses = same.lapses;
    epoch = same.epoch;
    controls = same.controls;
    shards = same.shards;
    guarded = same.guarded;
    this.watcher = watcher;
  }

  /** The same state, which gives the watcher the position of each fence that it shows. */
  public View watched(LongConsumer watcher) {
    return new View(this, watcher);
  }

  /** Where the fence log ended at the last recovery, or 0. */
  public long recoveredAt() {
    return epoch.position();
  }

  /** Returns a position that the reader will show as an erasure's or a reopening's. */
  public long show(long position) {
    watcher.accept(position);
    return position;
  }

  /**
   * Counts the changes that barriers must reflect: to fences, incarnations and the registry. A
   * receipt is not one, so most reads find their revision already applied by a majority.
   */
  public long revision() {
    return revision;
  }

  public ControlView controls() {
    return controls;
  }

  public ErasureIds ids() {
    return controls.ids();
  }

  public ShardBook shards() {
    return shards;
  }

  /** For a store that has been registered. */
  public ShardTable table(String store) {
    Registry registry = completion.registry();
    return registry.copiesOf(Objects.requireNonNull(registry.store(store))).table();
  }

  /** Empty unless the store has been registered. */
  public Optional<StoreRoster> roster(String store) {
    return Optional.ofNullable(completion.registry().store(store)).map(StoreRoster::new);
  }

  /** Of the copy's current incarnation, or 0. */
  public long bootId(CopyId copy) {
    Member member = completion.registry().member(copy);
    return member == null ? 0 : completion.nodes().get(member.number()).bootId();
  }

  public Catalog catalog() {
    return new Catalog(position(), log, completion, controls, watcher);
  }

  public LogHead head() {
    return head;
  }

  public long position() {
    return head.getPosition();
  }

  public LogHead headAt(long position) {
    return position >= position() ? head : log.headAt(position);
  }

  /** Up to {@code limit} of the entries that follow a position. */
  public List<Fence> fences(long after, long limit) {
    return after >= position()
        ? List.of()
        : log.read(after + 1, show(Math.min(position(), after + limit)));
  }

  /** Like {@link #fences}, with who asked for each and when. */
  public List<Act> acts(long after, long limit) {
    List<Act> acts = new ArrayList<>();
    List<Fence> fences = fences(after, limit);
    List<Intent> intents = completion.records().intents(after + 1, fences.size());
    for (Fence fence : fences) {
      acts.add(act(after + acts.size() + 1, fence, intents.get(acts.size())));
    }
    return acts;
  }

  /** The whole intents of consecutive entries, which must all exist. */
  public List<Intent> intents(long after, int count) {
    return completion.records().intents(after + 1, count);
  }

  public SubjectState subject(String subject) {
    return subjectAt(subject, Generations.FIRST + positions(subject).length);
  }

  public List<Act> history(String subject) {
    return Longs.asList(positions(subject)).stream().map(at -> act(at, log.get(at))).toList();
  }

  /** By its position, which it also gives as its id. */
  public Optional<Erasure> erasure(long id) {
    Catalog catalog = catalog();
    return id < 1 || id > position()
        ? Optional.empty()
        : catalog.entries(Positions.of(id)).stream().findFirst().map(catalog::describe);
  }

  /** Whether the erasure at a position, which is this subject's, waits for no store. */
  public boolean awaitsNoStore(long position, String subject) {
    return completion.awaitsNoStore(position, subject);
  }

  /** The stores that keep an erasure partial with rows that are newer than its tombstone. */
  public List<String> storesWithNewerRows(long position, String subject) {
    return completion.duties(position, subject).stream()
        .filter(Completion.Duty::hasNewerRows)
        .map(Completion.Duty::name)
        .toList();
  }

  public boolean recoveredSince(Incarnation from) {
    return epoch.follows(from);
  }

  /** Whether this view includes the incarnation's start. */
  public boolean hasStarted(Incarnation from) {
    Member member = completion.registry().member(CopyId.of(from));
    return recoveredSince(from)
        || (member != null
            && from.getEra() == epoch.number()
            && from.getNumber() <= completion.nodes().get(member.number()).incarnation());
  }

  public Standing standing(Incarnation from) {
    Member member = completion.registry().member(CopyId.of(from));
    if (member == null) {
      // Only a registered node is given an incarnation number, so if it has one, this view is
      // merely behind.
      return from.getNumber() > 0 ? Standing.CURRENT : Standing.UNREGISTERED;
    }
    if (member.store().hasRetired()) {
      return Standing.UNREGISTERED;
    }
    if (from.getEra() != epoch.number()) {
      // Incarnation numbers from before and after a recovery cannot be compared.
      return recoveredSince(from) ? Standing.RECOVERED : Standing.CURRENT;
    }
    return from.getNumber() < completion.nodes().get(member.number()).incarnation()
        ? Standing.SUPERSEDED
        : Standing.CURRENT;
  }

  public List<String> storesInService() {
    return completion.registry().active().map(Registration::getStore).toList();
  }

  /** The copies, in every store, of the shards that own any of these fences' subjects. */
  public Set<CopyId> owners(List<Fence> fences) {
    Set<CopyId> owners = new HashSet<>();
    completion
        .registry()
        .hubs()
        .ifPresent(hubs -> hubs.present().forEach(hub -> owners.add(hub.id())));
    for (StoreCopies copies : completion.registry().copies()) {
      fences.stream()
          .flatMap(fence -> copies.holdersNow(copies.shardOf(fence.getSubject())).stream())
          .mapToInt(Integer::intValue)
          .distinct()
          .forEach(shard -> copies.present(shard).forEach(member -> owners.add(member.id())));
    }
    return owners;
  }

  /** The longest lease that each copy has ever claimed, by its name, for those that have. */
  public Map<String, Integer> longestLeasesMs() {
    return longestLeasesMs;
  }

  /** The faults that a copy last reported. */
  public List<StoreFault> faults(CopyId copy) {
    Member member = completion.registry().member(copy);
    return member == null
        ? List.of()
        : completion.nodes().get(member.number()).kept().record().getFaultsList();
  }

  /** The directives for a node's store. */
  public Directives directives(String node) {
    return directives.getOrDefault(Registry.storeOf(node), Directives.getDefaultInstance());
  }

  /**
   * An erasure's history in each store that is not retired, or has confirmed it, in the order of
   * their registration. Empty if no erasure has the id.
   */
  public List<Aftermath> aftermath(long id) {
    if (id < 1 || id > position() || !Generations.isTombstone(log.get(id).getGeneration())) {
      return List.of();
    }
    return completion.duties(show(id), log.get(id).getSubject()).stream()
        .filter(
            duty ->
                !duty.store().hasRetired()
                    || duty.copies().firstAsked().anyMatch(duty.copies()::everConfirmed))
        .map(ErasureHistories::of)
        .toList();
  }

  /** How many lapses there have ever been. They are numbered from 1. */
  public long lapseCount() {
    return lapses;
  }

  /** Up to {@code limit} of the lapses whose numbers follow one. */
  public List<Lapse> lapses(long after, long limit) {
    List<Lapse> page =
        LongStream.range(Math.max(0, after), lapses)
            .limit(limit)
            .mapToObj(before -> completion.records().custody().lapse(before + 1))
            .toList();
    page.forEach(lapse -> show(lapse.getErasureId()));
    return page;
  }

  /** The services with a local fence that lack the guard of the erasure at this position. */
  public List<String> awaitedGuards(long position) {
    return awaitedGuards(Positions.of(position));
  }

  /** Those that lack any of these. */
  public List<String> awaitedGuards(Positions erasures) {
    return guarded.keySet().stream()
        .filter(store -> !isRetired(store))
        .filter(store -> !erasures.minus(guardsOf(store)).isEmpty())
        .toList();
  }

  private Positions guardsOf(String store) {
    return Positions.range(1, guarded.getOrDefault(store, 0L))
        .plus(Positions.from(localFence(store).getOutOfOrder()));
  }

  /** Whether a service's guards go on past one that is blocked. */
  public boolean guardsOutOfOrder() {
    return guarded.keySet().stream()
        .anyMatch(store -> !isRetired(store) && localFence(store).hasOutOfOrder());
  }

  private LocalFence localFence(String store) {
    return directives.getOrDefault(store, Directives.getDefaultInstance()).getLocalFence();
  }

  /** The position through which no guard is awaited. */
  public long guardedThrough() {
    return guarded.entrySet().stream()
        .filter(store -> !isRetired(store.getKey()))
        .mapToLong(Map.Entry::getValue)
        .reduce(position(), Math::min);
  }

  /** Empty unless the hubs serve this store, or did until it was retired. */
  public Optional<Hosting> hosting(String store) {
    return Optional.ofNullable(completion.registry().store(store))
        .filter(Registration::hasHosting)
        .map(Registration::getHosting);
  }

  /** The stores in service that the hubs serve behind guards. Only those can keep rows there. */
  public List<String> fencedServices() {
    return completion
        .registry()
        .active()
        .filter(store -> store.hasHosting() && !store.getHosting().getKind().equals("s3"))
        .filter(store -> StoreLevel.of(store.getHosting()) == StoreLevel.FENCED)
        .map(Registration::getStore)
        .toList();
  }

  /** The hubs' entry in the registry, which is not among the {@link #stores}. */
  public Optional<StoreStatus> hubs() {
    return completion.registry().hubs().map(hubs -> statuses().of(hubs.store()));
  }

  /** Whether the caller is a hub, and the node stands for a store that the hubs serve. */
  public boolean hosts(String caller, String node) {
    return hosting(Registry.storeOf(node)).isPresent()
        && !completion.registry().membersOn(node).isEmpty()
        && completion.registry().membersOn(caller).stream()
            .anyMatch(member -> member.store().getHubs());
  }

  public boolean isRetired(String store) {
    Registration known = completion.registry().store(store);
    return known != null && known.hasRetired();
  }

  /** Whether a copy, by its name, is of a retired store whose leases have run out. */
  public boolean leasesEnded(String copy) {
    String store = Registry.storeOf(copy);
    return isRetired(store) && controls().leasesEnded(store);
  }

  /** Whether a node is registered for a store, which may since have been retired. */
  public boolean hasHad(String store, String node) {
    return roster(store)
        .filter(roster -> roster.everHad().stream().map(roster::name).anyMatch(node::equals))
        .isPresent();
  }

  /** The retired stores that may still hold a lease. */
  public List<String> retiredHolders() {
    return longestLeasesMs().keySet().stream()
        .map(Registry::storeOf)
        .distinct()
        .filter(store -> isRetired(store) && !controls().leasesEnded(store))
        .sorted()
        .toList();
  }

  /** The nodes, in service and not written off, that have ever started. */
  public Set<String> startedNodes() {
    return startedCopies().stream().map(CopyId::node).collect(toCollection(HashSet::new));
  }

  /** Those nodes' copies that have ever started. */
  public List<CopyId> startedCopies() {
    return completion
        .registry()
        .withProcesses()
        .flatMap(store -> completion.registry().copiesOf(store).counted().stream())
        .filter(member -> completion.nodes().get(member.number()).incarnation() > 0)
        .map(Member::id)
        .toList();
  }

  /** The release on which each of the {@link #startedNodes} last started, by name. */
  public SortedMap<String, NodeRelease> releases() {
    return LevelLedger.releases(controls.saved().getLevel(), completion.registry(), startedNodes());
  }

  /** How many stores have ever been registered. */
  public int storeCount() {
    return completion.registry().stores().size();
  }

  /** Whether a copy on this node has itself confirmed the entry at this position. */
  public boolean hasConfirmed(String node, long position) {
    return completion.registry().membersOn(node).stream()
        .anyMatch(copy -> completion.nodes().get(copy.number()).progress().contains(position));
  }

  public List<StoreStatus> stores() {
    return completion.registry().stores().stream().map(statuses()::of).toList();
  }

  /** The hubs, and the stores in service that have nodes. */
  public List<StoreStatus> storesWithProcesses() {
    return completion.registry().withProcesses().map(statuses()::of).toList();
  }

  /**
   * The entries of the fence log that each of a store's copies has yet to confirm, unless it is
   * written off. It reads the end of the log, so it is only for those who show the figure.
   */
  public Map<CopyId, Long> backlogs(String store) {
    Registration known = Objects.requireNonNull(completion.registry().store(store));
    long end = known.hasRetired() ? known.getRetired().getPosition() : position();
    return Backlogs.of(completion.registry().copiesOf(known), completion.nodes(), log, end);
  }

  /** The positions whose erasures may have stopped waiting for a store since an earlier view. */
  public Positions confirmedSince(View earlier) {
    return completion.confirmedSince(earlier.completion);
  }

  /** Every store ever registered, in that order. */
  public List<Registration> registrations() {
    return completion.registry().stores();
  }

  private StoreStatuses statuses() {
    return new StoreStatuses(completion);
  }

  public static SubjectState subjectAt(String subject, long generation) {
    return SubjectState.newBuilder()
        .setSubject(subject)
        .setGeneration(generation)
        .setErased(Generations.isTombstone(generation))
        .build();
  }

  private long[] positions(String subject) {
    return Arrays.stream(log.history(subject))
        .filter(at -> at <= position())
        .map(this::show)
        .toArray();
  }

  private Act act(long position, Fence fence) {
    return act(position, fence, completion.records().intent(position));
  }

  private Act act(long position, Fence fence, Intent intent) {
    return new Act(
        position,
        ids().idAt(position),
        fence.getSubject(),
        fence.getGeneration(),
        intent.getBy(),
        intent.getTimeLost() ? 0 : intent.getAtMs(),
        intent.getAtMs());
  }
}
