package dev.cenotaph.bench.load;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Via;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The requests that look for a subject's rows. Each puts what it finds in the history. */
public final class Probes {
  /** Enough for calls of many subjects each. */
  public static final int SUBJECTS_COUNTED_AT_ONCE = 2048;

  private static final int PAGE_ROWS = 100;
  private static final int EXPORTS_AT_ONCE = 16;
  private static final double EARLIER_CHECK_GAP_S = 0.2;
  private static final ObjectReader EXPORTED_ROWS =
      Json.MAPPER.readerFor(JsonNode.class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final Run run;
  private final Clients clients;
  private final Operator operator;
  private final Map<Copy, Counts> counts = new ConcurrentHashMap<>();
  private final Semaphore exports = new Semaphore(EXPORTS_AT_ONCE);

  private record Copy(int shard, int node) {}

  public Probes(Run run, Clients clients, Operator operator) {
    this.run = run;
    this.clients = clients;
    this.operator = operator;
  }

  CompletableFuture<Void> read(StoreClient client, int store, int subject) {
    long sentUs = run.clock.nowUs();
    return client
        .list(run.names.subject(subject), "", PAGE_ROWS)
        .thenAccept(
            page -> {
              page.getRowsList().stream()
                  .mapToLong(Row::getGeneration)
                  .min()
                  .ifPresent(oldest -> served(subject, store, Via.READ, oldest, sentUs));
              if (page.getNext().isEmpty()) {
                run.history.add(
                    new Event.Listed(
                        subject, store, page.getRowsCount(), sentUs, run.clock.nowUs()));
              }
            });
  }

  public CompletableFuture<Void> read(int store, int subject) {
    return read(clients.checking(store), store, subject);
  }

  /** One copy's raw count, which is the subject's last if the final scan is over. */
  public CompletableFuture<Long> count(Shard shard, int node, int subject, boolean last) {
    return counts
        .computeIfAbsent(
            new Copy(shard.number(), node), copy -> new Counts(run, clients, shard.store(), node))
        .count(subject, last);
  }

  /**
   * Looks for the subjects that set-up erased, until warm-up ends. The bench's own checks then no
   * longer run for the first time in the measured seconds. See journal/bad-seconds.md.
   */
  public void checkEarlierErasures() throws InterruptedException {
    for (int i = 0; i < run.workload.subjects().alreadyErased(); i++) {
      double atS = i * EARLIER_CHECK_GAP_S - run.workload.warmupS();
      if (atS >= 0) {
        return;
      }
      run.clock.sleepUntil(run.clock.atUs(atS));
      readEverywhere(run.population.erased(i));
      run.tasks.watch(countEverywhere(run.population.erased(i)));
    }
  }

  /** Reads a subject from every store and, unless too many exports are waiting, exports it. */
  void readEverywhere(int subject) {
    for (int store : run.stores.all().toArray()) {
      if (!run.health.down(run.owner(store, subject))) {
        CompletableFuture<Void> unused = read(store, subject);
      }
    }
    if (exports.tryAcquire()) {
      run.tasks.attempt(() -> export(subject)).whenComplete((done, failure) -> exports.release());
    }
  }

  CompletableFuture<Void> countEverywhere(int subject) {
    return countIn(run.stores.all(), subject);
  }

  /** Counts the subject's rows in each store that its erasure does not name as pending. */
  CompletableFuture<Void> countWhereConfirmed(int subject, Erasure erasure) {
    long seenUs = run.clock.nowUs();
    Set<Integer> confirmed =
        run.stores
            .all()
            .filter(store -> !erasure.getPendingStoresList().contains(run.stores.name(store)))
            .boxed()
            .collect(Collectors.toSet());
    confirmed.forEach(
        store ->
            run.history.add(new Event.Confirmed(subject, store, erasure.getGeneration(), seenUs)));
    run.meters.partialsSeen.add(erasure.getPendingStoresCount() > 0 ? 1 : 0);
    return countIn(confirmed.stream().mapToInt(Integer::intValue), subject);
  }

  /** Rows that came before an export broke off were served all the same. */
  private void export(int subject) throws IOException {
    long sentUs = run.clock.nowUs();
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try {
      operator.export(run.names.subject(subject), lines);
      run.meters.exportsAnswered.increment();
    } finally {
      try (MappingIterator<JsonNode> rows = EXPORTED_ROWS.readValues(lines.toByteArray())) {
        while (rows.hasNextValue()) {
          JsonNode row = rows.nextValue();
          int store = run.stores.number(row.path("store").asText());
          served(subject, store, Via.EXPORT, row.path("generation").asLong(), sentUs);
        }
      }
    }
  }

  private void served(int subject, int store, Via via, long generation, long sentUs) {
    run.history.add(new Event.Served(subject, store, via, generation, sentUs, run.clock.nowUs()));
  }

  /** Asks every copy that is not known to be down. Getting no answer is not a violation. */
  private CompletableFuture<Void> countIn(IntStream stores, int subject) {
    return CompletableFuture.allOf(
            stores
                .mapToObj(store -> run.owner(store, subject))
                .flatMap(
                    shard ->
                        shard.nodes().stream()
                            .filter(node -> !run.health.down(node))
                            .map(node -> count(shard, node, subject, false)))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(unanswered -> null);
  }
}
