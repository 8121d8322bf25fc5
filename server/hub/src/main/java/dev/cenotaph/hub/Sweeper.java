package dev.cenotaph.hub;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.participant.RememberedEngine;
import dev.cenotaph.participant.RetainingEngine;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.v1.HostedStore;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.PositionSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A guarded store as the saga's engine and verifier, for one incarnation.
 *
 * <p>A sweep raises the subject's guard to its tombstone, which waits for the writes that were
 * admitted earlier, and turns away those that come later. Erasures from before the store joined
 * have no such writes. They are counted first, so that the store gets no guard for the millions of
 * subjects that it never knew, and so that no reopened subject loses a row unasked.
 */
final class Sweeper implements StoreWork, RememberedEngine, RetainingEngine {
  /**
   * A guard that is further above its tombstone is a fault, and no trace of a forgotten reopening.
   */
  private static final int MOST_FORGOTTEN_FENCES = 8;

  private static final int MOST_DIRECTORY_ROWS = 10_000;

  /**
   * What outlasts an incarnation. {@code listed} gives the authority's latest word on the store.
   */
  record Setting(
      FenceLog fences,
      LongSupplier horizon,
      Supplier<HostedStore> listed,
      MarkedStore.Opener opener,
      Breaker erases,
      Breaker counts) {
    List<Erased> standing(Stream<String> subjects) {
      long through = horizon.getAsLong();
      return subjects.distinct().map(subject -> Erased.of(subject, fences, through)).toList();
    }

    <T> List<List<T>> batches(List<T> all) throws StoreFailure {
      return all.isEmpty() ? List.of() : Lists.partition(all, opener.open().can().batch());
    }
  }

  /** A target's count, of which {@code rows} keep its erasure partial. */
  record Verified(Erased erasure, ReadableStore.Count count, long rows) {}

  private final Setting setting;
  private final MarkedStore store;
  private final Pulse pulse;
  private final TableWatch tables;
  private final GuardPass guards;
  private final LongSweeps longSweeps = new LongSweeps();
  private final Turns turns = new Turns();
  private final KeptRows keptRows = new KeptRows();
  private final Expiries expiries = new Expiries(System::currentTimeMillis);

  Sweeper(Setting setting, MarkedStore store) {
    this.setting = setting;
    this.store = store;
    pulse = new Pulse(store, System::nanoTime);
    tables = new TableWatch(setting);
    guards = new GuardPass(setting, store, this::beforeGuards);
  }

  GuardPass guards() {
    return guards;
  }

  /** A directory's restored rows must not pass for those that its later erasure waits to use. */
  private void beforeGuards(List<Erased> subjects) throws StoreFailure {
    if (setting.listed.get().getHosting().getDirectory()) {
      sweepEarlierGenerations(Set.copyOf(subjects), MOST_DIRECTORY_ROWS);
    }
  }

  TableWatch tables() {
    return tables;
  }

  @Override
  public boolean held() {
    return store.held();
  }

  @Override
  public void check() throws StoreFailure {
    store.check();
    pulse.beatIfDue();
  }

  /** A restored service is swept again and served, however old it is. */
  @Override
  public void requireHeir(ByteString history) {}

  @Override
  public void inherit(ByteString history, Keeper keeper) {
    pulse.inherit(history, keeper);
  }

  @Override
  public boolean mayHaveLostRows() {
    return pulse.wentBack();
  }

  @Override
  public void announceWith(Guest.Announcer announcer) {
    turns.askWith(announcer);
  }

  @Override
  public void shutOutEarlierWriters() throws StoreFailure {
    store.take();
  }

  @Override
  public void commit(Positions progress) throws StoreFailure {
    store.save(progress);
  }

  @Override
  public Positions progress() throws StoreFailure {
    return store.progress();
  }

  @Override
  public void remind(Map<Long, Long> dueAtMsByPosition) {
    keptRows.reportedKept(dueAtMsByPosition.keySet());
  }

  @Override
  public void dropReminders(Positions positions) {
    keptRows.reportedNone(positions);
  }

  @Override
  public Positions due(long throughMs, int limit) {
    return keptRows.due(limit).plus(expiries.due(limit));
  }

