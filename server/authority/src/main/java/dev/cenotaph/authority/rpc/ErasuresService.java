package dev.cenotaph.authority.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.AwaitReply;
import dev.cenotaph.protocol.v1.AwaitRequest;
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
import dev.cenotaph.protocol.v1.RevisionReply;
import dev.cenotaph.protocol.v1.RevisionRequest;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.protocol.v1.SubjectRequest;
import dev.cenotaph.protocol.v1.SubjectState;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** What operators, auditors and apps call. */
public final class ErasuresService extends ErasuresGrpc.ErasuresImplBase {
  private final Authority authority;
  private final BiConsumer<RefusalsRequest, StreamObserver<RefusalBatch>> refusals;

  /** {@code refusals} streams them from the audit log. */
  public ErasuresService(
      Authority authority, BiConsumer<RefusalsRequest, StreamObserver<RefusalBatch>> refusals) {
    this.authority = authority;
    this.refusals = refusals;
  }

  @Override
  public void erase(EraseRequest request, StreamObserver<EraseReply> reply) {
    Requester caller =
        operator(request.getCallId(), request.hasSeenRevision(), request.getSeenRevision());
    RequestTerms terms =
        new RequestTerms(
            request.getTicket(),
            request.getDueAtMs(),
            request.getBatchKey(),
            request.getSubjectsToFollow());
    List<SubjectChange> asked = request.getSubjectsList();
    // Clients that send no revision answer a mismatch with the generation that they were told.
    checkArgument(
        request.hasSeenRevision()
            || asked.stream().allMatch(one -> one.getExpectedGeneration() <= Generations.FIRST),
        "Erasing a reopened subject needs a seen_revision. Upgrade the client");
    Requester asker = caller.withLiteralIds(request.getLiteralIds());
    Replies.send(
        (request.getRespondAsync()
                ? authority.eraseAsync(asked, asker, terms)
                : authority.erase(asked, asker, terms))
            .thenApply(results -> unlessReopened(asked, results)),
        reply);
  }

  @Override
  public void checkSubjects(
      CheckSubjectsRequest request, StreamObserver<CheckSubjectsReply> reply) {
    Callers.require(Role.OPERATOR);
    checkArgument(
        request.getSubjectsCount() <= Limits.SUBJECTS_PER_CALL,
        "A call takes at most %s subjects",
        Limits.SUBJECTS_PER_CALL);
    request.getSubjectsList().forEach(Ids::subject);
    Replies.send(
        authority
            .controls()
            .screen(request.getSubjectsList())
            .thenApply(passed -> CheckSubjectsReply.getDefaultInstance()),
        reply);
  }

  /** A caller that names no generation has had no reason to look for a result without an id. */
  private static EraseReply unlessReopened(List<SubjectChange> asked, List<EraseResult> results) {
    for (int i = 0; i < results.size(); i++) {
      EraseResult result = results.get(i);
      if (asked.get(i).getExpectedGeneration() == 0
          && result.getErasureId() == 0
          && result.getHeldRequest() == 0) {
        throw new ConflictException(
            String.format(
                Locale.ROOT,
                "%s was reopened after an earlier erasure, and is NOT erased. If they have asked again, expect generation %d. Subjects that were never reopened are erased, or wait",
                asked.get(i).getSubject(),
                result.getGeneration()));
      }
    }
    return EraseReply.newBuilder().addAllResults(results).build();
  }

  @Override
  public void reopen(SubjectChange change, StreamObserver<SubjectState> reply) {
    Requester caller =
        operator(change.getCallId(), change.hasSeenRevision(), change.getSeenRevision());
    SubjectChange asked = change.toBuilder().clearCallId().clearSeenRevision().build();
    Replies.send(authority.reopen(asked, caller), reply);
  }

  private static Requester operator(long callId, boolean hasSeen, long seenRevision) {
    Context call = Context.current();
    return Requester.of(
        Callers.require(Role.OPERATOR),
        callId == 0 ? null : Long.toHexString(callId),
        hasSeen ? OptionalLong.of(seenRevision) : OptionalLong.empty(),
        () -> {
          if (call.isCancelled()) {
            throw UnavailableException.callerLeft();
          }
        });
  }

  @Override
  public void getRevision(RevisionRequest request, StreamObserver<RevisionReply> reply) {
    Callers.require(Role.OPERATOR);
    Replies.send(
        authority
            .controls()
            .read(view -> RevisionReply.newBuilder().setRevision(view.revision()).build()),
        reply);
  }

  @Override
  public void getSubject(SubjectRequest request, StreamObserver<SubjectState> reply) {
    Callers.require(Role.OPERATOR, Role.AUDITOR, Role.WRITER);
    Replies.send(authority.subject(request.getSubject()), reply);
  }

  @Override
  public void getErasure(ErasureRequest request, StreamObserver<Erasure> reply) {
    Callers.require(Role.OPERATOR, Role.AUDITOR);
    Status unknown = Status.NOT_FOUND.withDescription("No erasure has the id " + request.getId());
    Replies.send(
        authority
            .erasure(request.getId())
            .thenApply(found -> found.orElseThrow(unknown::asRuntimeException))
            .thenApply(
                found ->
                    found.toBuilder().addAllPendingStores(found.getWeakerStoresList()).build()),
        reply);
  }

  @Override
  public void awaitComplete(AwaitRequest request, StreamObserver<AwaitReply> reply) {
    await(request, authority::awaitComplete, reply);
  }

  @Override
  public void awaitSettled(AwaitRequest request, StreamObserver<AwaitReply> reply) {
    await(request, authority::awaitSettled, reply);
  }

  private static void await(
      AwaitRequest request,
      BiFunction<List<Long>, Duration, CompletableFuture<List<Long>>> waiter,
      StreamObserver<AwaitReply> reply) {
    Callers.require(Role.OPERATOR, Role.AUDITOR);
    Duration wait = Duration.ofMillis(Integer.toUnsignedLong(request.getWaitMs()));
    Replies.send(
        waiter
            .apply(request.getIdsList(), wait)
            .thenApply(complete -> AwaitReply.newBuilder().addAllComplete(complete).build()),
        reply);
  }

  @Override
  public void listRefusals(RefusalsRequest request, StreamObserver<RefusalBatch> batches) {
    Callers.require(Role.OPERATOR, Role.AUDITOR);
    refusals.accept(request, batches);
  }
}
