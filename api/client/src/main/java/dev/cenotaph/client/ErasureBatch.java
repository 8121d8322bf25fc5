package dev.cenotaph.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.SubjectChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;

/**
 * One file of subjects that is erased in several parts. The authority's brakes treat the parts as
 * one batch, which is approved or cancelled as a whole. Send each part once the last has been
 * answered.
 */
public final class ErasureBatch {
  private final AuthorityClient authority;
  private final EraseRequest terms;
  private final AtomicInteger unsent;

  ErasureBatch(AuthorityClient authority, EraseRequest.Builder terms, int subjects) {
    this.authority = authority;
    this.terms =
        terms.setBatchKey(Long.toHexString(ThreadLocalRandom.current().nextLong())).build();
    unsent = new AtomicInteger(subjects);
  }

  /**
   * The same batch, which does not fail while a service with a local fence is away. A result that
   * {@code awaitsGuards} is then in force everywhere else, and is not acknowledged yet.
   */
  public ErasureBatch respondingAsync() {
    return new ErasureBatch(authority, terms.toBuilder().setRespondAsync(true), unsent.get());
  }

  /**
   * Gives a result for each subject, in order. A subject is not erased unless its result has an
   * erasure id: its request may wait, or its generation may not be the expected one.
   */
  public CompletableFuture<List<EraseResult>> send(
      List<String> subjects, ToLongFunction<String> expected) {
    List<SubjectChange> changes =
        subjects.stream()
            .map(subject -> AuthorityClient.change(subject, expected.applyAsLong(subject)))
            .toList();
    List<EraseResult> results = new ArrayList<>();
    CompletableFuture<List<EraseResult>> all =
        checkLaterParts(subjects).thenApply(passed -> results);
    for (List<SubjectChange> part : Lists.partition(changes, Limits.SUBJECTS_PER_CALL)) {
      all =
          all.thenCompose(before -> call(part))
              .thenAccept(results::addAll)
              .thenApply(added -> results);
    }
    return all;
  }

  /** The authority may refuse an e-mail address, which must happen before anyone is erased. */
  private CompletableFuture<?> checkLaterParts(List<String> subjects) {
    CompletableFuture<?> checked = CompletableFuture.completedFuture(null);
    for (List<String> part :
        Iterables.skip(Lists.partition(subjects, Limits.SUBJECTS_PER_CALL), 1)) {
      List<String> addresses = part.stream().filter(id -> id.contains("@")).toList();
      if (!addresses.isEmpty() && !terms.getLiteralIds()) {
        checked = checked.thenCompose(before -> authority.check(addresses));
      }
    }
    return checked;
  }

  private CompletableFuture<List<EraseResult>> call(List<SubjectChange> part) {
    int toFollow = unsent.updateAndGet(before -> Math.max(0, before - part.size()));
    return authority.send(
        terms.toBuilder().addAllSubjects(part).setSubjectsToFollow(toFollow).build());
  }
}
