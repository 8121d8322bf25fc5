package dev.cenotaph.participant.audit;

import com.google.common.base.Strings;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.calls.AuthorityCalls;
import dev.cenotaph.protocol.Refusals;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;

/**
 * Gets as much of one batch into the audit log as it will take. A part that is rejected as invalid
 * is halved, down to single events. Any other failure is retried. Only on the calls' loop.
 */
final class Sifting {
  private final AuthorityLink link;
  private final AuthorityCalls calls;
  private final Deque<RefusalBatch> parts = new ArrayDeque<>();
  private final RefusalBatch.Builder rejected = RefusalBatch.newBuilder();
  private Optional<String> rejectedBecause = Optional.empty();

  Sifting(AuthorityLink link, AuthorityCalls calls, RefusalBatch batch) {
    this.link = link;
    this.calls = calls;
    parts.add(batch);
  }

  /** One of the callbacks follows. The second gets what was rejected, and the last reason. */
  void start(Runnable allTaken, BiConsumer<RefusalBatch, String> someRejected) {
    RefusalBatch part = parts.poll();
    if (part == null) {
      rejectedBecause.ifPresentOrElse(why -> someRejected.accept(rejected.build(), why), allTaken);
      return;
    }
    calls.call(
        member -> objectionOf(member, part),
        objection -> {
          objection.ifPresent(why -> halve(part, why));
          start(allTaken, someRejected);
        });
  }

  private CompletionStage<Optional<String>> objectionOf(int member, RefusalBatch part) {
    try {
      // The transport would fail a batch that is far too large as if the member were overloaded.
      Refusals.check(part);
    } catch (IllegalArgumentException e) {
      return CompletableFuture.completedFuture(Optional.of(Strings.nullToEmpty(e.getMessage())));
    }
    return link.record(member, part)
        .thenApply(reply -> Optional.<String>empty())
        .exceptionallyCompose(
            failure -> {
              Optional<String> objection = Refusals.objectionIn(failure);
              return objection.isPresent()
                  ? CompletableFuture.completedFuture(objection)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  private void halve(RefusalBatch part, String why) {
    int events = part.getRefusalsCount() + part.getActionsCount();
    if (events <= 1) {
      rejected.mergeFrom(part);
      rejectedBecause = Optional.of(why);
    } else {
      parts.push(slice(part, events / 2, events));
      parts.push(slice(part, 0, events / 2));
    }
  }

  /** The refusals are numbered first, and then the actions. */
  private static RefusalBatch slice(RefusalBatch batch, int from, int to) {
    List<Refusal> refusals = batch.getRefusalsList();
    List<NodeAction> actions = batch.getActionsList();
    int first = refusals.size();
    return batch.toBuilder()
        .clearRefusals()
        .clearActions()
        .addAllRefusals(refusals.subList(Math.min(from, first), Math.min(to, first)))
        .addAllActions(actions.subList(Math.max(from - first, 0), Math.max(to - first, 0)))
        .build();
  }
}
