package dev.cenotaph.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.client.AuthorityClient;
import dev.cenotaph.client.HeldException;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Erasure;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  void send(String ticket, @Nullable Instant due, boolean skipReopened)
      throws InterruptedException, ExecutionException {
    ProgressBar bar = new ProgressBar(progress, "requested", subjects.size());
    for (List<String> part : Lists.partition(subjects, Limits.SUBJECTS_PER_CALL)) {
      try {
        answers.addAll(
            (skipReopened
                    ? authority.eraseAllUnlessReopened(part, ticket, due)
                    : authority.eraseAll(part, ticket, due))
                .get());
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
            started().map(authority::awaitComplete).toArray(CompletableFuture<?>[]::new));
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

  void report(HttpApi api, Consumer<Verdict> verdicts) throws IOException {
    Map<Long, List<String>> pending =
        answers.size() <= LOOK_UPS_AT_ONCE ? pendingByLookUp() : pendingByListing(api);
    for (int i = 0; i < answers.size(); i++) {
      String subject = subjects.get(i);
      EraseResult answer = answers.get(i);
      List<String> stores = pending.getOrDefault(answer.getErasureId(), List.of());
      verdicts.accept(Verdict.of(subject, answer, stores, batch.linesOf(subject)));
    }
  }

  private Map<Long, List<String>> pendingByLookUp() {
    List<CompletableFuture<Erasure>> asked = started().map(authority::erasure).toList();
    return asked.stream()
        .map(CompletableFuture::join)
        .collect(Collectors.toMap(Erasure::getId, Erasure::getPendingStoresList));
  }

  /** One call covers a thousand, and an acknowledged erasure that is not listed is complete. */
  private Map<Long, List<String>> pendingByListing(HttpApi api) throws IOException {
    Set<Long> ours = started().collect(Collectors.toSet());
    Map<Long, List<String>> pending = new HashMap<>();
    api.list(
        "/v1/erasures?state=partial",
        Long.MAX_VALUE,
        item -> {
          long id = item.path("id").asLong();
          if (ours.contains(id)) {
            pending.put(
                id, item.path("pending_stores").valueStream().map(JsonNode::asText).toList());
          }
        });
    return pending;
  }

  /** The ids of the erasures, which held and reopened subjects do not have. */
  private Stream<Long> started() {
    return answers.stream().map(EraseResult::getErasureId).filter(id -> id != 0);
  }
}
