package dev.cenotaph.hub;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.hub.connector.UnfencedStore;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.StoreCalls;
import dev.cenotaph.protocol.v1.Testimony;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A counted or attested store as the saga's engine and verifier.
 *
 * <p>Such a store deletes whatever rows a subject has when a call arrives. So each call is
 * announced to the authority first, which refuses it for a reopened subject, and otherwise reopens
 * nobody until it hears that the call has ended. Only the authority keeps the store's progress.
 */
final class UnfencedSweeper implements StoreWork {
  private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofDays(1);

  /** Only whether a subject has any row decides what is done, and a whole count may never end. */
  private static final long ENOUGH_ROWS = 1000;

  private final Sweeper.Setting setting;
  private final MarkedStore.Opener directory;
  private final LongSupplier epochMillis;
  private final Hosting hosting;
  private final boolean counts;
  private final Turns turns = new Turns();

  // These four are for the engine loop only.
  private final LongSweeps longSweeps = new LongSweeps();

  /** The subjects that the store has begun and not finished, with the pause that it asked for. */
  private final Map<String, Duration> unfinished = new HashMap<>();

  /** Erasures that were done with so many rows that the saga will ask once more. */
  private final Set<Long> doneAtTheLimit = new HashSet<>();

  /** The subjects of the last sweep for which the store gave no final number of rows. */
  private final Set<String> uncounted = new HashSet<>();

  UnfencedSweeper(Sweeper.Setting setting, MarkedStore.Opener directory, LongSupplier epochMillis) {
    this.setting = setting;
    this.directory = directory;
    this.epochMillis = epochMillis;
    hosting = setting.listed().get().getHosting();
    counts = StoreLevel.of(hosting) == StoreLevel.COUNTED;
  }

  @Override
  public void announceWith(Guest.Announcer authority) {
    turns.askWith(authority);
  }

  /** The authority shuts them out, by refusing their announcements. */
  @Override
  public void shutOutEarlierWriters() throws StoreFailure {
    check();
  }

  @Override
  public boolean held() {
    return true;
  }

  /** A store is given only the identifiers that an operator has allowed it. */
  @Override
  public void check() throws StoreFailure {
    if (!hosting.getNeedsList().containsAll(store().needs())) {
      throw new StoreFailure(Hubs.LACKS_NEEDS);
    }
  }

  @Override
  public void commit(Positions progress) {}

  @Override
  public Positions progress() {
    return Positions.NONE;
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    return Swept.rows(step(targets, limit));
  }

  @Override
  public List<Swept> step(List<Target> targets, int limit) throws IOException {
    uncounted.clear();
    Map<String, Long> removed = new HashMap<>();
    for (List<Erased> batch :
        setting.batches(setting.standing(targets.stream().map(Target::subject)))) {
      setting
          .erases()
          .call(
              Lists.transform(batch, Erased::subject),
              () -> {
                sweepBatch(batch, limit, removed);
                return true;
              });
    }
    List<Swept> answers = new ArrayList<>();
    for (Target one : targets) {
      long rows = requireNonNullElse(removed.remove(one.subject()), 0L);
      Duration pause = unfinished.get(one.subject());
      Swept answer;
      if (pause == null) {
        answer = Swept.ofCount(rows, limit);
      } else {
        answer = pause.isZero() ? Swept.more(rows) : Swept.waiting(rows, pause);
      }
      answers.add(counts && !uncounted.contains(one.subject()) ? answer : answer.uncounted());
    }
    return answers;
  }

