package dev.cenotaph.authority.replication;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The commands submitted on this node. Each is offered to the leader until it is answered. */
final class Submissions {
  private final Supplier<Optional<String>> leader;
  private final BiFunction<String, ByteString, CompletableFuture<ByteString>> commitAt;
  private final CommandBudget budget = new CommandBudget();
  private final Set<Submission> open = ConcurrentHashMap.newKeySet();

  Submissions(
      Supplier<Optional<String>> leader,
      BiFunction<String, ByteString, CompletableFuture<ByteString>> commitAt) {
    this.leader = leader;
    this.commitAt = commitAt;
  }

  CompletableFuture<ByteString> submit(ByteString command) {
    return budget.spend(
        command,
        () -> {
          Submission submission = new Submission(command);
          open.add(submission);
          submission.answer.whenComplete((answer, failure) -> open.remove(submission));
          leader.get().ifPresent(submission::offer);
          return submission.answer;
        });
  }

  /** Offers again what has failed, and what waits on a former leader, which may be paused. */
  void retry() {
    leader.get().ifPresent(name -> open.forEach(submission -> submission.offer(name)));
  }

  private final class Submission {
    final CompletableFuture<ByteString> answer =
        Deadlines.future("No leader committed the command in time; it may still be applied");
    private final ByteString command;
    private @Nullable String offeredTo;

    Submission(ByteString command) {
      this.command = command;
    }

    void offer(String member) {
      if (claim(member)) {
        commitAt
            .apply(member, command)
            .whenComplete(
                (reply, failure) -> {
                  if (failure == null) {
                    answer.complete(reply);
                  } else {
                    release(member);
                  }
                });
      }
    }

    private synchronized boolean claim(String member) {
      boolean fresh = !member.equals(offeredTo);
      offeredTo = member;
      return fresh;
    }

    private synchronized void release(String member) {
      if (member.equals(offeredTo)) {
        offeredTo = null;
      }
    }
  }
}
