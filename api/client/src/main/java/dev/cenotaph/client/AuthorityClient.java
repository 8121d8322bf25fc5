package dev.cenotaph.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.CheckSubjectsReply;
import dev.cenotaph.protocol.v1.CheckSubjectsRequest;
import dev.cenotaph.protocol.v1.EraseReply;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.ErasureRequest;
import dev.cenotaph.protocol.v1.ErasuresGrpc;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.RefusalsRequest;
import dev.cenotaph.protocol.v1.RevisionRequest;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.protocol.v1.SubjectRequest;
import dev.cenotaph.protocol.v1.SubjectState;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Erases, reopens and looks up subjects on whichever authority node answers. Thread-safe.
 *
 * <p>Futures complete on a network thread, and fail with a {@link io.grpc.StatusRuntimeException}.
 * An erasure of a subject under a legal hold, or one that the brakes delay, fails with a {@link
 * HeldException}. After UNAVAILABLE the outcome is unknown and asking again is safe. A change takes
 * effect at most once, and a copy that is delayed on a paused node does nothing once the same
 * change has had an answer.
 */
public final class AuthorityClient {
  private static final Duration TIME_PER_SUBJECT = Duration.ofNanos(100_000);

  private final NodeGroup nodes;
  private final Completions completions;
  private final Completions settlements;

  /** The authority's revision when this client last asked, which it does only when it must. */
  private volatile long seenRevision;

  AuthorityClient(NodeGroup nodes) {
    this.nodes = nodes;
    completions = new Completions(nodes, ErasuresGrpc.getAwaitCompleteMethod());
    settlements = new Completions(nodes, ErasuresGrpc.getAwaitSettledMethod());
    // Loads the message classes now. Otherwise the first erasure status to arrive would load them,
    // and stall a thread that carries writes for 0.1 s.
    var unused = Erasure.getDescriptor();
  }

  /**
   * Completes once the erasure is acknowledged. An erased subject gives its existing erasure, and a
   * reopened one fails the call with a {@link ReopenedException}.
   */
  public CompletableFuture<EraseResult> erase(String subject) {
    return eraseAll(List.of(subject)).thenApply(Iterables::getOnlyElement);
  }

  /** The result's erasure id is 0 if the subject is live at another generation. */
  public CompletableFuture<EraseResult> erase(String subject, long expectedGeneration) {
    return eraseAllAt(List.of(subject), only -> expectedGeneration, "", null)
        .thenApply(Iterables::getOnlyElement);
  }

  /**
   * Erases any number of subjects, and gives a result for each. One bad id means none is sent.
   * Reopened subjects fail the call with a {@link ReopenedException}, after the rest are erased.
   */
  public CompletableFuture<List<EraseResult>> eraseAll(List<String> subjects) {
    return eraseAll(subjects, "", null);
  }

  /** Erases under a ticket, which may be empty. With no due date, they are due in 30 days. */
  public CompletableFuture<List<EraseResult>> eraseAll(
      List<String> subjects, String ticket, @Nullable Instant due) {
    return batch(subjects.size(), ticket, due, /* literalIds= */ false)
        .send(subjects, subject -> Generations.FIRST)
        .thenApply(ReopenedException::unlessAny)
        .thenApply(HeldException::unlessAny);
  }

  /**
   * Erases the subjects of a list that may be out of date. A subject that was reopened after an
   * earlier erasure is left alone, and its result's erasure id is 0.
   */
  public CompletableFuture<List<EraseResult>> eraseAllUnlessReopened(
      List<String> subjects, String ticket, @Nullable Instant due) {
    return eraseAllAt(subjects, subject -> Generations.FIRST, ticket, due);
  }

  /** Like {@link #erase(String, long)}, with an expected generation for each subject. */
  public CompletableFuture<List<EraseResult>> eraseAllAt(
      List<String> subjects,
      ToLongFunction<String> expected,
      String ticket,
      @Nullable Instant due) {
    return eraseAllAt(subjects, expected, ticket, due, /* literalIds= */ false);
  }

  /**
   * Every other call fails with FAILED_PRECONDITION for an id that looks like an e-mail address, if
   * no store has a row of it. With {@code literalIds}, this one erases such an id too.
   */
  public CompletableFuture<List<EraseResult>> eraseAllAt(
      List<String> subjects,
      ToLongFunction<String> expected,
      String ticket,
      @Nullable Instant due,
      boolean literalIds) {
    return batch(subjects.size(), ticket, due, literalIds)
        .send(subjects, expected)
        .thenApply(HeldException::unlessAny);
  }

  /** For a caller that sends this many subjects part by part, as to show its progress. */
  public ErasureBatch batch(
      int subjects, String ticket, @Nullable Instant due, boolean literalIds) {
    checkArgument(due == null || due.toEpochMilli() != 0, "The due date is out of range");
    return new ErasureBatch(
        this,
        EraseRequest.newBuilder()
            .setTicket(ticket)
            .setLiteralIds(literalIds)
            .setDueAtMs(due == null ? 0 : due.toEpochMilli()),
        subjects);
  }

  /**
   * Ends the subject's first erasure. Fails with FAILED_PRECONDITION unless that is complete, and
   * the subject has not been erased again.
   */
  public CompletableFuture<SubjectState> reopen(String subject) {
    return reopen(subject, Generations.FIRST_TOMBSTONE);
  }

