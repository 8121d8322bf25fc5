package dev.cenotaph.bench.load;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.workload.Plan.Target;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.StoreProgress;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Looks up each erased subject once more: its raw count on every store, its records of intent, and
 * how its erasures stand. Of the subjects that set-up erased, which never had rows, it takes a
 * sample.
 */
public record FinalLookups(Run run, Clients clients, Probes probes, Operator operator) {
  /** Each has a blocking HTTP call in flight. */
  public static final int SUBJECTS_AT_ONCE = 64;

  private static final int SAMPLE_OF_SET_UP = 200;

  public void lookUp() throws InterruptedException {
    int fromSetUp = run.workload.subjects().alreadyErased();
    int sample = Math.min(fromSetUp, SAMPLE_OF_SET_UP);
    Throttle counting = new Throttle(run.tasks, Probes.SUBJECTS_COUNTED_AT_ONCE);
    Throttle asking = new Throttle(run.tasks, SUBJECTS_AT_ONCE);
    IntStream.concat(
            run.plan.targets().stream().mapToInt(Target::subject),
            IntStream.range(0, sample).map(i -> run.population.erased(i * (fromSetUp / sample))))
        .forEach(
            subject -> {
              counting.submit(() -> counts(subject));
              asking.submit(() -> intents(subject));
            });
    counting.drain();
    asking.drain();
  }

  private CompletableFuture<Void> counts(int subject) {
    return CompletableFuture.allOf(
        run.stores
            .all()
            .mapToObj(
                store ->
                    run.tasks.insist(
                        "count in " + run.stores.name(store),
                        () -> probes.count(store, subject, true)))
            .toArray(CompletableFuture<?>[]::new));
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
