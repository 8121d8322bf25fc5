package dev.cenotaph.authority.fences;

import dev.cenotaph.authority.hosting.Testimonies;
import dev.cenotaph.authority.progress.Completion;
import dev.cenotaph.authority.progress.Completion.Duty;
import dev.cenotaph.authority.progress.ErasureHistories;
import dev.cenotaph.authority.progress.Remainders;
import dev.cenotaph.authority.progress.Unconfirmed;
import dev.cenotaph.authority.requests.DueDates;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.state.ControlRecords.Index;
import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.authority.stores.StoreCopies;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.StoreProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Finds erasures in one {@link View}. Each filter is a set of positions, worked out from ranges or
 * an index, so a search reads only the entries that are left.
 */
public final class Catalog {
  private static final int MOST_SHARERS = 10_000;

  /** One erasure. */
  public record Entry(long id, String subject, long generation, Intent intent) {}

  private final long end;
  private final FenceLog log;
  private final Completion completion;
  private final ControlView controls;
  private final LongConsumer watcher;

  public Catalog(
      long end, FenceLog log, Completion completion, ControlView controls, LongConsumer watcher) {
    this.watcher = watcher;
    this.end = end;
    this.log = log;
    this.completion = completion;
    this.controls = controls;
  }

  /** How many erasures there have ever been. */
  public long count() {
    return end - controls.saved().getReopenings();
  }

  /** The positions that some node has yet to confirm. Every other erasure is complete. */
  public Positions unsettled() {
    return unconfirmed().anywhere();
  }

  public Unconfirmed unconfirmed() {
    return Unconfirmed.of(completion.registry(), completion.nodes(), end);
  }

  /** Whether a hub has announced a call to this store for an erasure, and has not seen it end. */
  public boolean hasOpenCall(String store, long position) {
    Registration known = completion.registry().store(store);
    if (known == null || !known.hasHosting()) {
      return false;
    }
    int copy = completion.registry().copiesOf(known).present().get(0).number();
    return completion.records().testimonies().get(copy, position).getOpenCalls() > 0;
  }

  /** The stores that may yet erase this subject's rows along with another's, by an identifier. */
  public List<String> callsUnderWayForSharers(String subject) {
    Positions erasures = controls.records().find(Index.CALLS_BY_SHARER, subject, end, MOST_SHARERS);
    Testimonies calls = completion.records().testimonies();
    return completion.registry().copies().stream()
        .filter(store -> store.store().getHosting().getNeedsCount() > 0)
        .filter(
            store ->
                erasures.stream()
                    .anyMatch(
                        erasure -> calls.callUnderWay(store.present().get(0).number(), erasure)))
        .map(store -> store.store().getStore())
        .toList();
  }

  /** A subject's entries. */
  public Positions of(String subject) {
    Positions all = Positions.of(log.history(subject)).intersect(Positions.range(1, end));
    watcher.accept(all.last());
    return all;
  }

  /** The newest erasures with a ticket, at or below a position. */
  public Positions under(String ticket, long through, int limit) {
    return controls.records().find(Index.ERASURES_BY_TICKET, ticket, Math.min(through, end), limit);
  }

  /** Some positions, less most of those whose entries were not made in a span of time. */
  public Positions mayDateFrom(Positions positions, long sinceMs, long untilMs) {
    return sinceMs == Long.MIN_VALUE && untilMs == Long.MAX_VALUE
        ? positions
        : completion.records().times().narrow(positions, end, sinceMs, untilMs);
  }

  /** Those of some positions that may have been open at a time. The rest were complete before. */
  public Positions mayHaveBeenOpen(Positions positions, long epochMs) {
    List<Integer> copies = new ArrayList<>();
    for (StoreCopies store : completion.registry().copies()) {
      Stamp retired = store.store().getRetired();
      for (Member copy : store.all()) {
        copies.add(copy.number());
        Stamp ended = copy.writtenOff() ? copy.copy().getWrittenOff().getStamp() : retired;
        if (ended.getIntent().getAtMs() >= epochMs) {
          return positions;
        }
      }
    }
    return positions
        .intersect(unsettled())
        .plus(completion.records().verifications().since(copies, positions, epochMs));
  }

