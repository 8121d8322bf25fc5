package dev.cenotaph.authority.witness;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Sets;
import dev.cenotaph.authority.replication.Budget;
import dev.cenotaph.authority.rpc.v1.ClearedReply;
import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.authority.service.MemberLinks;
import dev.cenotaph.authority.service.Replica;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.authority.service.Watermark;
import dev.cenotaph.authority.state.Rolls;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.Mark;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps this process from serving until it knows that the authority has forgotten nothing. All of
 * the authority's disks may have been put back while it was down, and nothing on them shows that.
 *
 * <p>The process is <em>cleared</em> in one of four ways:
 *
 * <ul>
 *   <li>A {@linkplain Quorums quorum} of the store nodes vouches for its history. One of them has
 *       {@link Witnesses witnessed} any change that was acknowledged before this process started.
 *       The archive must have no later mark, since the store nodes' disks may be old or lost too.
 *   <li>So many other members are cleared that the rest make no majority. The start-up gate lets no
 *       member fall behind a running one. But a single running member may have been cut off while
 *       all the others were replaced.
 *   <li>A recovery admits it, having just heard from every store node that is not lost.
 *   <li>An operator confirms the holds, and so founds an empty authority, or stands in for the
 *       witnesses that the order names.
 * </ul>
 *
 * <p>The last two also clear the other members that were already asking. Nothing else that clears
 * one member does, since it may be older than their start.
 *
 * <p>Once a store node has shown that the disks are old, no member serves until a recovery, cleared
 * or not. Only for its loop, except where it says otherwise.
 */
public final class RollbackCheck {
  /** Running store nodes find a member that has just become ready well within this. */
  public static final Duration FIRST_CONTACT = Duration.ofMillis(500);

  private static final String WAITING =
      "The whole authority has started, and serves nothing until more than half of the store"
          + " nodes, of at least two stores if there are two, have shown that its disks are not"
          + " old. Start them and any second agents, and mount any archive. If you cannot, and you"
          + " know that no disk was put back, run ";

  private static final String WAITING_FOR_ARCHIVE =
      "The whole authority has started, and serves nothing until its archive has shown that its"
          + " disks are not old. \"cenotaph archive status\" says what is wrong with the archive."
          + " One that was just unset or replaced must still be in its place."
          + " If it is lost, and you know that no disk was put back, run ";

  /** Its name among the missing witnesses. No node has it, since theirs end in a number. */
  private static final String ARCHIVE = "archive";

  private static final String LOADING = "This authority node is loading its state";
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int MAX_WAITING_BYTES = 32 << 20;
  private static final int OVERHEAD_BYTES = 1024;

  private final Loop loop;
  private final Founding founding;
  private final Replica replica;
  private final MemberLinks links;
  private final CompletableFuture<Mark> archived;
  private final Watermark settled;
  private final Budget waiting =
      new Budget(MAX_WAITING_BYTES, () -> UnavailableException.tooMany("calls"));

  /**
   * The nodes and second agents that have shown a mark of this history since this process began.
   */
  private final Set<String> agreeing = ConcurrentHashMap.newKeySet();

  /** The nodes that have called since then with no mark. */
  private final Set<String> blank = new HashSet<>();

  /** The nodes whose last mark this history lacks. */
  private final Set<String> contradicting = new HashSet<>();

  /** The second agents in this node's configuration. */
  final Set<String> secondAgents;

  private final Set<String> askedMembers = new HashSet<>();
  private final Set<String> clearedMembers = new HashSet<>();
  private final Runnable countSoon;
  private boolean contactDue;
  private volatile boolean admitted;
  private volatile boolean cleared;

  public RollbackCheck(
      Loop loop,
      ClusterMap cluster,
      Founding founding,
      Replica replica,
      MemberLinks links,
      CompletableFuture<Mark> archived) {
    this.archived = archived;
    this.loop = loop;
    this.founding = founding;
    this.replica = replica;
    this.links = links;
    secondAgents =
        cluster.nodes().stream()
            .filter(NodeSpec::standby)
            .map(NodeSpec::name)
            .collect(toUnmodifiableSet());
    countSoon = Replica.coalesced(loop, this::count);
    settled =
        new Watermark(
            loop, Watermark.PATIENCE, () -> replica.read(this::whyWaiting).orElse(LOADING));
  }

  /** For when the node has caught up. */
  void begin() {
    loop.schedule(
        FIRST_CONTACT,
        () -> {
          contactDue = true;
          count();
        });

    poll();
  }

  /** Any thread may call. */
  public boolean cleared() {
    return cleared;
  }

  /** Any thread may call. */
  ClearedReply clearance() {
    return ClearedReply.newBuilder().setCleared(cleared).setVouched(!admitted).build();
  }

  /** Any thread may call. */
  Rolls rolls(View view) {
    return Rolls.of(view, secondAgents);
  }

  /** Runs work at once, or once this process is cleared or known to be old. Any thread may call. */
  public <T> CompletableFuture<T> onceSettled(int bytes, Supplier<CompletableFuture<T>> work) {
    if (cleared) {
      return work.get();
    }
    return waiting
        .spend(
            bytes + OVERHEAD_BYTES,
            () ->
                CompletableFuture.supplyAsync(() -> settled.await(0), loop)
                    .thenCompose(wait -> wait))
        .thenCompose(known -> work.get());
  }

  /** Why nothing may be served from a state, if that is so. Any thread may call. */
  public Optional<String> objection(View view) {
    Optional<String> rollback = view.controls().holds().rollback();
    return cleared ? rollback : rollback.or(() -> Optional.of(whyWaiting(view)));
  }

