package dev.cenotaph.authority.service;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import dev.cenotaph.authority.state.CopyId;
import dev.cenotaph.authority.state.Seals;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Mark;
import dev.cenotaph.protocol.v1.Standing;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the store nodes remember this history, and judges what they remember. Each command has a
 * {@link Mark}, and each node keeps the newest that it has been given. A mark that the history
 * lacks proves that the authority's disks were put back, unless {@link Credence} finds it made up.
 *
 * <p>An operator's change is acknowledged once a majority of the store nodes have synced its mark.
 * Nodes that are down are not waited for, and get the mark when they return. All other marks reach
 * the nodes within a second.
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

    /** By the caller's boot id, since a node's copies and its standby each keep a call open. */
    final Map<Long, Call> open = new TreeMap<>();
  }

  private record Call(Mark shown, CompletableFuture<AttestReply> reply) {}

  private final Loop loop;
  private final Replica replica;
  private final Clearance clearance;
  private final Credence credence;
  private final Electorate electorate;
  private final Presence presence;
  private final String clusterId;
  private final long challenge;
  private final Runnable settleSoon;
  private final Map<String, Node> nodes = new TreeMap<>();
  private final NavigableMap<Long, CompletableFuture<Void>> awaited = new TreeMap<>();
  private @Nullable Access access;
  private long contactDueAt;
  private boolean pacing;

  Witnesses(
      Loop loop,
      Replica replica,
      Clearance clearance,
      Presence presence,
      String clusterId,
      Seals founding) {
    this.presence = presence;
    this.loop = loop;
    this.replica = replica;
    this.clearance = clearance;
    this.clusterId = clusterId;
    credence = new Credence(loop, replica, founding);
    electorate = new Electorate(loop, replica, this::byMajority, this::awaitOnLoop);
    challenge = (Long.rotateLeft(loop.epochMillis(), 32) ^ loop.nanos()) | 1;
    settleSoon = Replica.coalesced(loop, this::settle);
  }

  /** For when the node is ready. Only for the loop. */
  void begin(Access ready) {
    replica
        .read(view -> view)
        .ifPresentOrElse(
            view -> {
              access = ready;
              contactDueAt = loop.nanos() + Clearance.FIRST_CONTACT.toNanos();
              clearance.begin(view);
            },
            () -> loop.schedule(PACE, () -> begin(ready)));
  }

  /** Answers another member's {@link Peer#cleared}. Any thread may call. */
  public boolean cleared() {
    return clearance.cleared();
  }

  /** Any thread may call, having made sure that the node speaks as itself. */
  public CompletableFuture<AttestReply> attest(Attestation request) {
    checkArgument(request.getMark().getNumber() >= 0, "A mark's number is out of range");
    checkArgument(CONDITION.matcher(request.getCondition()).matches(), "A condition is one word");
    return CompletableFuture.supplyAsync(() -> judge(request), loop).thenCompose(reply -> reply);
  }

  /**
   * Completes once a mark is witnessed, or the nodes that lack it are given up. Any thread may
   * call.
   */
  CompletableFuture<Void> await(long mark) {
    return CompletableFuture.supplyAsync(() -> awaitOnLoop(mark), loop).thenCompose(held -> held);
  }

  /**
   * Whether a majority of the store nodes hold a mark, or come to within seconds. Only then is its
   * loss sure to be noticed. Any thread may call.
   */
  CompletableFuture<Boolean> confirm(long mark) {
    CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
    loop.execute(() -> confirm(mark, loop.nanos() + CONFIRMATION.toNanos(), confirmed));
    return confirmed;
  }

  private void confirm(long mark, long until, CompletableFuture<Boolean> confirmed) {
    boolean held = replica.read(view -> electorate.confirmed(view) >= mark).orElse(false);
    if (held || loop.nanos() - until >= 0) {
      confirmed.complete(held);
    } else {
      loop.schedule(POLL.dividedBy(10), () -> confirm(mark, until, confirmed));
    }
  }

  private CompletableFuture<AttestReply> judge(Attestation request) {
    Access ready = access;
    View view = replica.read(now -> now).orElse(null);
    if (ready == null || view == null) {
      throw new UnavailableException("This authority node is not ready");
    }
    CopyId copy = CopyId.of(request);
    Incarnation from = Incarnation.newBuilder().setNode(copy.node()).setShard(copy.shard()).build();
    if (!request.getClusterId().equals(clusterId) || view.standing(from) == Standing.UNREGISTERED) {
      throw new ConflictException(request.getNode() + " is not in service in this cluster");
    }
    presence.attested(request);
    Mark mark = request.getMark();
    if (replica.read(now -> now.controls().remembers(mark)).orElse(false)) {
      return remembered(request, ready);
    }
    // The node may only be ahead of this member.
    return ready
        .read(latest -> latest.controls().remembers(mark))
        .thenComposeAsync(
            known -> known ? remembered(request, ready) : forgotten(request, ready), loop);
  }

  private CompletableFuture<AttestReply> remembered(Attestation request, Access ready) {
    Node node = nodes.computeIfAbsent(request.getNode(), name -> new Node());
    Call call = new Call(request.getMark(), new CompletableFuture<>());
    node.open.values().removeIf(old -> old.reply.isDone());
    Call earlier = node.open.put(request.getBootId(), call);
    if (earlier != null) {
      answer(earlier);
    }
    node.holds = Math.max(node.holds, call.shown.getNumber());
    node.silentAt = loop.nanos() + SILENCE.toNanos();
    if (request.getChallenge() == challenge) {
      clearance.vouchedBy(request.getNode());
      credence.agrees(CopyId.of(request), ready);
      loop.schedule(POLL, () -> answer(call));
    } else {
      answer(call);
    }
    settleSoon.run();
    electorate.reviewSoon(ready);
    return call.reply;
  }

  private CompletableFuture<AttestReply> forgotten(Attestation request, Access ready) {
    nodes.remove(request.getNode());
    AttestReply reply = AttestReply.newBuilder().setChallenge(challenge).setForgotten(true).build();
    boolean news =
        replica
            .read(
                view ->
                    view.controls().holds().rollback().isEmpty()
                        && credence.believes(CopyId.of(request), request.getMark(), view))
            .orElse(false);
    if (!news) {
      return CompletableFuture.completedFuture(reply);
    }
    LOG.error(
        "{} has seen changes that the authority lacks, so its disks are old. Nobody is erased until \"cenotaph recover\" has run",
        request.getNode());
    Control.Builder alarm = Control.newBuilder().setForgotten(request);
    return ready
        .commit(Change.newBuilder().setBy(request.getNode()).setControl(alarm).build())
        .thenApply(recorded -> reply);
  }

  private void answer(Call call) {
    if (!call.reply.isDone()) {
      Mark newest = newest().orElse(call.shown);
      call.reply.complete(
          AttestReply.newBuilder().setChallenge(challenge).setNewest(newest).build());
    }
  }

  private Optional<Mark> newest() {
    return replica.read(view -> view.controls().seals().sealed(view.controls().saved().getMark()));
  }

  private CompletableFuture<Void> awaitOnLoop(long mark) {
    CompletableFuture<Void> held = awaited.get(mark);
    if (held == null) {
      held = new CompletableFuture<>();
      awaited.put(mark, held);
      loop.schedule(SILENCE, () -> release(mark));
      hurry();
    }
    return held;
  }

  /** Hands the newest mark to the nodes that lack an awaited one, for as long as there is any. */
  private void hurry() {
    settle();
    if (pacing || awaited.isEmpty()) {
      return;
    }
    long wanted = Math.min(awaited.lastKey(), newest().map(Mark::getNumber).orElse(0L));
    nodes.values().stream()
        .flatMap(node -> node.open.values().stream())
        .filter(call -> call.shown.getNumber() < wanted)
        .toList()
        .forEach(this::answer);
    pacing = true;
    loop.schedule(
        Comparators.max(PACE, PACE_PER_NODE.multipliedBy(nodes.size())),
        () -> {
          pacing = false;
          hurry();
        });
  }

  private void settle() {
    if (!awaited.isEmpty()) {
      replica.read(View::startedNodes).ifPresent(names -> release(witnessed(names)));
    }
  }

  /** The highest mark that a majority of these nodes hold, or else all of them that are up. */
  private long witnessed(Set<String> names) {
    long byAllUp = Long.MAX_VALUE;
    for (String name : names) {
      Node node = nodes.get(name);
      if (loop.nanos() - (node == null ? contactDueAt : node.silentAt) < 0) {
        byAllUp = Math.min(byAllUp, holds(name));
      }
    }
    return Math.max(byAllUp, byMajority(names));
  }

  private long byMajority(Set<String> names) {
    long[] holds = names.stream().mapToLong(this::holds).sorted().toArray();
    return holds.length == 0 ? Long.MAX_VALUE : holds[(holds.length - 1) / 2];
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
