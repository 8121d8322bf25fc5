package dev.cenotaph.authority.service;

import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.state.v1.RegistryLine;
import dev.cenotaph.authority.stores.StoreStatus;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.protocol.v1.SubjectState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What operators ask of any authority node. An answer reflects everything acknowledged before the
 * call, and no fence that a majority has yet to apply.
 *
 * <p>Any thread may call, and no call blocks. Bad input throws {@link IllegalArgumentException} at
 * once. A future fails within seconds with {@link UnavailableException} if the outcome is unknown,
 * or with {@link ConflictException}. Futures complete on the node's own loops, so whatever is
 * chained on them must not block. {@code by} names a caller in this process.
 */
public interface Authority {
  /** Whether this node has caught up, and the configured stores are registered. */
  boolean ready();

  /**
   * Erases up to 10,000 subjects, with one result each. A subject that is already tombstoned gives
   * its present erasure; otherwise a wrong expected generation gives the erasure id 0, and so do a
   * legal hold and the brakes, with the number of the saved request.
   */
  CompletableFuture<List<EraseResult>> erase(
      List<SubjectChange> subjects, Requester caller, RequestTerms terms);

  /**
   * Like {@link #erase}, but a service with a local fence that is away fails nothing. The results
   * that are not acknowledged yet say so.
   */
  CompletableFuture<List<EraseResult>> eraseAsync(
      List<SubjectChange> subjects, Requester caller, RequestTerms terms);

  default CompletableFuture<List<EraseResult>> erase(List<SubjectChange> subjects, String by) {
    return erase(subjects, Requester.named(by), RequestTerms.NONE);
  }

  /** A conflict unless the subject's erasure is complete and its generation as expected. */
  default CompletableFuture<SubjectState> reopen(SubjectChange change, Requester caller) {
    return reopen(change, caller, /* repeatsLost= */ false);
  }

  /**
   * One that {@code repeatsLost} needs no complete erasure while a total loss has closed the
   * stores.
   */
  CompletableFuture<SubjectState> reopen(
      SubjectChange change, Requester caller, boolean repeatsLost);

  void checkReopeningsWith(ReopeningCheck check);

  default CompletableFuture<SubjectState> reopen(SubjectChange change, String by) {
    return reopen(change, Requester.named(by));
  }

  CompletableFuture<SubjectState> subject(String subject);

  /** A subject's erasures and reopenings, oldest first. */
  CompletableFuture<List<Act>> history(String subject);

  /** The erasures and reopenings, of all subjects, that follow a position. At most 10,000. */
  CompletableFuture<List<Act>> acts(long afterPosition, int limit);

  /** The number of entries in the fence log. */
  CompletableFuture<Long> position();

  /**
   * Tells a listener, which must not block, the highest erasure of each call acknowledged here,
   * with its position in place of its id.
   */
  void watchAcknowledgements(Consumer<EraseResult> listener);

  /** Hands a listener, which must not block, each call to erase as it is submitted. */
  void watchEraseCalls(Consumer<CompletableFuture<?>> listener);

  /** Empty if no erasure has the id. */
  CompletableFuture<Optional<Erasure>> erasure(long id);

  /**
   * Those of up to 10,000 erasures that are complete, once there is any, or none when the wait is
   * over. The wait is capped at a minute. An id that is no erasure's is never complete.
   */
  CompletableFuture<List<Long>> awaitComplete(List<Long> ids, Duration wait);

  /** The same, but with those that wait only for kept rows to fall due. */
  CompletableFuture<List<Long>> awaitSettled(List<Long> ids, Duration wait);

  /** Every store ever registered, in that order. */
  CompletableFuture<List<StoreStatus>> stores();

  /** Their registrations and retirements, for the audit trail. */
  CompletableFuture<List<RegistryLine>> registry();

  /**
   * Makes a store pending for every open and later erasure. A conflict if the name was retired, or
   * has another number of shards.
   */
  CompletableFuture<Void> register(String store, int shards, String by);

  /**
   * Stops waiting for a store, for good. A conflict if it was never registered, is the last in
   * service, or has a replica in service.
   */
  CompletableFuture<Void> retire(String store, List<String> replicas, Requester caller);

  default CompletableFuture<Void> retire(String store, String by) {
    return retire(store, List.of(), Requester.named(by));
  }

  /** The calls for purges, rechecks, lapses, and all else that follows a confirmation. */
  Custodian custodian();

  /** Holds, tokens, and the pace of sweeps. */
  Controls controls();
}