  /** Only {@link #expire} deletes kept rows. */
  @Override
  public boolean asksAboutHolds() {
    return true;
  }

  Expiries expiries() {
    return expiries;
  }

  boolean hasSeenKeptRows() {
    return keptRows.everSeen();
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    return Swept.rows(step(targets, limit));
  }

  @Override
  public List<Swept> step(List<Target> targets, int limit) throws IOException {
    HostedStore listed = setting.listed.get();
    List<Erased> all = setting.standing(targets.stream().map(Target::subject));
    Hosting hosting = listed.getHosting();
    if (hosting.getDirectory()) {
      List<Erased> ready = turns.ready(all);
      sweepEarlierGenerations(Sets.difference(Set.copyOf(all), Set.copyOf(ready)), limit);
      all = ready;
    }
    Map<String, ReadableStore.Count> brought =
        look(
            all.stream()
                .filter(one -> one.before(hosting) || one.reopenedBefore(hosting))
                .toList());
    List<GuardedStore.Target> old = new ArrayList<>();
    List<GuardedStore.Target> kept = new ArrayList<>();
    for (Erased one : all) {
      ReadableStore.Count count = brought.get(one.subject());
      if (count != null && oldRows(one, count) == 0 && !keepsUndatedRows(one, count)) {
        if (!one.before(hosting)) {
          // A hub may have admitted a write while the store was at a lower level.
          kept.add(new GuardedStore.Target(one.subject(), one.tombstone()));
        }
        continue;
      }
      if (!one.reopenedBefore(hosting) || turns.mayDelete(one, setting)) {
        if (one.reopenedBefore(hosting)) {
          store.callOld(one.position());
        }
        old.add(new GuardedStore.Target(one.subject(), one.tombstone()));
      } else if (names(listed.getDirectives().getNewRows(), one)
          && turns.refused(List.of(one)).isEmpty()) {
        kept.add(new GuardedStore.Target(one.subject(), one.tombstone() + 1));
      } else {
        throw undated(one, hosting, requireNonNull(count).withKept());
      }
    }
    erase(kept, 0);
    Map<String, Long> removed = erase(old, limit);
    expire(all, limit).forEach((subject, rows) -> removed.merge(subject, rows, Long::sum));
    ListMultimap<String, Target> asked = Multimaps.index(targets, Target::subject);
    List<Erased> ordered =
        all.stream()
            .filter(one -> asked.get(one.subject()).stream().anyMatch(one::isExceededBy))
            .toList();
    removed.putAll(eraseNewer(ordered, limit));
    for (Erased one : all) {
      if (removed.getOrDefault(one.subject(), 0L) < limit) {
        longSweeps.finished(one.subject());
      } else {
        longSweeps.removedChunk(
            one.subject(), subject -> requireNonNull(look(List.of(one)).get(subject)).rows());
      }
    }
    List<Swept> answers = new ArrayList<>();
    for (Target one : targets) {
      long rows = requireNonNullElse(removed.remove(one.subject()), 0L);
      Duration pause = turns.pauseFor(one.subject());
      answers.add(pause.isZero() ? Swept.ofCount(rows, limit) : Swept.waiting(rows, pause));
    }
    return answers;
  }

  /** Deletes the kept rows that are due, unless the authority knows of a hold on them. */
  private Map<String, Long> expire(List<Erased> all, int limit) throws StoreFailure {
    List<Erased> ripe = all.stream().filter(one -> expiries.isRipe(one.position())).toList();
    Set<Long> held = turns.held(ripe);
    Map<String, Long> removed =
        erase(
            ripe.stream()
                .filter(one -> !held.contains(one.position()))
                .map(one -> new GuardedStore.Target(one.subject(), one.tombstone(), true))
                .toList(),
            limit);
    ripe.forEach(one -> expiries.tried(one.position(), !held.contains(one.position())));
    return removed;
  }