  /** Reopens the subject if its tombstone has this generation. Asking again also succeeds. */
  public CompletableFuture<SubjectState> reopen(String subject, long expectedGeneration) {
    SubjectChange.Builder request =
        change(subject, expectedGeneration).toBuilder().setCallId(newCallId());
    return decide(
            ErasuresGrpc.getReopenMethod(),
            seen -> request.setSeenRevision(seen).build(),
            Duration.ZERO)
        .exceptionallyCompose(failure -> alreadyReopened(subject, expectedGeneration, failure));
  }

  /** The subject's generation. Read it before the data, and keep the two together. */
  public CompletableFuture<SubjectState> subject(String subject) {
    SubjectRequest request = SubjectRequest.newBuilder().setSubject(Ids.subject(subject)).build();
    return nodes.call(ErasuresGrpc.getGetSubjectMethod(), request, Duration.ZERO);
  }

  public CompletableFuture<Erasure> erasure(long id) {
    ErasureRequest request = ErasureRequest.newBuilder().setId(id).build();
    return nodes.call(ErasuresGrpc.getGetErasureMethod(), request, Duration.ZERO);
  }

  /**
   * Completes once every store has confirmed the erasure and keeps no row of it. It waits through
   * outages, until the future is cancelled or timed out. Waits for many ids share their calls. An
   * id that is no erasure's never completes.
   */
  public CompletableFuture<Void> awaitComplete(long id) {
    return completions.await(id);
  }

  /**
   * Like {@link #awaitComplete}, but it does not wait for kept rows to fall due, which can take
   * years. {@link #erasure} then lists them. It also accepts counted and attested stores, with
   * which an erasure is never complete.
   */
  public CompletableFuture<Void> awaitSettled(long id) {
    return settlements.await(id);
  }

  /**
   * Passes one subject's refusals to {@code sink}, or everyone's if {@code subject} is empty, and
   * blocks until the last. If this throws, the list was incomplete.
   */
  public void refusals(String subject, Consumer<RefusalBatch> sink) throws InterruptedException {
    try {
      // A stream is not retried, so a look-up first finds a node that is answering. Any subject
      // will do.
      subject(subject.isEmpty() ? "-" : subject).get();
      RefusalsRequest request = RefusalsRequest.newBuilder().setSubject(subject).build();
      nodes.stream(ErasuresGrpc.getListRefusalsMethod(), request, sink::accept);
    } catch (ExecutionException | IOException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    }
  }

  void close() {
    nodes.close();
  }

  CompletableFuture<CheckSubjectsReply> check(List<String> subjects) {
    return nodes.call(
        ErasuresGrpc.getCheckSubjectsMethod(),
        CheckSubjectsRequest.newBuilder().addAllSubjects(subjects).build(),
        TIME_PER_SUBJECT.multipliedBy(subjects.size()));
  }

  CompletableFuture<List<EraseResult>> send(EraseRequest part) {
    EraseRequest.Builder request = part.toBuilder().setCallId(newCallId());
    return decide(
            ErasuresGrpc.getEraseMethod(),
            seen -> request.setSeenRevision(seen).build(),
            TIME_PER_SUBJECT.multipliedBy(part.getSubjectsCount()))
        .thenApply(EraseReply::getResultsList);
  }

  /**
   * Sends a change with the revision last seen, and again with a newer one if its subjects have
   * been dealt with since. No node may do that for us, as it cannot know that we still wait.
   */
  private <Q, R> CompletableFuture<R> decide(
      MethodDescriptor<Q, R> method, LongFunction<Q> request, Duration expected) {
    return nodes
        .call(method, request.apply(seenRevision), expected)
        .exceptionallyCompose(
            failure ->
                Status.fromThrowable(failure).getCode() == Status.Code.ABORTED
                    ? catchUp().thenCompose(seen -> decide(method, request, expected))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> catchUp() {
    return nodes
        .call(
            ErasuresGrpc.getGetRevisionMethod(),
            RevisionRequest.getDefaultInstance(),
            Duration.ZERO)
        .thenAccept(reply -> seenRevision = reply.getRevision());
  }

  private static long newCallId() {
    return ThreadLocalRandom.current().nextLong() | 1;
  }

  /**
   * Checks whether a refused reopening has in fact happened. After a failover, one node may refuse
   * it because another already carried it out.
   */
  private CompletableFuture<SubjectState> alreadyReopened(
      String subject, long tombstone, Throwable failure) {
    CompletableFuture<SubjectState> failed = CompletableFuture.failedFuture(failure);
    if (Status.fromThrowable(failure).getCode() != Status.Code.FAILED_PRECONDITION) {
      return failed;
    }
    return subject(subject)
        .thenCompose(
            now ->
                !now.getErased() && now.getGeneration() == tombstone + 1
                    ? CompletableFuture.completedFuture(now)
                    : failed);
  }

  static SubjectChange change(String subject, long expectedGeneration) {
    checkArgument(
        expectedGeneration >= Generations.FIRST,
        "A generation is 1 or more. Look up the subject's when the request is made");
    return SubjectChange.newBuilder()
        .setSubject(Ids.subject(subject))
        .setExpectedGeneration(expectedGeneration)
        .build();
  }
}
