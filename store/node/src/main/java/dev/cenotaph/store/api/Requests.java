package dev.cenotaph.store.api;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.TextSearch;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Store;
import dev.cenotaph.store.api.BoundedReads.Read;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the arguments of every call but a write, which the store checks itself. A bad one throws
 * at once. A limit of 0 means the default, and one above a page's is lowered to it.
 */
record Requests(Router router, MeterRegistry meters) {
  static final Duration DEFAULT_VISIBILITY = Duration.ofSeconds(30);

  private static final Duration MAX_VISIBILITY = Duration.ofHours(12);
  private static final Duration MAX_WAIT = Duration.ofSeconds(20);
  private static final int DEFAULT_MATCHES = 20;
  private static final int MAX_ACKS = 65_536;

  Read<Optional<OpenRow>> get(String subject, String key) {
    Ids.key(key);
    Store copy = router.bySubject(subject);
    return checked(
        copy,
        (engine, filter, budget) ->
            OpenRow.current(engine.get(subject, key, filter, budget), engine, filter),
        row -> {
          if (row.isEmpty()) {
            router.requireOwner(copy, subject);
          }
        });
  }

  Read<Page> list(String subject, String cursor, long limit) {
    int rows = rows(limit, Limits.PAGE_ROWS);
    Store copy = router.bySubject(subject);
    return checked(
        copy,
        (engine, filter, budget) -> engine.list(subject, cursor, rows, filter, budget),
        page -> router.requireOwner(copy, subject));
  }

  Read<Page> scan(NamedShard shard, String cursor, long limit) {
    int rows = rows(limit, Limits.PAGE_ROWS);
    return byShard(shard, (engine, filter, budget) -> engine.scan(cursor, rows, filter, budget));
  }

  Read<Page> search(NamedShard shard, String query, String cursor, long limit) {
    requireKind(StoreKind.SEARCH, "a search store");
    checkArgument(!query.isBlank(), "The query is empty");
    int rows = rows(limit, DEFAULT_MATCHES);
    return byShard(
        shard,
        (engine, filter, budget) ->
            ((TextSearch) engine).search(query, cursor, rows, filter, budget));
  }

  Read<Page> deadLetters(NamedShard shard, String cursor, long limit) {
    requireKind(StoreKind.QUEUE, "a queue");
    int rows = rows(limit, Limits.PAGE_ROWS);
    return byShard(
        shard,
        (engine, filter, budget) -> ((JobQueue) engine).deadLetters(cursor, rows, filter, budget));
  }

  private Read<Page> byShard(NamedShard shard, Store.Query<Page> query) {
    Store copy = router.byShard(shard.number());
    return checked(copy, query, page -> shard.requireWhole(copy));
  }

  /** A split may come while the query runs and hide rows from it, so the check comes afterwards. */
  private static <T> Read<T> checked(Store copy, Store.Query<T> query, Consumer<T> check) {
    return new Read<>(
        copy,
        (engine, filter, budget) -> {
          T result = query.run(engine, filter, budget);
          check.accept(result);
          return result;
        });
  }

  CompletableFuture<Long> count(String subject, boolean onPrimary, Caller caller) {
    return countEach(null, List.of(subject), onPrimary, caller).thenApply(counts -> counts[0]);
  }

  /** Any copy but the primary may be behind, or empty. */
  CompletableFuture<long[]> countEach(
      @Nullable Long shard, List<String> subjects, boolean onPrimary, Caller caller) {
    checkArgument(
        subjects.size() <= Limits.PAGE_ROWS,
        "One call counts at most %s subjects",
        Limits.PAGE_ROWS);
    Map<Store, List<Integer>> places = new HashMap<>();
    for (int i = 0; i < subjects.size(); i++) {
      String subject = Ids.subject(subjects.get(i));
      Store copy = shard == null ? router.bySubject(subject) : router.byShard(shard);
      places.computeIfAbsent(copy, any -> new ArrayList<>()).add(i);
    }
    BiFunction<Store, List<String>, CompletableFuture<long[]>> count =
        (copy, own) ->
            onPrimary
                ? copy.read(Store.counting(own), caller.waits())
                : copy.count(own, caller.waits());
    long[] counts = new long[subjects.size()];
    return CompletableFuture.allOf(
            places.entrySet().stream()
                .map(each -> countInto(counts, each.getKey(), each.getValue(), subjects, count))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(
            all -> {
              if (shard == null) {
                places.forEach(
                    (copy, own) -> own.forEach(i -> router.requireOwner(copy, subjects.get(i))));
              } else if (onPrimary) {
                // A zero from the wrong shard would read as proof of an erasure.
                checkArgument(
                    subjects.stream().allMatch(router.byShard(shard).portion()::owns),
                    "Shard %s does not have all of these subjects. Ask for their shards again, since a split changes them",
                    shard);
              }
              return counts;
            });
  }

  private static CompletableFuture<Void> countInto(
      long[] counts,
      Store copy,
      List<Integer> places,
      List<String> subjects,
      BiFunction<Store, List<String>, CompletableFuture<long[]>> count) {
    List<String> own = places.stream().map(subjects::get).toList();
    return count
        .apply(copy, own)
        .thenAccept(
            found -> {
              for (int i = 0; i < found.length; i++) {
                counts[places.get(i)] = found[i];
              }
            });
  }

  Store queue(NamedShard shard) {
    requireKind(StoreKind.QUEUE, "a queue");
    Store copy = router.byShard(shard.number());
    shard.requireModulus(copy);
    return copy;
  }

  BoundedReads.Take take(BoundedReads.Jobs from, long max, Duration visibility, Duration wait) {
    requireWithin("The visibility", visibility, MAX_VISIBILITY);
    requireWithin("The wait", wait, MAX_WAIT);
    return new BoundedReads.Take(from, rows(max, 1), visibility, wait);
  }

  CompletableFuture<List<Long>> ack(NamedShard shard, List<Long> jobIds, Acker caller) {
    checkArgument(jobIds.size() <= MAX_ACKS, "One call may finish at most %s jobs", MAX_ACKS);
    jobIds.forEach(Requests::jobId);
    return caller.ack(queue(shard), shard, jobIds);
  }

  static long jobId(long id) {
    checkArgument(id > 0, "A job's id is a number from 1 up");
    return id;
  }

  StoreSpec spec() {
    return router.node().spec();
  }

  int maxValueBytes() {
    return spec().kind() == StoreKind.BLOB ? Limits.BLOB_BYTES : Limits.VALUE_BYTES;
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
    checkArgument(spec().kind() == kind, "%s is not %s", spec().name(), what);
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