  /**
   * The guard stays where it is, since the protocol lowers none. It still turns late writes away.
   */
  private Map<String, Long> eraseNewer(List<Erased> ordered, int limit) throws StoreFailure {
    Map<String, ReadableStore.Count> counts = look(ordered);
    List<Long> positions = new ArrayList<>();
    List<GuardedStore.Target> targets = new ArrayList<>();
    for (Erased one : ordered) {
      ReadableStore.Count count = requireNonNull(counts.get(one.subject()));
      if (isNewer(one, count)) {
        positions.add(one.position());
        targets.add(new GuardedStore.Target(one.subject(), count.generation()));
      }
    }
    return turns.withoutReopening(positions, () -> erase(targets, limit));
  }

  /** No guard is raised over kept rows, so those under a reopened subject's own guard are new. */
  List<ReadableStore.Kept> keptOf(Erased one, ReadableStore.Count count) {
    return count.generation() > one.tombstone() && !isNewer(one, count) ? List.of() : count.kept();
  }

  private boolean keepsUndatedRows(Erased one, ReadableStore.Count count) throws StoreFailure {
    return one.reopenedAt() != 0
        && !keptOf(one, count).isEmpty()
        && fateOfKept(one, count) == Fences.Fate.DISPUTED;
  }

  /** An answer of old leaves kept rows until their date, and a later one of new overrules it. */
  private Fences.Fate fateOfKept(Erased one, ReadableStore.Count count) throws StoreFailure {
    HostedStore listed = setting.listed.get();
    boolean calledOld =
        one.reopenedAt() != 0
            && store.calledOld().contains(one.position())
            && !names(listed.getDirectives().getNewRows(), one);
    return one.fateOf(count.generation(), listed.getHosting(), erasure -> calledOld);
  }

  /** Whether the guard shows a reopening that a recovery of the authority has forgotten. */
  private boolean isNewer(Erased one, ReadableStore.Count count) {
    long ahead = count.generation() - one.tombstone();
    return ahead > 0
        && ahead <= MOST_FORGOTTEN_FENCES
        && setting.fences.generation(one.subject()) == one.tombstone();
  }

  /** The rows that keep the erasure partial, newer ones included. */
  private long rowsLeft(Erased one, ReadableStore.Count count) {
    return isNewer(one, count) ? count.rows() : oldRows(one, count);
  }

  /** The same, but newer ones only if the target reaches their generation. */
  private long rowsWithin(Target target, Erased one, ReadableStore.Count count) {
    return target.throughGeneration() < count.generation()
        ? oldRows(one, count)
        : rowsLeft(one, count);
  }

  /** Rows that a restore has brought back from before an earlier erasure wait for no turn. */
  private void sweepEarlierGenerations(Set<Erased> waiting, int limit) throws StoreFailure {
    erase(
        waiting.stream()
            .filter(
                one ->
                    one.again()
                        && !Erased.of(one.subject(), setting.fences, one.position() - 1)
                            .reopenedBefore(setting.listed.get().getHosting()))
            .map(one -> new GuardedStore.Target(one.subject(), one.tombstone() - 2))
            .toList(),
        limit);
  }

  @Override
  public long[] count(List<Target> targets) throws StoreFailure {
    return verify(targets).stream().mapToLong(Verified::rows).toArray();
  }

  List<Verified> verify(List<Target> targets) throws StoreFailure {
    Hosting hosting = setting.listed.get().getHosting();
    Map<String, Function<Target, Verified>> bySubject = new HashMap<>();
    for (List<Erased> batch :
        setting.batches(setting.standing(targets.stream().map(Target::subject)))) {
      setting.counts.call(
          Lists.transform(batch, Erased::subject),
          () -> {
            Iterator<ReadableStore.Count> counts = ask(batch).iterator();
            for (Erased one : batch) {
              ReadableStore.Count count = counts.next();
              if (count.rows() == 0
                  && count.generation() < one.tombstone()
                  && !one.before(hosting)
                  && turns.pauseFor(one.subject()).isZero()) {
                throw new StoreFailure(
                    "the subject's guard is below its tombstone, so a late write could land");
              }
              bySubject.put(
                  one.subject(),
                  target -> new Verified(one, count, rowsWithin(target, one, count)));
            }
            return true;
          });
    }
    List<Verified> found =
        targets.stream()
            .map(one -> requireNonNull(bySubject.get(one.subject())).apply(one))
            .toList();
    requireSameData(found.stream().anyMatch(one -> one.rows > 0));
    return found;
  }

