package dev.cenotaph.authority.service;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.Budget;
import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits changes through the fence group. A change goes at once if there is room in flight, and
 * otherwise shares the next command with all that arrived meanwhile.
 */
final class Proposer {
  private static final int COMMANDS_IN_FLIGHT = 2;
  private static final int COMMAND_BYTES = 2 << 20;
  private static final int QUEUE_BYTES = 32 << 20;

  /** Charged on top of a change's encoded size, for the objects that hold it. */
  private static final int OVERHEAD_BYTES = 256;

  /** By then the caller has most likely given up and asked again. */
  private static final Duration STALE = Duration.ofSeconds(5);

  private record Proposal(Change change, long queuedAtNanos, CompletableFuture<Outcome> outcome) {}

  private final Loop loop;
  private final Group group;
  private final Budget budget =
      new Budget(QUEUE_BYTES, () -> UnavailableException.tooMany("changes"));
  private final Queue<Proposal> queue = new ArrayDeque<>();
  private int inFlight;

  Proposer(Loop loop, Group group) {
    this.loop = loop;
    this.group = group;
  }

  /** Gives the outcome once the change is committed. Any thread may call. */
  CompletableFuture<Outcome> propose(Change change) {
    int bytes = change.getSerializedSize();
    checkArgument(bytes <= COMMAND_BYTES, "A request is %s bytes at most", COMMAND_BYTES);
    return budget.spend(
        bytes + OVERHEAD_BYTES,
        () -> {
          Proposal proposal = new Proposal(change, loop.nanos(), new CompletableFuture<>());
          loop.execute(
              () -> {
                queue.add(proposal);
                send();
              });
          return proposal.outcome;
        });
  }

  private void send() {
    while (!queue.isEmpty() && loop.nanos() - queue.element().queuedAtNanos > STALE.toNanos()) {
      queue
          .remove()
          .outcome
          .completeExceptionally(
              new UnavailableException("The authority is not committing in time"));
    }
    if (inFlight == COMMANDS_IN_FLIGHT || queue.isEmpty()) {
      return;
    }
    List<Proposal> batch = new ArrayList<>();
    Command.Builder command =
        Command.newBuilder().setFormat(FenceState.FORMAT).setAtMs(loop.epochMillis());
    int bytes = 0;
    while (!queue.isEmpty() && bytes < COMMAND_BYTES) {
      Proposal next = queue.remove();
      batch.add(next);
      command.addChanges(next.change);
      bytes += next.change.getSerializedSize() + OVERHEAD_BYTES;
    }
    inFlight++;
    group
        .submit(command.build().toByteString())
        .whenComplete((answer, failure) -> loop.execute(() -> finish(batch, answer, failure)));
  }

  private void finish(List<Proposal> batch, ByteString encoded, @Nullable Throwable failure) {
    inFlight--;
    send();
    if (failure != null) {
      UnavailableException unknown =
          new UnavailableException("The authority could not confirm the change", failure);
      batch.forEach(proposal -> proposal.outcome.completeExceptionally(unknown));
      return;
    }
    Answer answer = Io.call(() -> Answer.parseFrom(encoded));
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).outcome.complete(answer.getOutcomes(i));
    }
  }
}
