package dev.cenotaph.client;

import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** Checks one store's writes, finds room for them, and sends each on a stream or as an upload. */
final class StoreWriter {
  private static final Outcome NO_ROOM =
      new Outcome.Overloaded("Too many writes are in flight to this shard");
  private static final Outcome LEFT_WAITING =
      new Outcome.Unreachable("It waited behind a write of its subject that got no answer");

  private final StoreKind kind;
  private final Function<String, Shard> owners;
  private final Duration deadline;
  private final Executor uploads;
  private final int maxValueBytes;
  private final WriteOrder order = new WriteOrder();

  StoreWriter(StoreKind kind, Function<String, Shard> owners, Duration deadline, Executor uploads) {
    this.kind = kind;
    this.owners = owners;
    this.deadline = deadline;
    this.uploads = uploads;
    maxValueBytes = kind == StoreKind.BLOB ? Limits.BLOB_BYTES : Limits.VALUE_BYTES;
  }

  CompletableFuture<Outcome> write(Write write) throws InterruptedException {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    if (valid(write, outcome::complete)) {
      Shard shard = owners.apply(write.subject());
      budget(shard, write).acquire(write.bytes());
      sendInTurn(shard, write, true, outcome::complete);
    }
    return outcome;
  }

  /** A write that is not urgent may wait for one linger period, to share a message with others. */
  void tryWrite(Write write, boolean urgent, Consumer<Outcome> callback) {
    if (!valid(write, callback)) {
      return;
    }
    Shard shard = owners.apply(write.subject());
    if (budget(shard, write).tryAcquire(write.bytes())) {
      sendInTurn(shard, write, urgent, callback);
    } else {
      callback.accept(NO_ROOM);
    }
  }

  /**
   * Sends as many of one subject's writes as can go in one batch, which a node judges as a whole.
   * That is at least the first, and no more in a blob store, whose writes wait for its uploads.
   *
   * @param sending is called for each that is sent, in order, and gives its callback
   */
  void tryWriteTogether(
      List<Write> writes, boolean urgent, Function<Write, Consumer<Outcome>> sending) {
    Shard shard = owners.apply(writes.get(0).subject());
    List<PendingWrite> together = new ArrayList<>();
    long bytes = 0;
    for (Write write : writes) {
      bytes += write.bytes();
      if (kind == StoreKind.BLOB
          || bytes > WriteQueue.MAX_BATCH_BYTES / 4
          || !valid(write, invalid -> {})
          || !shard.budget().tryAcquire(write.bytes())) {
        break;
      }
      together.add(new PendingWrite(write, urgent, sending.apply(write)));
    }
    if (together.isEmpty()) {
      tryWrite(writes.get(0), urgent, sending.apply(writes.get(0)));
    } else {
      shard.writes().send(together);
    }
  }

  /** Blocks until an upload of this subject cannot pass an earlier write. */
  void awaitEarlier(String subject) throws InterruptedException {
    order.awaitEarlier(subject);
  }

  private boolean valid(Write write, Consumer<Outcome> callback) {
    String flaw = write.flaw(maxValueBytes);
    if (flaw != null) {
      callback.accept(new Outcome.Invalid(flaw));
    }
    return flaw == null;
  }

  private void sendInTurn(Shard shard, Write write, boolean urgent, Consumer<Outcome> callback) {
    if (kind != StoreKind.BLOB) {
      send(shard, new PendingWrite(write, urgent, callback));
      return;
    }
    long dueNanos = System.nanoTime() + deadline.toNanos();
    order.add(
        write.subject(),
        isLarge(write),
        (stalled, ended) -> {
          var pending = new PendingWrite(write, urgent, ended.andThen(callback));
          if (stalled && System.nanoTime() - dueNanos > 0) {
            PendingWrite.deliver(List.of(pending.ending(LEFT_WAITING)), budget(shard, write));
          } else {
            send(shard, pending);
          }
        });
  }

  private static Budget budget(Shard shard, Write write) {
    return isLarge(write) ? shard.uploadBudget() : shard.budget();
  }

  private static boolean isLarge(Write write) {
    return write.value().size() > Limits.VALUE_BYTES;
  }

  private void send(Shard shard, PendingWrite pending) {
    if (!isLarge(pending.write)) {
      shard.writes().send(List.of(pending));
      return;
    }
    Consumer<Outcome> end =
        outcome -> PendingWrite.deliver(List.of(pending.ending(outcome)), shard.uploadBudget());
    try {
      uploads.execute(() -> end.accept(upload(pending.write)));
    } catch (RejectedExecutionException closed) {
      end.accept(Outcomes.CLOSED);
    }
  }

  private Outcome upload(Write write) {
    try (UploadValue pieces = UploadValue.of(write.value())) {
      return new Upload(() -> owners.apply(write.subject()), deadline, write, pieces).run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      return new Outcome.Unknown(e.toString());
    }
  }
}
