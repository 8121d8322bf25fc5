package dev.cenotaph.authority.service;

import dev.cenotaph.authority.barriers.Barriers;
import dev.cenotaph.authority.barriers.Leases;
import dev.cenotaph.authority.barriers.Presence;
import dev.cenotaph.authority.barriers.RetiredLeases;
import dev.cenotaph.authority.rpc.v1.CommitRecords;
import dev.cenotaph.authority.rpc.v1.Sightings;
import dev.cenotaph.authority.state.SealKey;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.authority.witness.Founding;
import dev.cenotaph.authority.witness.RollbackCheck;
import dev.cenotaph.authority.witness.Witnesses;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.v1.Mark;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** One authority node's logic, assembled. It starts to work as soon as its group has caught up. */
public final class AuthorityNode {
  /**
   * Where the work runs. The two may be one loop.
   *
   * @param changes commits and acknowledges changes, and sends notices
   * @param reads holds the callers who wait for a receipt
   * @param lookUps reads the state, side by side, and may wait for the disk
   */
  public record Loops(Loop changes, Loop reads, Executor lookUps) {
    /** With look-ups one at a time. */
    public Loops(Loop changes, Loop reads) {
      this(changes, reads, reads);
    }
  }

  private final Disclosure disclosure;
  private final Proposer proposer;
  private final Presence presence;
  private final Barriers barriers;
  private final Witnesses witnesses;
  private final Participants participants;
  private final Authority operations;
  private final Access access;
  private final Replica replica;
  private final MemberLinks links;
  private final RollbackCheck check;
  private volatile BooleanSupplier archiveStalled = () -> false;

  /** {@code archived} gives the newest mark in the members' archives, or an empty one. */
  public AuthorityNode(
      ClusterMap cluster,
      Founding founding,
      SealKey configuredKey,
      Replica replica,
      MemberLinks links,
      CompletableFuture<Mark> archived,
      Loops loops) {
    this.replica = replica;
    this.links = links;
    Leases leases = new Leases(loops.changes);
    disclosure = new Disclosure(loops.changes, replica, links, leases);
    proposer =
        new Proposer(loops.changes, replica.group(), disclosure.applied::await, replica.level());
    Bootstrap bootstrap =
        new Bootstrap(loops.changes, replica, links, proposer, cluster, configuredKey);
    presence = new Presence(loops.changes);
    check = new RollbackCheck(loops.changes, cluster, founding, replica, links, archived);
    barriers = new Barriers(loops.changes, replica, check, leases, presence, disclosure::refresh);
    witnesses = new Witnesses(loops.changes, replica, check, presence, cluster.id());
    access =
        new Access(
            loops.lookUps, replica, proposer::propose, disclosure, check, witnesses, bootstrap);
    Clocks clocks = new Clocks(loops.changes, links, replica);
    participants = new Participants(replica, access, clocks, cluster.id());
    CallSender calls = new CallSender(replica, access, clocks);
    operations =
        new Operations(
            access,
            calls,
            new CompletionWaits(loops.reads, replica, access),
            new Custodian(loops.reads, access, calls),
            new Controls(loops.changes, replica, access, calls, clocks));
    bootstrap.run(
        () -> {
          // Catching up changes no state, so no watcher has woken these two.
          disclosure.refresh();
          barriers.announce();
          witnesses.begin(access, bootstrap.joined());
          new MemberChanges(loops.changes, replica, links, access, witnesses, barriers).begin();
          new RetiredLeases(loops.changes, replica, access).watch();
        });
  }

  public Authority operations() {
    return operations;
  }

  public Participants participants() {
    return participants;
  }

  public Witnesses witnesses() {
    return witnesses;
  }

  /** Why a node that has caught up serves nothing, if that is so. Any thread may call. */
  public Optional<String> notServing() {
    return replica.read(check::objection).flatMap(why -> why);
  }

  /** Fails while the authority's disks are, or may be, old. Any thread may call. */
  public CompletableFuture<?> checkCurrent() {
    return access.checkCurrent();
  }

  /** What this process has heard from the store nodes. */
  public Sightings sightings() {
    return Sightings.newBuilder()
        .setReady(operations.ready() && notServing().isEmpty())
        .setLeaderless(!links.led())
        .setArchiveStalled(archiveStalled.getAsBoolean())
        .setCommitsStalled(proposer.stalled())
        .addAllCopies(presence.sightings())
        .build();
  }

  /** Has the {@link #sightings} say whether this node's archive is stalled. */
  public void watchArchive(BooleanSupplier stalled) {
    archiveStalled = stalled;
  }

  /** A store node that holds no copy is up. */
  public void heardFromIdle(String node) {
    presence.asked(new CopyId(node, CopyId.NO_SHARD));
  }

  public Barriers barriers() {
    return barriers;
  }

  /** Takes in other members' marks of commits, and gives all that it has once they are synced. */
  public CompletableFuture<CommitRecords> shareCommits(CommitRecords others) {
    return barriers.shareCommits(others);
  }

  /** Answers another node's {@link Peer#awaitApplied}. */
  public CompletableFuture<Long> awaitApplied(long revision) {
    return disclosure.applied.awaitHere(revision);
  }

  /** Answers another node's {@link Peer#awaitVouched}. */
  public CompletableFuture<Long> awaitVouched(long position) {
    return disclosure.vouched.awaitHere(position);
  }
}