  /**
   * Whether a first confirmation that it waited for arrived at a time or later, whatever its date.
   */
  public boolean awaitedReceiptUntil(Entry entry, long epochMs) {
    return completion.withoutLateStores(completion.duties(entry.id, entry.subject)).stream()
        .map(Duty::copies)
        .anyMatch(
            copies ->
                copies
                    .firstAsked()
                    .filter(copies::everConfirmed)
                    .anyMatch(copy -> copies.verification(copy).getReceivedAtMs() >= epochMs));
  }

  /** The erasures among some positions, oldest first. */
  public List<Entry> entries(Positions positions) {
    List<Entry> entries = new ArrayList<>();
    positions
        .intersect(Positions.range(1, end))
        .forEachRange(
            (first, last) -> {
              watcher.accept(last);
              List<Fence> fences = log.read(first, last);
              List<Intent> intents = completion.records().intents(first, fences.size());
              for (int i = 0; i < fences.size(); i++) {
                Fence fence = fences.get(i);
                if (Generations.isTombstone(fence.getGeneration())) {
                  entries.add(
                      new Entry(
                          first + i, fence.getSubject(), fence.getGeneration(), intents.get(i)));
                }
              }
            });
    return entries;
  }

  /** Whether it waits for no store. It may still be {@link #isRetained}. */
  public boolean awaitsNoStore(Entry entry) {
    return completion.awaitsNoStore(entry.id, entry.subject);
  }

  /** The state of its {@link #summary}, for one read of the table. */
  public ErasureState stateOf(Entry entry) {
    boolean pending = !awaitsNoStore(entry);
    if (controls.level() < Levels.OF_0_7
        && completion.registry().stores().stream().anyMatch(Registration::hasRetired)) {
      // A retired store's kept rows are not in the count yet.
      return ErasureState.of(summary(entry));
    }
    return ErasureState.of(
        pending, weakened().contains(entry.id), !pending && isRetained(entry.id));
  }

  /** The positions of the erasures that have a weaker store, and of some reopenings. */
  public Positions weakened() {
    return completion.weakened();
  }

  /** Whether every store in service is fenced. Otherwise no erasure is complete. */
  public boolean allFenced() {
    return completion
        .registry()
        .active()
        .allMatch(store -> StoreLevel.of(store.getHosting()) == StoreLevel.FENCED);
  }

  /** An erasure's status, without each store's progress or the date of its completion. */
  public Erasure summary(Entry entry) {
    return summary(entry, completion.duties(entry.id, entry.subject)).build();
  }

  /**
   * When it first waited for no store, or 0 if it always has. Rows may have been kept by rule for
   * longer.
   */
  public long firstAnsweredAtMs(Entry entry) {
    return firstAnsweredAtMs(entry, completion.duties(entry.id, entry.subject));
  }

  private long firstAnsweredAtMs(Entry entry, List<Duty> duties) {
    long atMs = completion.firstAnsweredAtMs(duties);
    return noSoonerThanAsked(entry, atMs);
  }

  /** The stores' clocks may be behind the authority's. */
  private static long noSoonerThanAsked(Entry entry, long atMs) {
    return atMs == 0 ? 0 : Math.max(atMs, entry.intent.getAtMs());
  }

  public Erasure describe(Entry entry) {
    return describe(entry, duty -> false);
  }

  /**
   * What a report says of an erasure. It makes one read for each store's first confirmation, and
   * none for its counts or purges.
   *
   * @param erasure has only the times of the request and the first answer, the kept rows, and the
   *     pending and weaker stores
   */
  public record Outline(Erasure erasure, int lapses) {}

  public Outline outline(Entry entry) {
    List<Duty> duties = completion.duties(entry.id, entry.subject);
    Erasure.Builder erasure =
        Erasure.newBuilder()
            .setId(entry.id)
            .setRequestedAtMs(RequestTerms.undated(entry.intent) ? 0 : requestedAtMs(entry))
            .setFirstAnsweredAtMs(firstAnsweredAtMs(entry, duties))
            .addAllPendingStores(duties.stream().filter(Duty::pending).map(Duty::name).toList())
            .addAllWeakerStores(duties.stream().filter(Duty::weaker).map(Duty::name).toList());
    return new Outline(
        new Remainders(completion).summarise(erasure, duties).build(),
        duties.stream().mapToInt(Duty::lapses).sum());
  }

  /**
   * For the call that has just made the erasure. The hubs' stores that it waits for are shown as
   * they stood then, so that hundreds of them cost no read.
   */
  public Erasure describeNew(Entry entry) {
    return describe(entry, duty -> duty.store().hasHosting() && duty.pending() && !duty.faulty());
  }