  private String whyWaiting(View view) {
    String names = String.join(",", missing(view));
    String waiver =
        "\"cenotaph hold confirm --without " + (names.isEmpty() ? "NODES" : names) + '"';
    return archiveAgrees(view)
        ? objectionToFounding(view).orElse(WAITING + waiver)
        : WAITING_FOR_ARCHIVE + waiver;
  }

  /**
   * Those who have yet to vouch for this start, and those who have left service and are still on a
   * roll. Any thread may call.
   */
  public SortedSet<String> missing(View view) {
    Rolls rolls = rolls(view);
    SortedSet<String> missing = new TreeSet<>(rolls.departed());
    if (!cleared) {
      rolls.each().forEach(roll -> missing.addAll(Sets.difference(roll, agreeing)));
      if (!archiveAgrees(view)) {
        missing.add(ARCHIVE);
      }
    }
    return missing;
  }

  /** Whether no witness could know more than these disks, as far as anything shows. */
  private boolean isNew(View view) {
    return view.startedNodes().isEmpty() && missing(view).isEmpty();
  }

  private Optional<String> objectionToFounding(View view) {
    return view.startedNodes().isEmpty() ? founding.objection() : Optional.empty();
  }

  /**
   * Proposes a change at once, or once it is safe to. A confirmation of the holds waits like any
   * other change, unless the cluster is new, or it is marked as {@code unwitnessed} because the
   * operator has named the {@link #missing} witnesses. Any thread may call.
   */
  public CompletableFuture<Outcome> admit(
      Change change, Function<Change, CompletableFuture<Outcome>> propose) {
    Control control = change.getControl();
    if (control.hasConfirmHolds()
        && (control.getUnwitnessed() || replica.read(this::isNew).orElse(false))) {
      Change.Builder confirmation = change.toBuilder();
      boolean departures = replica.read(view -> !rolls(view).departed().isEmpty()).orElse(false);
      confirmation.getControlBuilder().setUnwitnessed(!cleared || departures);
      return propose.apply(confirmation.build()).thenApplyAsync(this::confirmed, loop);
    }
    // These two record the finding of old disks, and that it has reached the audit log.
    if (control.hasForgotten() || control.hasAudited()) {
      return propose.apply(change);
    }
    return onceSettled(
        change.getSerializedSize(),
        () ->
            replica
                .read(this::objection)
                .flatMap(why -> why)
                .map(why -> CompletableFuture.<Outcome>failedFuture(new ConflictException(why)))
                .orElseGet(
                    () ->
                        cleared
                            ? propose.apply(change)
                            : CompletableFuture.failedFuture(
                                UnavailableException.loadingSnapshot())));
  }

  /** The node's mark is in this history, and it said so after this process started. */
  void heard(String node, Mark mark) {
    contradicting.remove(node);
    if (!cleared && (mark.getNumber() == 0 ? blank : agreeing).add(node)) {
      countSoon.run();
    }
  }

  /** The same for a second agent, which has a mark of its own. */
  void heardSecondAgent(String name, Mark mark) {
    if (mark.getNumber() > 0 && agreeing.add(name)) {
      countSoon.run();
    }
  }

  /** This history lacks the node's mark. Returns whether that is news. */
  boolean contradicted(String node) {
    agreeing.remove(node);
    blank.remove(node);
    return contradicting.add(node);
  }

  private Outcome confirmed(Outcome outcome) {
    if (!outcome.hasConflict() && !outcome.getOvertaken() && !outcome.getRevoked()) {
      admitted();
    }
    return outcome;
  }

  /** Notices that a member has recorded old disks, so that no caller waits in vain. */
  private void poll() {
    if (!cleared) {
      if (replica.read(view -> view.controls().holds().rollback().isPresent()).orElse(false)) {
        settled.advance(0);
      }
      links.known().othersThan(links.self()).stream()
          .filter(askedMembers::add)
          .forEach(member -> ask(member, false));
      count();
      loop.schedule(POLL, this::poll);
    }
  }

  private void count() {
    if (!cleared && (enoughAreCleared() || replica.read(this::vouchedFor).orElse(false))) {
      clear();
    }
  }

  private boolean archiveAgrees(View view) {
    return archived.isDone() && view.controls().remembers(archived.join());
  }

  private boolean vouchedFor(View view) {
    if (!archiveAgrees(view) || objectionToFounding(view).isPresent()) {
      return false;
    }
    Set<String> started = view.startedNodes();
    if (started.isEmpty()) {
      // The cluster is new, or its disks were wiped and the nodes that are up will expose that.
      boolean anyCalled = !agreeing.isEmpty() || !blank.isEmpty();
      return contactDue
          && contradicting.isEmpty()
          && (anyCalled || view.storesInService().isEmpty());
    }
    Set<String> vouching = new HashSet<>(agreeing);
    // Once there are electors, a node with no mark has lost it, and with it whatever it witnessed.
    if (Electorate.isNew(view)) {
      vouching.addAll(blank);
    }
    return Quorums.vouch(rolls(view), vouching);
  }

  private boolean enoughAreCleared() {
    Membership members = links.known();
    return !members.isMajority(Sets.difference(Set.copyOf(members.names()), clearedMembers));
  }

  private void ask(String member, boolean deniedBefore) {
    if (!cleared) {
      links
          .peer(member)
          .cleared()
          .whenCompleteAsync(
              (reply, failure) -> {
                if (failure != null || !reply.getCleared()) {
                  loop.schedule(POLL, () -> ask(member, deniedBefore || failure == null));
                } else if (deniedBefore && !reply.getVouched()) {
                  clear();
                } else {
                  clearedMembers.add(member);
                  count();
                }
              },
              loop);
    }
  }

  /** An operator or a recovery has just answered for the disks. */
  void admitted() {
    admitted = true;
    clear();
  }

  private void clear() {
    cleared = true;
    settled.advance(0);
  }
}