  @Override
  public RowScan patrol() {
    return new Recount(this, this::withRows, setting);
  }

  private List<RowScan.Row> withRows(Stream<String> subjects) throws StoreFailure {
    List<Erased> all = setting.standing(subjects);
    Map<String, ReadableStore.Count> counts = look(all);
    List<RowScan.Row> found =
        all.stream()
            .filter(one -> rowsLeft(one, requireNonNull(counts.get(one.subject()))) > 0)
            .map(one -> one.rowsUnder(requireNonNull(counts.get(one.subject())).generation()))
            .toList();
    requireSameData(!found.isEmpty());
    return found;
  }

  /** Rows that a restore has brought back are for the next incarnation, and are no lapse. */
  private void requireSameData(boolean foundRows) throws StoreFailure {
    if (foundRows) {
      store.check();
    }
  }

  private static long oldRows(Erased subject, ReadableStore.Count count) {
    return count.generation() > subject.tombstone() ? 0 : count.rows();
  }

  static StoreFailure undated(Erased one, Hosting hosting, long rows) {
    String doubt =
        one.reopenedBefore(hosting)
            ? " before the store %s, and has %s rows there"
                .formatted(hosting.hasRaisedAt() ? "was fenced" : "joined", rows)
            : ", and has " + rows + " rows there whose age the store cannot tell";
    return new StoreFailure("the subject was reopened" + doubt + ". " + Hubs.ASKS_ABOUT_ROWS);
  }

  static boolean names(PositionSet erasures, Erased subject) {
    return Positions.from(erasures).contains(subject.position());
  }

  private Map<String, ReadableStore.Count> look(List<Erased> subjects) throws StoreFailure {
    Map<String, ReadableStore.Count> found = new HashMap<>();
    for (List<Erased> batch : setting.batches(subjects)) {
      Iterator<ReadableStore.Count> counts =
          setting.counts.call(Lists.transform(batch, Erased::subject), () -> ask(batch)).iterator();
      batch.forEach(one -> found.put(one.subject(), counts.next()));
    }
    return found;
  }

  /** A higher guard excuses the subject's rows, so it must be one that the subject has had. */
  private List<ReadableStore.Count> ask(List<Erased> batch) throws StoreFailure {
    List<ReadableStore.Count> counts = tables.count(batch.stream().map(Erased::subject).toList());
    for (int i = 0; i < batch.size(); i++) {
      long guard = counts.get(i).generation();
      if (guard > batch.get(i).tombstone()
          && guard > setting.fences.generation(batch.get(i).subject())
          && !isNewer(batch.get(i), counts.get(i))) {
        throw new StoreFailure(
            "the subject's guard is above any generation that the subject has had");
      }
      guards.note(batch.get(i), guard);
      List<ReadableStore.Kept> kept = keptOf(batch.get(i), counts.get(i));
      keptRows.counted(batch.get(i).position(), !kept.isEmpty());
      boolean dead = !kept.isEmpty() && fateOfKept(batch.get(i), counts.get(i)) == Fences.Fate.DEAD;
      expiries.counted(batch.get(i).position(), dead ? kept : List.of());
    }
    return counts;
  }

  private Map<String, Long> erase(List<GuardedStore.Target> targets, int limit)
      throws StoreFailure {
    Map<String, Long> removed = new HashMap<>();
    for (List<GuardedStore.Target> batch : setting.batches(targets)) {
      setting.erases.call(
          Lists.transform(batch, GuardedStore.Target::subject),
          () -> {
            Iterator<GuardedStore.Removal> removals = store.erase(batch, limit).iterator();
            for (GuardedStore.Target target : batch) {
              removed.put(target.subject(), checked(removals.next(), limit));
            }
            return true;
          });
    }
    return removed;
  }

  private static long checked(GuardedStore.Removal removal, int limit) throws StoreFailure {
    boolean plausible = removal.removed() <= (limit == 0 ? 0 : Integer.MAX_VALUE);
    if (!plausible || (!removal.done() && removal.removed() < limit)) {
      throw new StoreFailure(
          "the rows that the store says it removed do not fit the limit that it was given");
    }
    return removal.removed();
  }
}
