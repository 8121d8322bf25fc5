package dev.cenotaph.cli.operator;

import com.google.common.collect.Lists;
import dev.cenotaph.client.AuthorityClient;
import dev.cenotaph.client.HeldException;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Erasure;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Erases a batch, waits for the stores, and finds out how each subject stands. */
final class BatchErasure {
  private static final int LOOK_UPS_AT_ONCE = 256;
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final AuthorityClient authority;
  private final Batch batch;
  private final List<String> subjects;
  private final PrintWriter progress;
  private final List<EraseResult> answers = new ArrayList<>();

  BatchErasure(AuthorityClient authority, Batch batch, PrintWriter progress) {
    this.authority = authority;
    this.batch = batch;
    this.progress = progress;
    subjects = batch.subjects();
  }

  void send(String ticket, @Nullable Instant due) throws InterruptedException, ExecutionException {
    ProgressBar bar = new ProgressBar(progress, "requested", subjects.size());
    for (List<String> part : Lists.partition(subjects, Limits.SUBJECTS_PER_CALL)) {
      try {
        answers.addAll(authority.eraseAll(part, ticket, due).get());
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof HeldException some)) {
          if (!answers.isEmpty()) {
            progress.printf(
                "%nStopped after the first %,d subjects. Run the same command again to finish.%n",
                answers.size());
          }
          throw e;
        }
        answers.addAll(some.results());
      }
      bar.advance(part.size());
    }
  }

  /** Waits for every erasure that has started, without end if there is no timeout. */
  void await(@Nullable Integer timeoutS) throws InterruptedException, ExecutionException {
    CompletableFuture<?> all =
        CompletableFuture.allOf(
            answers.stream()
                .map(EraseResult::getErasureId)
                .filter(id -> id != 0)
                .map(authority::awaitComplete)
                .toArray(CompletableFuture<?>[]::new));
    if (timeoutS != null) {
      all.completeOnTimeout(null, timeoutS, TimeUnit.SECONDS);
    }
    try {
      all.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException slow) {
      progress.println(
          "Acknowledged; waiting for the stores. Ctrl-C ends only the wait, and \"cenotaph status SUBJECT\" names those pending.");
      all.get();
    }
  }

  void report(Consumer<Verdict> verdicts) {
    int next = 0;
    for (List<EraseResult> window : Lists.partition(answers, LOOK_UPS_AT_ONCE)) {
      for (CompletableFuture<List<String>> pending : window.stream().map(this::pending).toList()) {
        String subject = subjects.get(next);
        verdicts.accept(
            Verdict.of(subject, answers.get(next++), pending.join(), batch.linesOf(subject)));
      }
    }
  }

  private CompletableFuture<List<String>> pending(EraseResult answer) {
    return answer.getErasureId() == 0
        ? CompletableFuture.completedFuture(List.of())
        : authority.erasure(answer.getErasureId()).thenApply(Erasure::getPendingStoresList);
  }
}
