package dev.cenotaph.authority.audit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.RefusalsRequest;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The replicated log of refusals, as any authority node offers it. Any thread may call, and no call
 * blocks. Bad input throws {@link IllegalArgumentException} at once; a future fails with {@link
 * UnavailableException}, after which the call is safe to repeat.
 */
public final class AuditLog {
  private static final int MAX_BATCH_BYTES = 8 << 20;

  private final AuditReader reader;
  private final Group group;
  private final Executor readers;
  private final Recorder recorder;

  /** Reads run on {@code readers}, where they may wait for the disk. */
  public AuditLog(AuditReader reader, Group group, Executor readers) {
    this.reader = reader;
    this.group = group;
    this.readers = readers;
    recorder = new Recorder(group);
  }

  /** Completes once the events are on a majority. The caller vouches for the batch's node. */
  public CompletableFuture<Void> record(RefusalBatch batch) {
    checkArgument(
        !batch.getNode().isEmpty() && !batch.getStore().isEmpty(),
        "A batch of refusals must name its node and store");
    checkArgument(
        batch.getSerializedSize() <= MAX_BATCH_BYTES,
        "A batch of refusals can have at most %s bytes",
        MAX_BATCH_BYTES);
    for (Refusal refusal : batch.getRefusalsList()) {
      Ids.subject(refusal.getSubject());
      checkArgument(
          refusal.getSequence() >= 1 && refusal.getSequence() < Long.MAX_VALUE,
          "A refusal's sequence number is out of range");
    }
    return batch.getRefusalsCount() == 0
        ? CompletableFuture.completedFuture(null)
        : recorder.record(batch);
  }

  /**
   * Up to {@code limit} events that follow a position: one subject's, or all if it is empty. Every
   * event recorded before the call is in the log that this reads.
   */
  public CompletableFuture<List<AuditEvent>> list(String subject, long afterPosition, int limit) {
    if (!subject.isEmpty()) {
      Ids.subject(subject);
    }
    return group
        .catchUp()
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(unavailable(failure)))
        .thenCompose(caughtUp -> read(subject, afterPosition, limit));
  }

  /** Serves {@code ListRefusals}, as fast as the caller reads. Call it from the gRPC handler. */
  public void streamRefusals(RefusalsRequest request, StreamObserver<RefusalBatch> replies) {
    String subject = request.getSubject();
    new RefusalStream(
            (ServerCallStreamObserver<RefusalBatch>) replies,
            after -> read(subject, after, RefusalStream.PAGE_EVENTS))
        .start(list(subject, 0, RefusalStream.PAGE_EVENTS));
  }

  static UnavailableException unavailable(Throwable cause) {
    return new UnavailableException(
        "The audit log is unavailable: " + Throwables.getRootCause(cause).getMessage());
  }

  private CompletableFuture<List<AuditEvent>> read(String subject, long afterPosition, int limit) {
    return CompletableFuture.supplyAsync(() -> reader.read(subject, afterPosition, limit), readers);
  }
}
