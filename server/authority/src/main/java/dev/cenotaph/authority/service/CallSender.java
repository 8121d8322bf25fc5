package dev.cenotaph.authority.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Outcome;
import java.util.concurrent.CompletableFuture;

/**
 * Submits operators' changes so that the state's {@code CallLedger} can tell a late sending from a
 * new decision.
 *
 * <p>Where the caller names no revision, this node takes one and only then checks that the caller
 * still waits. Whatever the caller does after it has given up therefore has a higher revision.
 */
final class CallSender {
  private static final int ID_BYTES = 15;

  private final Replica replica;
  private final Access access;
  private final Clocks clocks;
  private volatile SubjectScreen screen = SubjectScreen.NONE;

  CallSender(Replica replica, Access access, Clocks clocks) {
    this.clocks = clocks;
    this.replica = replica;
    this.access = access;
  }

  void screenWith(SubjectScreen newScreen) {
    screen = newScreen;
  }

  SubjectScreen screen() {
    return screen;
  }

  /** Like {@link Access#acknowledge}. */
  CompletableFuture<Outcome> send(Change.Builder change, Requester caller) {
    return send(change.build(), change, caller);
  }

  /** For a change that holds more than was asked, and so may differ between its sendings. */
  CompletableFuture<Outcome> send(Change asked, Change.Builder change, Requester caller) {
    change
        .setBy(caller.name())
        .getCallBuilder()
        .setId(id(asked, caller))
        .setTokenSha256(caller.tokenSha256());
    return (caller.literalIds()
            ? CompletableFuture.<Void>completedFuture(null)
            : screen.check(asked))
        .thenCompose(passed -> submit(change, seenBy(caller), caller));
  }

  private long seenBy(Requester caller) {
    return caller.seenRevision().orElseGet(() -> replica.read(View::revision).orElse(0L));
  }

  private CompletableFuture<Outcome> submit(Change.Builder change, long seen, Requester caller) {
    return clocks.date(change).thenCompose(dated -> submitDated(dated, seen, caller));
  }

  private CompletableFuture<Outcome> submitDated(
      Change.Builder change, long seen, Requester caller) {
    try {
      caller.checkWaiting().run();
    } catch (RuntimeException gone) {
      return CompletableFuture.failedFuture(gone);
    }
    Change sent = change.setSeenRevision(seen).build();
    return access
        .acknowledge(sent)
        .thenCompose(
            outcome -> {
              if (outcome.getRevoked()) {
                throw new RevokedException();
              }
              if (!outcome.getOvertaken()) {
                return caller.isRemote()
                    ? access.vouchFor(sent, outcome)
                    : CompletableFuture.completedFuture(outcome);
              }
              if (caller.seenRevision().isPresent()) {
                // Such a caller keeps a sending open after another has been answered.
                throw new OvertakenException();
              }
              return submit(change, outcome.getRevision(), caller);
            });
  }

  /** A key that comes with another request, or another token, names another call. */
  private static String id(Change asked, Requester caller) {
    byte[] hash =
        Hashing.sha256()
            .newHasher()
            .putString(caller.name() + "\0" + caller.key() + "\0", UTF_8)
            .putBytes(asked.toByteArray())
            .hash()
            .asBytes();
    return BaseEncoding.base64().encode(hash, 0, ID_BYTES);
  }
}