  private Erasure describe(Entry entry, Predicate<Duty> notBegun) {
    List<Duty> duties = completion.duties(entry.id, entry.subject);
    Erasure.Builder erasure = summary(entry, duties);
    List<Duty> begun = new ArrayList<>();
    for (Duty duty : duties) {
      if (notBegun.test(duty)) {
        erasure.putStores(
            duty.name(), StoreProgress.newBuilder().setLevel(duty.level().text()).build());
      } else {
        begun.add(duty);
        erasure.putStores(duty.name(), completion.progress(duty));
      }
    }
    if (begun.size() == duties.size()) {
      erasure.setFirstAnsweredAtMs(firstAnsweredAtMs(entry, duties));
    }
    if (erasure.getFirstAnsweredAtMs() != 0) {
      erasure.setFirstCompletedAtMs(
          noSoonerThanAsked(entry, completion.firstCompletedAtMs(duties)));
    }
    return new Remainders(completion).describe(erasure, begun).build();
  }

  /**
   * A store that was registered late sweeps all of a subject's erasures together, and may report
   * the rows under any one of them.
   */
  private static boolean sweptTogether(Positions history, List<Duty> duties) {
    return history.size() > 2
        && duties.stream()
            .anyMatch(
                duty -> duty.store().getRegistered().getPosition() >= history.lowest(2).last());
  }

  private static List<String> pendingNodes(List<Duty> duties) {
    return duties.stream()
        .filter(Duty::pending)
        .flatMap(duty -> duty.copies().pending().map(Member::name).distinct().sorted())
        .toList();
  }

  public ErasureIds ids() {
    return controls.ids();
  }

  /** A request that was held is older than its tombstone. */
  public long requestedAtMs(Entry entry) {
    if (entry.intent.getRequestedAtMs() != 0) {
      return entry.intent.getRequestedAtMs();
    }
    return controls
        .holds()
        .request(entry.intent.getRequest())
        .filter(request -> request.getErasureId() == entry.id)
        .map(HeldRequest::getAtMs)
        .orElse(entry.intent.getAtMs());
  }

  private Erasure.Builder summary(Entry entry, List<Duty> duties) {
    Positions history = of(entry.subject);
    Erasure.Builder erasure =
        Erasure.newBuilder()
            .setId(entry.id)
            .setSubject(entry.subject)
            .setGeneration(entry.generation)
            .setRequestedBy(entry.intent.getBy())
            .setRequestedAtMs(RequestTerms.undated(entry.intent) ? 0 : requestedAtMs(entry))
            .addAllPendingStores(duties.stream().filter(Duty::pending).map(Duty::name).toList())
            .addAllPendingNodes(pendingNodes(duties))
            .addAllWrittenOffDisks(
                duties.stream()
                    .flatMap(duty -> ErasureHistories.writtenOff(duty.copies()))
                    .toList())
            .addAllUnconfirmedStores(
                duties.stream().filter(Duty::unconfirmed).map(Duty::name).toList())
            .addAllWeakerStores(duties.stream().filter(Duty::weaker).map(Duty::name).toList())
            .setNothingFound(!sweptTogether(history, duties) && completion.nothingFound(duties));
    history.stream()
        .filter(position -> position > entry.id)
        .limit(1)
        .mapToObj(completion.records()::intent)
        .forEach(
            reopening ->
                erasure.setReopenedAtMs(reopening.getAtMs()).setReopenedBy(reopening.getBy()));
    new Remainders(completion).summarise(erasure, duties);
    if (erasure.getRetainedCount() > 0 && !controls.holds().activeOn(entry.subject).isEmpty()) {
      Remainders.markHeld(erasure);
    }
    return erasure;
  }

  /** Whether a store keeps rows of this erasure, which is only settled until they have gone. */
  public boolean isRetained(long id) {
    return completion.records().inspections().isRetained(id);
  }

  /** The revision at which a due date last changed, or 0. */
  public long dueDatesChangedIn() {
    return controls.records().stampOf(DueDates.CHANGED);
  }

  public Map<Long, Long> retainedChanges() {
    return completion.records().inspections().retainedChanges();
  }

  public long retainedCount() {
    return completion.records().inspections().retainedCount();
  }

  /** The newest erasures with kept rows from {@code first} to {@code last}, up to a limit. */
  public Positions retained(long first, long last, int limit) {
    return completion.records().inspections().retained(first, Math.min(last, end), limit);
  }
}
