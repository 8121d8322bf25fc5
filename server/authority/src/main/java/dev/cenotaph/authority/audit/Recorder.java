package dev.cenotaph.authority.audit;

import com.google.common.collect.Lists;
import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges the batches that arrive while commands are in flight into the next command. It has no
 * thread or clock of its own: a command leaves when a batch arrives or an earlier command ends.
 */
final class Recorder {
  static final int COMMANDS_IN_FLIGHT = 2;
  static final int MAX_WAITING_BYTES = 16 << 20;
  private static final int COMMAND_TARGET_BYTES = 512 << 10;

  private final Group group;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private int inFlight;

  private record Waiting(RefusalBatch batch, CompletableFuture<Void> stored) {}

  Recorder(Group group) {
    this.group = group;
  }

  CompletableFuture<Void> record(RefusalBatch batch) {
    Waiting entry = new Waiting(batch, new CompletableFuture<>());
    int bytes = batch.getSerializedSize();
    synchronized (this) {
      if (waitingBytes + bytes > MAX_WAITING_BYTES) {
        return CompletableFuture.failedFuture(
            new UnavailableException("Too many refusals are waiting for the audit log"));
      }
      waiting.add(entry);
      waitingBytes += bytes;
    }
    submitNext();
    return entry.stored();
  }

  private void submitNext() {
    List<Waiting> merged;
    synchronized (this) {
      if (inFlight == COMMANDS_IN_FLIGHT || waiting.isEmpty()) {
        return;
      }
      inFlight++;
      merged = take(COMMAND_TARGET_BYTES);
    }
    group
        .submit(AuditCommands.encode(Lists.transform(merged, Waiting::batch)))
        .whenComplete((answer, failure) -> ended(merged, failure));
  }

  private void ended(List<Waiting> merged, @Nullable Throwable failure) {
    synchronized (this) {
      inFlight--;
      if (failure != null) {
        // Fail the queued batches too. Otherwise each would wait out a timeout of its own, long
        // after its sender had given up.
        merged.addAll(take(Long.MAX_VALUE));
      }
    }
    for (Waiting entry : merged) {
      if (failure == null) {
        entry.stored().complete(null);
      } else {
        entry.stored().completeExceptionally(AuditLog.unavailable(failure));
      }
    }
    for (int i = 0; i < COMMANDS_IN_FLIGHT; i++) {
      submitNext();
    }
  }

  private List<Waiting> take(long targetBytes) {
    List<Waiting> taken = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty() && bytes < targetBytes) {
      Waiting entry = waiting.remove();
      taken.add(entry);
      bytes += entry.batch().getSerializedSize();
    }
    waitingBytes -= bytes;
    return taken;
  }
}
