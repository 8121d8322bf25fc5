package dev.cenotaph.cli.operator;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.cenotaph.cli.brakes.BrakeText;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.client.AuthorityClient;
import dev.cenotaph.client.ErasureBatch;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.EraseResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Erases a batch, waits for the stores, and finds out how each subject stands. */
final class BatchErasure {
  private static final int LOOK_UPS_PER_CALL = 1000;
  private static final int BATCHES_SHOWN = 20;

  /** Keeps the request line well under the server's limit. */
  private static final int RANGES_PER_CALL = 150;

  private static final Duration LINGER = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final AuthorityClient authority;
  private final ErasureBatch parts;
  private final Batch batch;
  private final List<String> subjects;
  private final PrintWriter progress;
  private final List<EraseResult> answers = new ArrayList<>();
  private final GraceWait grace = new GraceWait(answers);

  BatchErasure(AuthorityClient authority, ErasureBatch parts, Batch batch, PrintWriter progress) {
    this.parts = parts;
    this.authority = authority;
    this.batch = batch;
    this.progress = progress;
    subjects = batch.subjects();
  }

  void send(ToLongFunction<String> expected) throws InterruptedException, ExecutionException {
    answers.addAll(erase(subjects, expected));
  }

  /** Erases those of the reopened subjects that are wanted, at the generations that were found. */
  void sendReopened(Predicate<String> wanted) throws InterruptedException, ExecutionException {
    Map<String, Integer> places = new LinkedHashMap<>();
    for (int i = 0; i < subjects.size(); i++) {
      EraseResult answer = answers.get(i);
      if (answer.getErasureId() == 0
          && answer.getHeldRequest() == 0
          && wanted.test(subjects.get(i))) {
        places.put(subjects.get(i), i);
      }
    }
    Iterator<EraseResult> results =
        erase(
                List.copyOf(places.keySet()),
                subject -> answers.get(requireNonNull(places.get(subject))).getGeneration())
            .iterator();
    places.values().forEach(place -> answers.set(place, results.next()));
  }

  private List<EraseResult> erase(List<String> some, ToLongFunction<String> expected)
      throws InterruptedException, ExecutionException {
    ProgressBar bar = new ProgressBar(progress, "requested", some.size());
    List<EraseResult> results = new ArrayList<>();
    for (List<String> part : Lists.partition(some, Limits.SUBJECTS_PER_CALL)) {
      try {
        results.addAll(parts.send(part, expected).get());
      } catch (ExecutionException e) {

        if (!results.isEmpty() || !answers.isEmpty()) {
          progress.printf(
              Locale.ROOT,
              "%nStopped after the first %,d subjects. Run the same command again to finish.%n",
              results.size());
        }
        throw e;
      }
      bar.advance(part.size());
    }
    return results;
  }

  /** Waits for grace periods and then for the stores, without end if there is no timeout. */
  void await(HttpApi api, @Nullable Integer timeoutS)
      throws IOException, InterruptedException, ExecutionException {
    Stopwatch waited = Stopwatch.createStarted();
    grace.await(
        api, () -> timeoutS == null || waited.elapsed(TimeUnit.SECONDS) < timeoutS, progress);
    CompletableFuture<?> all = completion();
    if (timeoutS != null) {
      all.completeOnTimeout(null, timeoutS - waited.elapsed(TimeUnit.SECONDS), TimeUnit.SECONDS);
    }
    try {
      all.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException slow) {
      progress.println(
          "Acknowledged; waiting for the stores. Ctrl-C ends only the wait, and \"cenotaph status SUBJECT\" names those pending.");
      all.get();
    }
  }

  /**
   * Waits briefly for healthy stores, so that a mistyped id is noticed even when the command does
   * not wait for completion.
   */
  void linger() throws InterruptedException, ExecutionException {
    if (answers.size() <= Limits.SUBJECTS_PER_CALL) {
      completion().completeOnTimeout(null, LINGER.toMillis(), TimeUnit.MILLISECONDS).get();
    }
  }

  void describeBatches(HttpApi api, PrintWriter out) throws IOException {
    for (String path : Iterables.limit(grace.batchPaths(), BATCHES_SHOWN)) {
      out.println(BrakeText.batch(api.get(path)));
    }
  }

  void report(HttpApi api, Consumer<Verdict> verdicts) throws IOException {
    int line = 0;
    for (List<EraseResult> part : Lists.partition(answers, LOOK_UPS_PER_CALL)) {
      Map<Long, JsonNode> erasures = lookUp(api, part);
      for (EraseResult answer : part) {
        String subject = subjects.get(line++);
        verdicts.accept(
            answer.getHeldRequest() != 0
                ? Verdict.ofRequest(subject, answer, grace.stateOf(answer), batch.linesOf(subject))
                : Verdict.of(
                    subject, answer, erasures.get(answer.getErasureId()), batch.linesOf(subject)));
      }
    }
  }

  private static Map<Long, JsonNode> lookUp(HttpApi api, List<EraseResult> part)
      throws IOException {
    List<String> ranges = new ArrayList<>();
    Positions.of(part.stream().mapToLong(EraseResult::getErasureId).filter(id -> id != 0).toArray())
        .forEachRange((first, last) -> ranges.add(first + "-" + last));
    Map<Long, JsonNode> erasures = new HashMap<>();
    for (List<String> some : Lists.partition(ranges, RANGES_PER_CALL)) {
      api.list(
          "/v1/erasures?limit=" + LOOK_UPS_PER_CALL + "&ids=" + String.join(",", some),
          Long.MAX_VALUE,
          item -> erasures.put(item.path("id").asLong(), item));
    }
    return erasures;
  }

  private CompletableFuture<?> completion() {
    return CompletableFuture.allOf(
        started().map(authority::awaitSettled).toArray(CompletableFuture<?>[]::new));
  }

  /** The ids of the erasures, which held and reopened subjects do not have. */
  private Stream<Long> started() {
    return answers.stream().map(EraseResult::getErasureId).filter(id -> id != 0);
  }
}
