package dev.cenotaph.store.api;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.TextSearch;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Store;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Checks the arguments of every call but a write, which the store checks itself. A bad one throws
 * at once. A limit of 0 means the default, and one above a page's is lowered to it.
 */
record Requests(Store store, int shard, MeterRegistry meters) {
  static final Duration DEFAULT_VISIBILITY = Duration.ofSeconds(30);

  private static final Duration MAX_VISIBILITY = Duration.ofHours(12);
  private static final Duration MAX_WAIT = Duration.ofSeconds(20);
  private static final int DEFAULT_MATCHES = 20;
  private static final int MAX_ACKS = 65_536;

  Store.Query<Optional<OpenRow>> get(String subject, String key) {
    Ids.key(key);
    requireOwn(subject);
    return (engine, filter) -> OpenRow.current(engine.get(subject, key, filter), engine, filter);
  }

  Store.Query<Page> list(String subject, String cursor, long limit) {
    requireOwn(subject);
    int rows = rows(limit, Limits.PAGE_ROWS);
    return (engine, filter) -> engine.list(subject, cursor, rows, filter);
  }

  Store.Query<Page> scan(String cursor, long limit) {
    int rows = rows(limit, Limits.PAGE_ROWS);
    return (engine, filter) -> engine.scan(cursor, rows, filter);
  }

  Store.Query<Page> search(String query, long limit) {
    requireKind(StoreKind.SEARCH, "a search store");
    checkArgument(!query.isBlank(), "The query is empty");
    int rows = rows(limit, DEFAULT_MATCHES);
    return (engine, filter) -> new Page(((TextSearch) engine).search(query, rows, filter), "");
  }

  Store.Query<Page> deadLetters(String cursor, long limit) {
    requireKind(StoreKind.QUEUE, "a queue");
    int rows = rows(limit, Limits.PAGE_ROWS);
    return (engine, filter) -> ((JobQueue) engine).deadLetters(cursor, rows, filter);
  }

  /** Any node may be asked: the answer is what it holds, whoever owns the subject. */
  CompletableFuture<Long> count(String subject) {
    return store.count(Ids.subject(subject));
  }

  Store.Query<long[]> countEach(List<String> subjects) {
    checkArgument(
        subjects.size() <= Limits.PAGE_ROWS,
        "One call counts at most %s subjects",
        Limits.PAGE_ROWS);
    List<Target> everyRow =
        subjects.stream().map(subject -> new Target(Ids.subject(subject), Long.MAX_VALUE)).toList();
    return (engine, filter) -> engine.verifier().count(everyRow);
  }

  BoundedReads.Take take(long max, Duration visibility, Duration wait) {
    requireKind(StoreKind.QUEUE, "a queue");
    requireWithin("The visibility", visibility, MAX_VISIBILITY);
    requireWithin("The wait", wait, MAX_WAIT);
    return new BoundedReads.Take(rows(max, 1), visibility, wait);
  }

  CompletableFuture<List<Long>> ack(List<Long> jobIds) {
    requireKind(StoreKind.QUEUE, "a queue");
    checkArgument(jobIds.size() <= MAX_ACKS, "One call may finish at most %s jobs", MAX_ACKS);
    checkArgument(jobIds.stream().allMatch(id -> id > 0), "A job's id is a number from 1 up");
    return store.ack(jobIds);
  }

  int maxValueBytes() {
    return store.spec().kind() == StoreKind.BLOB ? Limits.BLOB_BYTES : Limits.VALUE_BYTES;
  }

  TurnedAway tooLarge() {
    return Messages.turnedAway(
        TurnedAway.Cause.TOO_LARGE,
        "A value in this store may have at most " + maxValueBytes() + " bytes");
  }

  /** Writes that were never judged have no audit event, so this is their only trace. */
  void countTurnedAway(TurnedAway why, int writes) {
    String cause = why.getCause().name().toLowerCase(Locale.ROOT);
    meters.counter("cenotaph.writes.turned.away", "cause", cause).increment(writes);
  }

  /** Counts one such write, and gives its answer. */
  Rejection turnAway(TurnedAway why) {
    countTurnedAway(why, 1);
    return Rejection.newBuilder().setTurnedAway(why).build();
  }

  private void requireKind(StoreKind kind, String what) {
    checkArgument(store.spec().kind() == kind, "%s is not %s", store.spec().name(), what);
  }

  private void requireOwn(String subject) {
    int owner = store.spec().shardMap().shardOf(Ids.subject(subject));
    if (owner != shard) {
      throw new WrongShardException(store.spec().nodeName(owner));
    }
  }

  private static void requireWithin(String what, Duration time, Duration max) {
    checkArgument(
        !time.isNegative() && time.compareTo(max) <= 0,
        "%s must be from 0 to %s seconds",
        what,
        max.toSeconds());
  }

  private static int rows(long asked, int byDefault) {
    checkArgument(asked >= 0, "The number of rows cannot be negative");
    return asked == 0 ? byDefault : (int) Math.min(asked, Limits.PAGE_ROWS);
  }
}
