package dev.cenotaph.authority.audit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.audit.v1.StoredActions;
import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.service.SubjectScreen;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Refusals;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.RefusalsRequest;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The replicated log of refusals and actions, as any authority node offers it. Any thread may call,
 * and no call blocks. Bad input throws {@link IllegalArgumentException} at once; a future fails
 * with {@link UnavailableException}, after which the call is safe to repeat.
 */
public final class AuditLog {
  private static final int MAX_ACTION_BYTES = 16 << 10;

  private final AuditReader reader;
  private final Group group;
  private final Executor readers;
  private final Recorder recorder;
  private volatile SubjectScreen screen = SubjectScreen.NONE;
  private final Supplier<CompletableFuture<?>> current;

  /**
   * @param readers runs the reads, which may wait for the disk
   * @param current fails while the authority's disks may be old, and this log with them
   */
  public AuditLog(
      AuditReader reader, Group group, Executor readers, Supplier<CompletableFuture<?>> current) {
    this.current = current;
    this.reader = reader;
    this.group = group;
    this.readers = readers;
    recorder = new Recorder(group);
  }

  /** Completes once the events are on a majority. The caller vouches for the batch's node. */
  public CompletableFuture<Void> record(RefusalBatch batch) {
    Refusals.check(batch);
    return batch.getRefusalsCount() == 0
        ? CompletableFuture.completedFuture(null)
        : recorder.record(batch);
  }

  /** Completes once the action is on a majority. Recording the same object again adds nothing. */
  public CompletableFuture<Void> record(Action action) {
    String subject = action.message().getSubject();
    return subject.isEmpty()
        ? recordAll(List.of(action))
        : screen.check(List.of(subject)).thenCompose(passed -> recordAll(List.of(action)));
  }

  /** Has the screen judge the subject of each action that is recorded by itself. */
  public void screenWith(SubjectScreen newScreen) {
    screen = newScreen;
  }

  /** Like {@link #record(Action)}, in one command that keeps their order. */
  public CompletableFuture<Void> recordAll(List<Action> actions) {
    StoredActions.Builder all = StoredActions.newBuilder();
    for (Action action : actions) {
      checkArgument(
          action.message().getSerializedSize() <= MAX_ACTION_BYTES,
          "An audited action can have at most %s bytes",
          MAX_ACTION_BYTES);
      all.addActions(action.message());
    }
    return submit(Note.newBuilder().setActions(all).build());
  }

  /** Completes once the note is committed, whether or not it took effect. */
  public CompletableFuture<Void> submit(Note note) {
    return orUnavailable(group.submit(AuditCommands.encode(note))).thenAccept(answer -> {});
  }

  /** Reads a state that holds everything recorded before the call. */
  public <T> CompletableFuture<T> latest(Function<AuditState, T> query) {
    return current
        .get()
        .thenCompose(checked -> orUnavailable(group.catchUp()))
        .thenApplyAsync(caughtUp -> reader.look(query), readers);
  }

  /** This node's copy as it is, to be read on the caller's thread after {@link #latest}. */
  public AuditReader local() {
    return reader;
  }

  public boolean leads() {
    return group.caughtUp() && group.leads();
  }

  /**
   * Up to {@code limit} events that follow a position: one subject's, or all if it is empty. Every
   * event recorded before the call is in the log that this reads.
   */
  public CompletableFuture<List<AuditEvent>> list(String subject, long afterPosition, int limit) {
    if (!subject.isEmpty()) {
      Ids.subject(subject);
    }
    return latest(state -> state.read(subject, afterPosition, limit));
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
    return UnavailableException.noMajority(
        "The audit log is unavailable: " + Throwables.getRootCause(cause).getMessage());
  }

  private CompletableFuture<List<AuditEvent>> read(String subject, long afterPosition, int limit) {
    return CompletableFuture.supplyAsync(
        () -> reader.look(state -> state.read(subject, afterPosition, limit)), readers);
  }

  private static <T> CompletableFuture<T> orUnavailable(CompletableFuture<T> call) {
    return call.exceptionallyCompose(
        failure -> CompletableFuture.failedFuture(unavailable(failure)));
  }
}
