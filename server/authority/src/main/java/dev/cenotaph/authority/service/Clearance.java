package dev.cenotaph.authority.service;

import com.google.common.collect.Sets;
import dev.cenotaph.authority.replication.Budget;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Whether this process knows that the authority has forgotten nothing. All of its disks may have
 * been put back while it was down, so at first it makes no change that a lost one might forbid.
 *
 * <p>It is cleared by half of the store nodes and of the {@link Electorate}, which overlap any
 * majority that has {@link Witnesses witnessed} a change; by another member that is cleared, since
 * the start-up gate lets no member fall behind a running one; or by an operator who confirms the
 * holds. Only for its loop, except where it says otherwise.
 */
final class Clearance {
  /** Running store nodes find a member that has just become ready well within this. */
  static final Duration FIRST_CONTACT = Duration.ofMillis(500);

  private static final Duration POLL = Duration.ofMillis(100);
  private static final int MAX_WAITING_BYTES = 32 << 20;
  private static final int OVERHEAD_BYTES = 1024;

  private final Loop loop;
  private final Replica replica;
  private final List<Peer> peers;
  private final Watermark settled;
  private final Budget waiting =
      new Budget(MAX_WAITING_BYTES, () -> UnavailableException.tooMany("changes"));
  private final Set<String> vouched = new HashSet<>();
  private Set<String> expected = Set.of();
  private Set<String> electors = Set.of();
  private boolean contactDue;
  private volatile boolean cleared;

  Clearance(Loop loop, Replica replica, List<Peer> peers) {
    this.loop = loop;
    this.replica = replica;
    this.peers = peers;
    settled =
        new Watermark(
            loop,
            "The whole authority has restarted, and half of the store nodes must tell it that its"
                + " disks are not old. Start them, or check the holds and run \"cenotaph hold confirm\"");
  }

  /** For when the node has caught up. */
  void begin(View view) {
    expected = view.startedNodes();
    electors = view.electors();
    loop.schedule(
        FIRST_CONTACT,
        () -> {
          contactDue = true;
          count();
        });
    peers.forEach(this::ask);
    poll();
  }

  /** Any thread may call. */
  boolean cleared() {
    return cleared;
  }

  /** Proposes a change at once, or once it is safe to. Any thread may call. */
  CompletableFuture<Outcome> admit(
      Change change, Function<Change, CompletableFuture<Outcome>> propose) {
    if (change.getControl().hasConfirmHolds()) {
      Change.Builder confirmation = change.toBuilder();
      confirmation.getControlBuilder().setUnwitnessed(!cleared);
      return propose.apply(confirmation.build()).thenApplyAsync(this::confirmed, loop);
    }
    if (!reliesOnHistory(change)) {
      return propose.apply(change);
    }
    if (cleared) {
      return unlessRolledBack(change, propose);
    }
    return waiting
        .spend(
            change.getSerializedSize() + OVERHEAD_BYTES,
            () ->
                CompletableFuture.supplyAsync(() -> settled.await(0), loop)
                    .thenCompose(wait -> wait))
        .thenCompose(known -> unlessRolledBack(change, propose));
  }

  /** The node's mark is in this history, and it said so after this process started. */
  void vouchedBy(String node) {
    if (!cleared && vouched.add(node)) {
      count();
    }
  }

  /**
   * Whether the change could do permanent harm if a hold, cancellation, lapse, revocation or
   * takeover had been lost.
   */
  private static boolean reliesOnHistory(Change change) {
    Control control = change.getControl();
    return change.hasErase()
        || change.hasReopen()
        || change.hasChangeShard()
        || control.hasLift()
        || control.hasExpire()
        || control.hasCreateToken();
  }

  private CompletableFuture<Outcome> unlessRolledBack(
      Change change, Function<Change, CompletableFuture<Outcome>> propose) {
    Optional<String> rollback = rollback();
    if (rollback.isPresent()) {
      return CompletableFuture.failedFuture(new ConflictException(rollback.get()));
    }
    return cleared
        ? propose.apply(change)
        : CompletableFuture.failedFuture(
            new UnavailableException("The authority is being recovered"));
  }

  private Optional<String> rollback() {
    return replica.read(view -> view.controls().holds().rollback()).flatMap(why -> why);
  }

  private Outcome confirmed(Outcome outcome) {
    if (!outcome.hasConflict() && !outcome.getOvertaken() && !outcome.getRevoked()) {
      clear();
    }
    return outcome;
  }

  /** Notices a rollback that another member has recorded, and the retirement of a silent store. */
  private void poll() {
    if (!cleared) {
      if (rollback().isPresent()) {
        settled.advance(0);
      }
      count();
      loop.schedule(POLL, this::poll);
    }
  }

  /** A state in which no node has started is new, or empty disks that running nodes will expose. */
  private void count() {
    replica
        .read(View::startedNodes)
        .map(inService -> Sets.intersection(expected, inService))
        .filter(
            nodes ->
                nodes.isEmpty()
                    ? contactDue
                    : halfVouch(nodes) && halfVouch(Sets.intersection(nodes, electors)))
        .ifPresent(enough -> clear());
  }

  private boolean halfVouch(Set<String> nodes) {
    return 2 * Sets.intersection(nodes, vouched).size() >= nodes.size();
  }

  private void ask(Peer peer) {
    if (!cleared) {
      peer.cleared()
          .whenCompleteAsync(
              (yes, failure) -> {
                if (failure == null && yes) {
                  clear();
                } else {
                  loop.schedule(POLL, () -> ask(peer));
                }
              },
              loop);
    }
  }

  private void clear() {
    cleared = true;
    settled.advance(0);
  }
}
