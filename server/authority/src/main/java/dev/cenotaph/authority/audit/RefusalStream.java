package dev.cenotaph.authority.audit;

import com.google.common.base.Throwables;
import dev.cenotaph.protocol.v1.RefusalBatch;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Sends events to one gRPC caller, reading the next page only once it has taken the last. */
final class RefusalStream {
  static final int PAGE_EVENTS = 4096;

  private final ServerCallStreamObserver<RefusalBatch> replies;
  private final LongFunction<CompletableFuture<List<AuditEvent>>> pageAfter;

  /** The last position sent while the stream waits for room, and otherwise 0. */
  private final AtomicLong pausedAt = new AtomicLong();

  RefusalStream(
      ServerCallStreamObserver<RefusalBatch> replies,
      LongFunction<CompletableFuture<List<AuditEvent>>> pageAfter) {
    this.replies = replies;
    this.pageAfter = pageAfter;
  }

  void start(CompletableFuture<List<AuditEvent>> firstPage) {
    // With a handler set, gRPC ignores what is sent to a cancelled call instead of throwing.
    replies.setOnCancelHandler(() -> {});
    replies.setOnReadyHandler(this::resume);
    firstPage.whenComplete(this::send);
  }

  private void send(List<AuditEvent> page, @Nullable Throwable failure) {
    if (failure != null) {
      String cause = Throwables.getRootCause(failure).getMessage();
      replies.onError(Status.UNAVAILABLE.withDescription(cause).asRuntimeException());
      return;
    }
    bySource(page).forEach(batch -> replies.onNext(batch.build()));
    if (page.size() < PAGE_EVENTS) {
      replies.onCompleted();
    } else {
      pausedAt.set(page.get(PAGE_EVENTS - 1).position());
      resume();
    }
  }

  private void resume() {
    long position = replies.isReady() && !replies.isCancelled() ? pausedAt.getAndSet(0) : 0;
    if (position > 0) {
      pageAfter.apply(position).whenComplete(this::send);
    }
  }

  private static Collection<RefusalBatch.Builder> bySource(List<AuditEvent> page) {
    record Source(String node, long bootId) {}
    Map<Source, RefusalBatch.Builder> batches = new LinkedHashMap<>();
    for (AuditEvent event : page) {
      batches
          .computeIfAbsent(
              new Source(event.node(), event.bootId()),
              source ->
                  RefusalBatch.newBuilder()
                      .setNode(source.node())
                      .setStore(event.store())
                      .setBootId(source.bootId()))
          .addRefusals(event.refusal());
    }
    return batches.values();
  }
}
