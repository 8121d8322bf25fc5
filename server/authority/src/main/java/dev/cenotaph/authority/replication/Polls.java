package dev.cenotaph.authority.replication;

import dev.cenotaph.authority.replication.wire.Standing;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** Decides a poll as early as its answers allow, so that a paused member delays nothing. */
final class Polls {
  private Polls() {}

  /** Gives the rule's first verdict, or none once every member has answered or failed. */
  static <T> CompletableFuture<Optional<T>> decide(
      List<CompletableFuture<Standing>> answers, Function<List<Standing>, Optional<T>> rule) {
    CompletableFuture<Optional<T>> verdict = new CompletableFuture<>();
    List<Standing> heard = new CopyOnWriteArrayList<>();
    Runnable judge =
        () -> rule.apply(List.copyOf(heard)).ifPresent(v -> verdict.complete(Optional.of(v)));
    CompletableFuture.allOf(
            answers.stream()
                .map(answer -> answer.thenAccept(heard::add).thenRun(judge))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((all, failure) -> verdict.complete(rule.apply(heard)));
    return verdict;
  }
}