  private void sweepBatch(List<Erased> batch, int limit, Map<String, Long> removed)
      throws StoreFailure {
    StoreCalls.Builder unasked = StoreCalls.newBuilder();
    StoreCalls.Builder opening = StoreCalls.newBuilder();
    Map<Long, UnfencedStore.Request> requests = new LinkedHashMap<>();
    batch.forEach(one -> unasked.addAllNotChecked(reopenedErasures(one.subject())));
    int reopened = unasked.getNotCheckedCount();
    for (Erased one : worthACall(batch)) {
      Map<String, JsonNode> identifiers =
          hosting.getNeedsCount() == 0
              ? Map.of()
              : Identifiers.fetch(directory, one, hosting.getNeedsList());
      if (identifiers.isEmpty() && hosting.getNeedsCount() > 0) {
        unasked.addNotChecked(one.position());
        if (Identifiers.isUnknown(directory, one.subject())) {
          unasked.addUnknownToDirectory(one.position());
        }
      } else {
        sharers(identifiers).ifPresent(live -> opening.putSharedWith(one.position(), live));
        requests.put(
            one.position(), new UnfencedStore.Request(one.subject(), one.tombstone(), identifiers));
      }
    }
    if (unasked.getNotCheckedCount() > reopened) {
      unasked.setDirectoryBeats(Identifiers.beats(directory));
    }
    if (!turns.announce(unasked).isEmpty()) {
      throw Identifiers.lost();
    }
    Set<Long> spared = turns.announce(opening.addAllOpening(requests.keySet()));
    requests.keySet().removeAll(spared);
    if (spared.stream().anyMatch(opening::containsSharedWith)) {
      turns.announce(StoreCalls.newBuilder().addAllEnded(requests.keySet()));
      throw new StoreFailure(
          "another subject with the same identifier is under a legal hold, or the holds are unconfirmed. The store is asked once that has ended, and the brakes have let that subject go");
    }
    Iterator<UnfencedStore.Answer> answers = call(requests, limit).iterator();
    batch.forEach(one -> unfinished.remove(one.subject()));
    for (var request : requests.entrySet()) {
      UnfencedStore.Answer answer = answers.next();
      String subject = request.getValue().subject();
      removed.put(subject, Math.max(0, answer.removed()));
      if (answer.removed() == UnfencedStore.UNCOUNTED
          || answer.status() == UnfencedStore.Status.WAITING) {
        uncounted.add(subject);
      }
      if (answer.status() == UnfencedStore.Status.DONE) {
        longSweeps.finished(subject);
        if (answer.removed() >= limit && counts) {
          doneAtTheLimit.add(request.getKey());
        }
      } else {
        unfinished.put(subject, pauseAfter(answer));
        if (pauseAfter(answer).isZero()) {
          longSweeps.removedChunk(subject, this::wholeCount);
        }
      }
    }
  }

  /**
   * The store knows a person only by the identifiers, so it erases every subject that has them. The
   * call is announced with the live ones, so a hold on one either stops it or learns of it.
   */
  private Optional<String> sharers(Map<String, JsonNode> identifiers) throws StoreFailure {
    Set<String> live = Identifiers.holders(directory, identifiers);
    live.removeIf(other -> Generations.isTombstone(setting.fences().generation(other)));
    return live.isEmpty() ? Optional.empty() : Optional.of(String.join(" ", live));
  }

  private long wholeCount(String subject) throws StoreFailure {
    long rows = store().count(List.of(subject), ENOUGH_ROWS).get(0).rows();
    return rows == ENOUGH_ROWS ? UnfencedStore.UNCOUNTED : rows;
  }

  /** A counted store is not asked to delete the millions of earlier subjects that it never knew. */
  private List<Erased> worthACall(List<Erased> batch) throws StoreFailure {
    Predicate<Erased> countFirst =
        one ->
            counts
                && !unfinished.containsKey(one.subject())
                && (one.before(hosting) || doneAtTheLimit.contains(one.position()));
    Map<String, Long> rows = rows(batch.stream().filter(countFirst).toList());
    batch.forEach(one -> doneAtTheLimit.remove(one.position()));
    return batch.stream()
        .filter(one -> stands(one) && rows.getOrDefault(one.subject(), 1L) > 0)
        .toList();
  }

  /** Makes a call that has been announced, and reports its end if that is seen. */
  private List<UnfencedStore.Answer> call(Map<Long, UnfencedStore.Request> requests, int limit)
      throws StoreFailure {
    if (requests.isEmpty()) {
      return List.of();
    }
    StoreCalls.Builder ended = StoreCalls.newBuilder().addAllEnded(requests.keySet());
    List<UnfencedStore.Answer> answers;
    try {
      answers = store().erase(List.copyOf(requests.values()), limit);
    } catch (StoreFailure e) {
      if (!e.mayStillRun()) {
        turns.announce(ended);
      }
      throw e;
    }
    Iterator<UnfencedStore.Answer> each = answers.iterator();
    requests.forEach(
        (position, request) -> ended.putAnswers(position, testimony(request, each.next())));
    turns.announce(ended);
    return answers;
  }

