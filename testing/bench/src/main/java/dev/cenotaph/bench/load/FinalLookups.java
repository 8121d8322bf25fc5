package dev.cenotaph.bench.load;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.workload.Plan.Target;
import dev.cenotaph.bench.workload.Population;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.StoreProgress;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Looks up each erased subject once more: its raw count on every copy of every store, its records
 * of intent, and how its erasures stand. Of the subjects that set-up erased, which never had rows,
 * it takes a sample. Where shards have several copies, each also counts a sample of the other
 * subjects.
 */
public record FinalLookups(Run run, Clients clients, Probes probes, Operator operator) {
  /** Each has a blocking HTTP call in flight. */
  public static final int SUBJECTS_AT_ONCE = 64;

  private static final int SAMPLE_OF_SET_UP = 200;

  /** They are drawn by their traffic, so they hold far more than their share of the rows. */
  private static final int SAMPLE_OF_LIVE = 5000;

  /** How long a follower may take to apply what was committed last. */
  private static final Duration LONGEST_APPLY = Duration.ofSeconds(30);

  public void lookUp() throws InterruptedException {
    long agreeByUs = run.clock.nowUs() + LONGEST_APPLY.toNanos() / 1000;
    int fromSetUp = run.workload.subjects().alreadyErased();
    int sample = Math.min(fromSetUp, SAMPLE_OF_SET_UP);
    Throttle counting = new Throttle(run.tasks, Probes.SUBJECTS_COUNTED_AT_ONCE);
    Throttle asking = new Throttle(run.tasks, SUBJECTS_AT_ONCE);
    IntStream.concat(
            run.plan.targets().stream().mapToInt(Target::subject),
            IntStream.range(0, sample).map(i -> run.population.erased(i * (fromSetUp / sample))))
        .forEach(
            subject -> {
              counting.submit(() -> counts(run.stores.all(), subject, agreeByUs));
              asking.submit(() -> intents(subject));
            });
    int[] replicated = run.stores.all().filter(run.stores::replicated).toArray();
    Population.Draw draw = run.population.new Draw(run.random());
    IntStream.generate(draw::live)
        .limit(replicated.length == 0 ? 0 : SAMPLE_OF_LIVE)
        .distinct()
        .forEach(
            subject -> counting.submit(() -> counts(IntStream.of(replicated), subject, agreeByUs)));
    counting.drain();
    asking.drain();
  }

  private CompletableFuture<Void> counts(IntStream stores, int subject, long agreeByUs) {
    return CompletableFuture.allOf(
        stores
            .mapToObj(store -> run.owner(store, subject))
            .map(
                shard ->
                    agreed(shard, subject, agreeByUs)
                        .thenCompose(done -> count(shard, subject, true)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Completes once the copies give one count, or the time is up and the checker is to judge. */
  private CompletableFuture<Void> agreed(Shard shard, int subject, long byUs) {
    if (!shard.replicated() || run.clock.nowUs() > byUs) {
      return CompletableFuture.completedFuture(null);
    }
    return count(shard, subject, false)
        .thenCompose(
            different ->
                different == 1
                    ? CompletableFuture.completedFuture(null)
                    : run.tasks.retryGap().thenCompose(due -> agreed(shard, subject, byUs)));
  }

  /** Counts on every copy, and gives the number of different answers. */
  private CompletableFuture<Long> count(Shard shard, int subject, boolean last) {
    List<CompletableFuture<Long>> answers =
        shard.nodes().stream()
            .map(
                node ->
                    run.tasks.insist(
                        "count on " + run.stores.node(node).name(),
                        () -> probes.count(shard, node, subject, last)))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(all -> answers.stream().map(CompletableFuture::join).distinct().count());
  }

  private CompletableFuture<Void> intents(int subject) {
    return run.tasks.insist(
        "read the records of intent", () -> run.tasks.attempt(() -> readIntents(subject)));
  }

  private void readIntents(int subject) throws IOException {
    List<Long> ids = new ArrayList<>();
    operator.audit(
        run.names.subject(subject),
        event -> {
          if (event.path("type").asText().equals("erasure_requested")) {
            ids.add(event.path("erasure_id").asLong());
          }
        });
    List<Erasure> erasures =
        ids.stream().map(id -> clients.authority().erasure(id).join()).toList();
    run.history.add(new Event.Intents(subject, ids.size()));
    erasures.forEach(erasure -> run.stores.all().forEach(store -> record(subject, store, erasure)));
  }

  private void record(int subject, int store, Erasure erasure) {
    StoreProgress progress =
        erasure.getStoresOrDefault(run.stores.name(store), StoreProgress.getDefaultInstance());
    run.meters.purgesSeen.add(progress.getPurgedAtMs() == 0 ? 0 : 1);
    long requestedAtMs = erasure.getRequestedAtMs();
    if (progress.getVerifiedAtMs() != 0
        && run.clock.us(Instant.ofEpochMilli(requestedAtMs + 1)) >= run.clock.atUs(0)) {
      run.meters
          .confirmsByStore
          .get(store)
          .add((progress.getVerifiedAtMs() - requestedAtMs) * 1000);
    }
    run.history.add(
        new Event.Standing(
            subject,
            store,
            erasure.getId(),
            progress.getVerifiedAtMs(),
            progress.getPurgedAtMs(),
            progress.getLapses()));
  }
}
