package dev.cenotaph.authority.witness;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.barriers.Presence;
import dev.cenotaph.authority.rpc.v1.ClearedReply;
import dev.cenotaph.authority.service.Access;
import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.authority.service.Peer;
import dev.cenotaph.authority.service.Replica;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.authority.state.Rolls;
import dev.cenotaph.authority.state.SealKey;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.authority.stores.RegistryLines;
import dev.cenotaph.authority.witness.ArchiveLink.Copies;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Mark;
import dev.cenotaph.protocol.v1.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the store nodes remember this history, and judges what they remember. Each command has a
 * {@link Mark}, and each node keeps the newest that it has been given. A mark that the history
 * lacks proves that the authority's disks were put back, if it has the {@linkplain SealKey seal}.
 * One without may be made up. It only closes its own node, which then vouches for nothing.
 *
 * <p>An erasure, or any other change by an operator, waits until the archive has it and a
 * {@linkplain Quorums quorum} of the store nodes has synced its mark. It does not wait for nodes
 * that are down, which get the mark when they return, but may then be left {@linkplain
 * #acknowledgeable unacknowledged}. All other marks reach the nodes within a second.
 */
public final class Witnesses {
  private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);
  private static final Pattern CONDITION = Pattern.compile("[a-z_]{0,32}");
  private static final Duration POLL = Duration.ofSeconds(1);

  /** A node that has not called for this long is down. */
  private static final Duration SILENCE = POLL.multipliedBy(2);

  /** However many changes wait, a node is made to sync no more often than this. */
  private static final Duration PACE = Duration.ofMillis(20);

  /** Keeps the calls that a member serves to 2,000 a second in a cluster of any size. */
  private static final Duration PACE_PER_NODE = Duration.ofNanos(500_000);

  /** Long enough for nodes that are up to find a member that has just started. */
  private static final Duration CONFIRMATION = Duration.ofSeconds(3);

  private static final class Node {
    long holds;
    long silentAt;

    /** By the caller's boot id, since a standby has a call of its own. */
    final Map<Long, Call> open = new TreeMap<>();

    Node(long silentAt) {
      this.silentAt = silentAt;
    }
  }

  /**
   * @param mayGive whether the node may be given this member's newest mark
   */
  private record Call(Attestation request, boolean mayGive, CompletableFuture<AttestReply> reply) {
    Mark shown() {
      return request.getMark();
    }
  }

  private final Loop loop;
  private final Replica replica;
  private final RollbackCheck check;

  private final Electorate electorate;
  private final Presence presence;
  private final String clusterId;
  private final long challenge;
  private final Runnable hurrySoon;
  private final Map<String, Node> nodes = new TreeMap<>();
  private final NavigableMap<Long, CompletableFuture<Void>> awaited = new TreeMap<>();
  private volatile ArchiveLink archive = ArchiveLink.NONE;
  private volatile Supplier<List<ByteString>> signingKeys = List::of;
  private @Nullable Access access;
  private long contactDueAt;
  private boolean pacing;
  private volatile boolean precedesStores;

  public Witnesses(
      Loop loop, Replica replica, RollbackCheck check, Presence presence, String clusterId) {
    this.presence = presence;
    this.loop = loop;
    this.replica = replica;
    this.check = check;
    this.clusterId = clusterId;

    electorate = new Electorate(loop, replica, check.secondAgents, this::holds, this::awaitOnLoop);
    challenge = (Long.rotateLeft(loop.epochMillis(), 32) ^ loop.nanos()) | 1;
    hurrySoon = Replica.coalesced(loop, this::hurry);
    replica.watch(loop, this::hurry);
  }

  /**
   * For when the node is ready. The store nodes take longer to find one that has just {@code
   * joined}. Only for the loop.
   */
  public void begin(Access ready, boolean joined) {
    access = ready;
    precedesStores = replica.read(view -> view.startedNodes().isEmpty()).orElse(false);
    contactDueAt = loop.nanos() + (joined ? SILENCE : RollbackCheck.FIRST_CONTACT).toNanos();
    check.begin();
    replica.watch(loop, () -> electorate.reviewSoon(ready));
  }

  /** Names the archive, if the authority has one. */
  public void archiveTo(ArchiveLink link) {
    archive = link;
  }

  /** Has each mark carry these public keys. The supplier must not block. */
  public void listKeys(Supplier<List<ByteString>> keys) {
    signingKeys = keys;
  }

  /** For when a recovery has admitted this process. Any thread may call. */
  public void recovered() {
    loop.execute(check::admitted);
  }

  /** See {@link RollbackCheck}. Any thread may call. */
  public boolean cleared() {
    return check.cleared();
  }

  /** Answers another member's {@link Peer#cleared}. Any thread may call. */
  public ClearedReply clearance() {
    return check.clearance();
  }

  /** Any thread may call, having made sure that the node speaks as itself. */
  public CompletableFuture<AttestReply> attest(Attestation request) {
    checkArgument(request.getMark().getNumber() >= 0, "A mark's number is out of range");
    List<Attestation> copies = ofEachCopy(request);
    for (Attestation copy : copies) {
      checkArgument(CONDITION.matcher(copy.getCondition()).matches(), "A condition is one word");
    }
    return CompletableFuture.supplyAsync(() -> judge(copies), loop).thenCompose(reply -> reply);
  }

  /**
   * Completes once a mark is witnessed and archived, or those that lack it are given up. Any thread
   * may call.
   */
  public CompletableFuture<Void> await(long mark) {
    return CompletableFuture.supplyAsync(() -> awaitOnLoop(mark), loop)
        .thenCompose(held -> held)
        .runAfterBoth(archive.flush(), () -> {});
  }

  /**
   * Fails unless the store nodes witness a mark within seconds. It is for a change of members,
   * whose new archives old disks would not read. Any thread may call.
   */
  public CompletableFuture<Void> requireOfStores(long mark) {
    return await(mark)
        .thenCompose(offered -> soon(() -> completedFuture(lackOfStores(mark))))
        .thenAccept(lack -> lack.check("The change of members has begun"));
  }

  /**
   * Completes once the store nodes would expose this member's disk from before its start. If it had
   * caught up before any of them first started, every mark of theirs would. Any thread may call.
   */
  public CompletableFuture<?> witnessStart() {
    return precedesStores ? completedFuture(null) : witnessNewMark();
  }

  /**
   * Commits a command that changes nothing, and waits however long it takes for the store nodes to
   * witness it, as they would an erasure. It fails if it cannot commit. Any thread may call.
   */
  CompletableFuture<?> witnessNewMark() {
    Change nothing = Change.newBuilder().setControl(Control.newBuilder().setAudited(0)).build();
    return CompletableFuture.supplyAsync(this::clearedAccess, loop)
        .thenCompose(ready -> ready.commit(nothing))
        .thenComposeAsync(
            outcome -> {
              CompletableFuture<Void> seen = new CompletableFuture<>();
              completeOnceSeen(outcome.getMark(), seen);
              return seen;
            },
            loop);
  }

  private Access clearedAccess() {
    if (access == null || !check.cleared()) {
      throw new UnavailableException("This authority node is not ready");
    }
    return access;
  }

  private void completeOnceSeen(long mark, CompletableFuture<Void> seen) {
    if (lackOfStores(mark) == Lack.NOTHING) {
      seen.complete(null);
    } else {
      loop.schedule(POLL.dividedBy(4), () -> completeOnceSeen(mark, seen));
    }
  }

  private Lack lackOfStores(long mark) {
    Rolls rolls = replica.read(check::rolls).orElse(null);
    if (rolls == null) {
      return Lack.WITNESSES;
    }
    if (Quorums.witnessed(rolls, this::holds) >= mark) {
      return Lack.NOTHING;
    }
    return !rolls.departed().isEmpty() && Quorums.witnessed(rolls.present(), this::holds) >= mark
        ? Lack.DEPARTURE
        : Lack.WITNESSES;
  }

  /**
   * What keeps a change from being acknowledged, after some seconds at most. The store nodes must
   * witness it and any archive have it, or else most members' archives must. Any thread may call.
   */
  public CompletableFuture<Lack> acknowledgeable(long mark) {
    return soon(
        () -> {
          Lack lack = lackOfStores(mark);
          return lack == Lack.NOTHING
              ? inAnArchive(mark)
              : archive
                  .copiesOf(mark, Copies.MOST)
                  .thenApply(copies -> copies == Copies.MOST ? Lack.NOTHING : lack);
        });
  }

  private CompletableFuture<Lack> inAnArchive(long mark) {
    return archive
        .copiesOf(mark, Copies.SOME)
        .thenApply(copies -> copies == Copies.NONE ? Lack.ARCHIVE : Lack.NOTHING);
  }

  private CompletableFuture<Lack> soon(Supplier<CompletableFuture<Lack>> test) {
    CompletableFuture<Lack> verdict = new CompletableFuture<>();
    loop.execute(() -> repeat(test, loop.nanos() + CONFIRMATION.toNanos(), verdict));
    return verdict;
  }

  /** The tests overlap, so that a silent member delays no verdict that the others can give. */
  private void repeat(
      Supplier<CompletableFuture<Lack>> test, long until, CompletableFuture<Lack> verdict) {
    if (verdict.isDone()) {
      return;
    }
    boolean last = loop.nanos() - until >= 0;
    var unused =
        test.get()
            .thenAccept(
                lack -> {
                  if (last || lack == Lack.NOTHING) {
                    verdict.complete(lack);
                  }
                });
    if (!last && !verdict.isDone()) {
      loop.schedule(POLL.dividedBy(10), () -> repeat(test, until, verdict));
    }
  }

  /** The calls that a node's copies would make one by one. */
  private static List<Attestation> ofEachCopy(Attestation request) {
    Attestation first = request.toBuilder().clearOtherCopies().build();
    List<Attestation> copies = new ArrayList<>(List.of(first));
    for (Attestation.OtherCopy other : request.getOtherCopiesList()) {
      copies.add(
          first.toBuilder()
              .setShard(other.getShard())
              .setBootId(other.getBootId())
              .setCondition(other.getCondition())
              .setTrouble(other.getTrouble())
              .build());
    }
    return copies;
  }

  private static boolean isOfRegisteredCopy(Attestation request, View view) {
    CopyId copy = CopyId.of(request);
    Incarnation from = Incarnation.newBuilder().setNode(copy.node()).setShard(copy.shard()).build();
    return !request.getNoCopy() && view.standing(from) != Standing.UNREGISTERED;
  }

  /**
   * They differ only in what each says of its own copy. A node is heard for as long as a roll names
   * it, so one that is drained or retired while it runs can witness that itself.
   */
  private CompletableFuture<AttestReply> judge(List<Attestation> calling) {
    Access ready = access;
    View view = replica.read(now -> now).orElse(null);
    if (ready == null || view == null) {
      throw new UnavailableException("This authority node is not ready");
    }
    Attestation request = calling.get(0);
    List<Attestation> copies =
        calling.stream().filter(one -> isOfRegisteredCopy(one, view)).toList();
    if (!request.getClusterId().equals(clusterId)
        || (copies.isEmpty() && !check.rolls(view).names(request.getNode()))) {
      throw new ConflictException(request.getNode() + " is not in service in this cluster");
    }
    copies.forEach(presence::attested);
    if (view.controls().holds().rollback().isPresent()) {
      // Every node is told, since one with no newer mark cannot know, and may be waiting to start.
      return CompletableFuture.completedFuture(oldDisks());
    }
    Mark mark = request.getMark();
    if (mark.getNumber() == 0) {
      return isCurrent(ready)
          .thenComposeAsync(current -> remembered(request, current, ready), loop);
    }
    if (replica.read(now -> now.controls().remembers(mark)).orElse(false)) {
      return remembered(request, true, ready);
    }
    // The node may only be ahead of this member.
    return ready
        .readUnchecked(latest -> latest.controls().remembers(mark))
        .thenComposeAsync(
            known -> known ? remembered(request, true, ready) : forgotten(request, ready), loop);
  }

  /**
   * A node with no mark may have lost one, and must be given none that is older. A member that has
   * fallen behind cannot tell, so it takes a read through a cleared majority.
   */
  private CompletableFuture<Boolean> isCurrent(Access ready) {
    return check.cleared()
        ? ready.read(view -> true).exceptionally(failure -> false)
        : completedFuture(false);
  }

  private CompletableFuture<AttestReply> remembered(
      Attestation request, boolean mayGive, Access ready) {
    Node node = nodes.computeIfAbsent(request.getNode(), name -> new Node(contactDueAt));
    Call call = new Call(request, mayGive, new CompletableFuture<>());
    node.open.values().removeIf(old -> old.reply.isDone());
    Call earlier = node.open.put(request.getBootId(), call);
    if (earlier != null) {
      answer(earlier);
    }
    Mark counted = request.getSecondAgent() ? Mark.getDefaultInstance() : call.shown();
    node.holds = Math.max(node.holds, counted.getNumber());
    if (request.getSecondAgent()) {
      rememberSecondAgent(request);
    } else {
      node.silentAt = loop.nanos() + SILENCE.toNanos();
    }
    if (request.getChallenge() == challenge) {
      check.heard(request.getNode(), counted);
      loop.schedule(POLL, () -> answer(call));
    } else {
      answer(call);
    }
    hurrySoon.run();
    electorate.reviewSoon(ready);
    return call.reply;
  }

  private void rememberSecondAgent(Attestation request) {
    String name = NodeSpec.standbyName(request.getNode());
    Node agent = nodes.computeIfAbsent(name, unheard -> new Node(contactDueAt));
    agent.holds = Math.max(agent.holds, request.getMark().getNumber());
    if (request.getChallenge() == challenge) {
      check.heardSecondAgent(name, request.getMark());
    }
  }

  private CompletableFuture<AttestReply> forgotten(Attestation request, Access ready) {
    nodes.remove(request.getNode());
    AttestReply reply = oldDisks();
    boolean news = check.contradicted(request.getNode());
    if (!replica.read(view -> view.controls().sealKey().issued(request.getMark())).orElse(false)) {
      if (news) {
        LOG.error(
            "{} shows a mark that this authority lacks, and that has no true seal. Either the authority's disks are from before its last upgrade, or the node's token is in other hands",
            request.getNode());
      }
      return CompletableFuture.completedFuture(reply);
    }
    LOG.error(
        "{} has seen changes that the authority lacks, so its disks are old. It serves nothing until \"cenotaph recover\" has run",
        request.getNode());
    Control.Builder alarm = Control.newBuilder().setForgotten(request);
    // A cluster at an earlier feature level would refuse the alarm with any later field.
    alarm
        .getForgottenBuilder()
        .clearNoCopy()
        .getMarkBuilder()
        .clear()
        .setNumber(request.getMark().getNumber())
        .setId(request.getMark().getId())
        .setSeal(request.getMark().getSeal());
    return ready
        .commit(Change.newBuilder().setBy(request.getNode()).setControl(alarm).build())
        .thenApply(recorded -> reply);
  }

  private AttestReply oldDisks() {
    return AttestReply.newBuilder().setChallenge(challenge).setForgotten(true).build();
  }

  private void answer(Call call) {
    if (!call.reply.isDone()) {
      Mark newest = newest().filter(mark -> call.mayGive).orElse(call.shown());
      boolean offRoll =
          call.request.getSecondAgent()
              && replica
                  .read(view -> electorate.lacksSecondAgent(view, call.request.getNode()))
                  .orElse(true);
      call.reply.complete(
          AttestReply.newBuilder()
              .setChallenge(challenge)
              .setNewest(newest)
              .setOffRoll(offRoll)
              .build());
    }
  }

  /** An unchecked history gives out no mark. */
  private Optional<Mark> newest() {
    return replica
        .read(view -> view)
        .filter(view -> check.objection(view).isEmpty())
        .map(
            view -> {
              SealKey key = view.controls().sealKey();
              return key.listingKeys(key.sealed(markOf(view)), signingKeys.get());
            });
  }

  /** A state's mark, with what a recovery must know of that state if only the mark survives. */
  public static Mark markOf(View view) {
    return view.controls().saved().getMark().toBuilder()
        .setFoundedAtMs(RegistryLines.foundedAtMs(view))
        .setFencePosition(view.position())
        .setFenceHash(view.head().getHash())
        .setStoresClosed(view.controls().holds().storesClosed().isPresent())
        .build();
  }

  private CompletableFuture<Void> awaitOnLoop(long mark) {
    CompletableFuture<Void> held = awaited.get(mark);
    if (held == null) {
      held = new CompletableFuture<>();
      awaited.put(mark, held);
      loop.schedule(SILENCE, () -> release(mark));
      lookAgain(mark);
    }
    return held;
  }

  /**
   * Hands the newest mark to the nodes that lack an awaited one, unless it has only just done so.
   */
  private void hurry() {
    if (awaited.isEmpty()) {
      return;
    }
    replica.read(this::witnessed).ifPresent(this::release);
    if (pacing || awaited.isEmpty()) {
      return;
    }
    long newest = newest().map(Mark::getNumber).orElse(0L);
    Long wanted = awaited.floorKey(newest);
    List<Call> behind =
        nodes.values().stream()
            .flatMap(node -> node.open.values().stream())
            .filter(
                call -> wanted != null && !call.reply.isDone() && call.shown().getNumber() < wanted)
            .toList();
    behind.forEach(this::answer);
    if (!behind.isEmpty()) {
      pacing = true;
      loop.schedule(
          Comparators.max(PACE, PACE_PER_NODE.multipliedBy(nodes.size())),
          () -> {
            pacing = false;
            hurry();
          });
    }
  }

  /** Nothing signals that a node has fallen silent. */
  private void lookAgain(long mark) {
    if (awaited.containsKey(mark)) {
      hurrySoon.run();
      loop.schedule(POLL.dividedBy(10), () -> lookAgain(mark));
    }
  }

  /** The highest mark that is witnessed, or else held by all of the nodes that are up. */
  private long witnessed(View view) {
    long byAllUp = Long.MAX_VALUE;
    Rolls rolls = check.rolls(view);
    for (String name : Sets.union(view.startedNodes(), rolls.departed())) {
      Node node = nodes.get(name);
      if (loop.nanos() - (node == null ? contactDueAt : node.silentAt) < 0) {
        if (rolls.departed().contains(name)) {
          // Whoever retired it may stop it on the answer, and the hand-over may need it.
          return 0;
        }
        byAllUp = Math.min(byAllUp, holds(name));
      }
    }
    return Math.max(byAllUp, Quorums.witnessed(rolls, this::holds));
  }

  private long holds(String name) {
    Node node = nodes.get(name);
    return node == null ? 0 : node.holds;
  }

  private void release(long through) {
    while (!awaited.isEmpty() && awaited.firstKey() <= through) {
      awaited.pollFirstEntry().getValue().complete(null);
    }
  }
}
