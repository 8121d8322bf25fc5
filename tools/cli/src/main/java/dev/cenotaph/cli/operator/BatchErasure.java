package dev.cenotaph.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.cenotaph.authority.requests.BrakeBook;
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
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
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

  private static final Duration TIME_TO_START = Duration.ofSeconds(30);

  private final AuthorityClient authority;
  private final ErasureBatch parts;
  private final Batch batch;
  private final List<String> subjects;
  private final PrintWriter progress;
  private final List<EraseResult> answers = new ArrayList<>();
  private final GraceWait grace = new GraceWait(answers);
  private int reported;

  BatchErasure(AuthorityClient authority, ErasureBatch parts, Batch batch, PrintWriter progress) {
    this.parts = parts;
    this.authority = authority;
    this.batch = batch;
    this.progress = progress;
    subjects = batch.subjects();
  }

  void send(ToLongFunction<String> expected) throws InterruptedException, ExecutionException {
    ProgressBar bar = new ProgressBar(progress, "requested", subjects.size());
    for (List<String> part : Lists.partition(subjects, Limits.SUBJECTS_PER_CALL)) {
      try {
        List<EraseResult> answered = parts.send(part, expected).get();
        synchronized (this) {
          answers.addAll(answered);
        }
      } catch (ExecutionException e) {
        if (!answers.isEmpty()) {
          progress.printf(
              Locale.ROOT,
              "%nStopped after the first %,d subjects, whose requests were made. What follows is about the rest. Once it is put right, run the same command again to finish.%n",
              answers.size());
        }
        throw e;
      }
      bar.advance(part.size());
    }
  }

  /** Waits for grace periods and then for the stores, without end if there is no timeout. */
  void await(HttpApi api, @Nullable Integer timeoutS)
      throws IOException, InterruptedException, ExecutionException {
    Stopwatch waited = Stopwatch.createStarted();
    grace.await(
        api, waiting -> timeoutS == null || waited.elapsed(TimeUnit.SECONDS) < timeoutS, progress);
    CompletableFuture<?> all = completion();
    if (timeoutS != null) {
      all.completeOnTimeout(null, timeoutS - waited.elapsed(TimeUnit.SECONDS), TimeUnit.SECONDS);
    }
    try {
      all.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException slow) {
      progress.println(
          (answers.stream().anyMatch(EraseResult::getAwaitsGuards) ? "In force" : "Acknowledged")
              + "; waiting for the stores. Ctrl-C ends only the wait, and \"cenotaph status SUBJECT\" names those pending.");
      all.get();
    }
  }

  /**
   * Waits briefly for healthy stores, so that a mistyped id is noticed even when the command does
   * not wait for completion. A longer list's first parts may have waited for its last, and are
   * starting now.
   */
  void linger(HttpApi api) throws IOException, InterruptedException, ExecutionException {
    if (answers.size() <= Limits.SUBJECTS_PER_CALL) {
      completion().completeOnTimeout(null, LINGER.toMillis(), TimeUnit.MILLISECONDS).get();
    } else {
      Stopwatch waited = Stopwatch.createStarted();
      grace.await(
          api,
          waiting ->
              !waiting.hasNonNull("starts_at") && waited.elapsed().compareTo(TIME_TO_START) < 0,
          progress);
    }
  }

  void describeBatches(HttpApi api, PrintWriter out) throws IOException {
    Multiset<String> own = HashMultiset.create();
    answers.forEach(answer -> own.add(BrakeBook.batchId(answer.getBatch())));
    for (String path : Iterables.limit(grace.batchPaths(), BATCHES_SHOWN)) {
      JsonNode waiting = api.get(path);
      out.println(BrakeText.batch(waiting));
      String id = waiting.path("id").asText();
      long others = waiting.path("waiting").asLong() - own.count(id);
      if (others > 0) {
        out.printf(
            Locale.ROOT,
            "Warning: %s is an EARLIER request's batch, and also erases %,d subject(s) whom this command did not name. If this command corrects that request, cancel %1$s and run it again.%n",
            id,
            others);
      }
    }
  }

  /**
   * Only {@code saved} is called under the lock, since a reader of the output can block {@code
   * shown}.
   */
  void report(HttpApi api, Consumer<Verdict> saved, Consumer<Verdict> shown) throws IOException {
    int at = 0;
    for (List<EraseResult> part : Lists.partition(answers, LOOK_UPS_PER_CALL)) {
      Map<Long, JsonNode> erasures = lookUp(api, part);
      for (EraseResult answer : part) {
        Verdict verdict = verdict(subjects.get(at), answer, erasures.get(answer.getErasureId()));
        synchronized (this) {
          if (reported == at++) {
            reported++;
            saved.accept(verdict);
          }
        }
        shown.accept(verdict);
      }
    }
  }

  /**
   * Gives what is known of the subjects that a failure or a signal has kept out of the report. Any
   * thread may call it.
   */
  synchronized void reportRest(Consumer<Verdict> verdicts) {
    for (; reported < subjects.size(); reported++) {
      String subject = subjects.get(reported);
      EraseResult answer = reported < answers.size() ? answers.get(reported) : null;
      verdicts.accept(
          answer == null || answer.getErasureId() != 0
              ? Verdict.unknown(subject, answer, batch.linesOf(subject))
              : verdict(subject, answer, null));
    }
  }

  private Verdict verdict(String subject, EraseResult answer, @Nullable JsonNode erasure) {
    return answer.getHeldRequest() != 0
        ? Verdict.ofRequest(subject, answer, grace.stateOf(answer), batch.linesOf(subject))
        : Verdict.of(subject, answer, erasure, batch.linesOf(subject));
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