  /** A reference is kept for good, so an identifier that the store repeats in it is left out. */
  private Testimony testimony(UnfencedStore.Request request, UnfencedStore.Answer answer) {
    boolean waits = answer.status() == UnfencedStore.Status.WAITING;
    return Testimony.newBuilder()
        .setReference(Identifiers.hide(request.identifiers().values(), answer.reference()))
        .setWaitingUntilMs(waits ? epochMillis.getAsLong() + pauseAfter(answer).toMillis() : 0)
        .build();
  }

  /** Nothing shows whether an attested store that has more is getting on, so it is not hurried. */
  private Duration pauseAfter(UnfencedStore.Answer answer) {
    return counts && answer.status() == UnfencedStore.Status.MORE
        ? Duration.ZERO
        : Comparators.min(LONGEST_PAUSE, Comparators.max(SHORTEST_PAUSE, answer.retryAfter()));
  }

  private List<Long> reopenedErasures(String subject) {
    long[] history = setting.fences().history(subject);
    return IntStream.range(0, history.length / 2).mapToObj(i -> history[2 * i]).toList();
  }

  /** An attested store, and a reopened subject, have no row that could hold an erasure up. */
  @Override
  public long[] count(List<Target> targets) throws StoreFailure {
    Map<String, ReadableStore.Count> found =
        counts ? look(setting.standing(targets.stream().map(Target::subject))) : Map.of();
    if (found.values().stream().anyMatch(count -> !count.kept().isEmpty())) {
      throw new StoreFailure(
          "it keeps rows of the subject, which only a fenced store can put on a certificate. Raise its level with cenotaph store level");
    }
    Map<String, Long> rows = Maps.transformValues(found, ReadableStore.Count::rows);
    StoreCalls.Builder unasked = StoreCalls.newBuilder();
    targets.stream()
        .filter(one -> counts && !rows.containsKey(one.subject()))
        .forEach(one -> unasked.addAllNotChecked(reopenedErasures(one.subject())));
    turns.announce(unasked);
    return targets.stream().mapToLong(one -> rows.getOrDefault(one.subject(), 0L)).toArray();
  }

  @Override
  public long recount(Target target) throws StoreFailure {
    if (!Generations.isTombstone(setting.fences().generation(target.subject()))) {
      throw new StoreFailure(
          "it has no fence, and cannot tell a reopened subject's old rows from new ones");
    }
    return store().count(List.of(target.subject()), ENOUGH_ROWS).get(0).withKept();
  }

  @Override
  public @Nullable RowScan patrol() {
    return counts ? new Recount(this, this::withRows, setting) : null;
  }

  List<RowScan.Row> withRows(Stream<String> subjects) throws StoreFailure {
    List<Erased> all = setting.standing(subjects);
    Map<String, Long> rows = rows(all);
    return all.stream()
        .filter(one -> rows.getOrDefault(one.subject(), 0L) > 0 && stands(one))
        .map(one -> one.rowsUnder(ReadableStore.NO_GUARD))
        .toList();
  }

  private Map<String, Long> rows(List<Erased> subjects) throws StoreFailure {
    return Maps.transformValues(look(subjects), ReadableStore.Count::withKept);
  }

  /** Leaves out the subjects that have been reopened. */
  private Map<String, ReadableStore.Count> look(List<Erased> subjects) throws StoreFailure {
    Map<String, ReadableStore.Count> all = new HashMap<>();
    for (List<String> batch :
        setting.batches(subjects.stream().filter(this::stands).map(Erased::subject).toList())) {
      Iterator<ReadableStore.Count> found =
          setting.counts().call(batch, () -> store().count(batch, ENOUGH_ROWS)).iterator();
      batch.forEach(subject -> all.put(subject, found.next()));
    }
    return all;
  }

  private boolean stands(Erased erasure) {
    return Generations.isTombstone(setting.fences().generation(erasure.subject()));
  }

  private UnfencedStore store() throws StoreFailure {
    return setting.opener().open().as(UnfencedStore.class);
  }
}
