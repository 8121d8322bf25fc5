package dev.cenotaph.authority.service;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.rpc.v1.ClearedReply;
import dev.cenotaph.authority.rpc.v1.CommitRecords;
import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.state.SealKey;
import dev.cenotaph.authority.witness.Founding;
import dev.cenotaph.authority.witness.Witnesses;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.Mark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Authority nodes on one loop, with a list in place of Raft. Node 0 leads. A command commits at
 * once, and each node applies it unless the test holds that node back.
 */
public final class MemoryCluster implements AutoCloseable {
  public final List<ByteString> committed = new ArrayList<>();
  public final List<Member> members = new ArrayList<>();
  private final Founding founding;
  private final ManualLoop loop;
  private final String clusterId;

  public MemoryCluster(ClusterMap map, int size, ManualLoop loop, Path folder) {
    this(map, Founding.LOCAL, size, loop, folder);
  }

  public MemoryCluster(ClusterMap map, Founding founding, int size, ManualLoop loop, Path folder) {
    this.founding = founding;
    clusterId = map.id();
    this.loop = loop;
    for (int i = 0; i < size; i++) {
      members.add(new Member(new FenceMachine(folder.resolve("node-" + i), map.id())));
    }
    members.forEach(member -> member.start(map));
  }

  /** As in the configuration of the nodes that start from now on. */
  public SealKey configuredKey = new SealKey(ByteString.copyFromUtf8("key"));

  public CompletableFuture<Mark> archived =
      CompletableFuture.completedFuture(Mark.getDefaultInstance());

  /**
   * Commits a command, as a submit or as a late duplicate of one, and gives the leader's answer.
   */
  public ByteString commit(ByteString command) {
    committed.add(command);
    members.stream().skip(1).forEach(Member::apply);
    return members.get(0).apply();
  }

  /** Has these store nodes call each member once, with a mark, so that they vouch. */
  public void vouch(Mark mark, String... nodes) {
    for (String node : nodes) {
      vouch(Attestation.newBuilder().setNode(node).setMark(mark));
    }
  }

  public void vouch(Attestation.Builder word) {
    members.stream()
        .filter(member -> !member.dead)
        .forEach(member -> vouchAt(member, word.clone()));
  }

  public void vouchAt(Member member, Attestation.Builder word) {
    Witnesses witnesses = member.node.witnesses();
    var unused =
        witnesses
            .attest(word.setClusterId(clusterId).build())
            .thenCompose(
                reply -> witnesses.attest(word.setChallenge(reply.getChallenge()).build()));
  }

  /** Lets a cluster that has just started serve, and waits until its store nodes count as down. */
  public void open(String... nodes) {
    loop.pass(Duration.ofSeconds(1));
    vouch(
        members.get(0).replica().read(view -> view.controls().saved().getMark()).orElseThrow(),
        nodes);
    loop.pass(Duration.ofSeconds(3));
  }

  @Override
  public void close() {
    members.forEach(member -> member.machine.close());
  }

  public final class Member implements Group, Peer {
    public AuthorityNode node;
    boolean caughtUp = true;
    public boolean dead;

    /** How far its clock is behind the leader's. */
    public long behindMs;

    private final FenceMachine machine;
    private CompletableFuture<Void> released = CompletableFuture.completedFuture(null);
    private int applied;
    private int boots;

    private Member(FenceMachine machine) {
      this.machine = machine;
      Io.run(machine::reset);
    }

    /** Starts this node's logic afresh, on the state that it has. */
    public void start(ClusterMap map) {
      Function<Member, String> name = member -> "authority-" + members.indexOf(member);
      var peers = new FixedMembers(name.apply(this), Maps.uniqueIndex(members, name::apply));
      node =
          new AuthorityNode(
              map,
              founding,
              configuredKey,
              new Replica(new Boot(), machine),
              peers,
              archived,
              new AuthorityNode.Loops(loop, loop));
    }

    /** The logic of an earlier start stays on the loop, and must not go on leading. */
    private final class Boot implements Group {
      private final int number = ++boots;

      @Override
      public CompletableFuture<ByteString> submit(ByteString command) {
        return Member.this.submit(command);
      }

      @Override
      public CompletableFuture<Void> catchUp() {
        return released;
      }

      @Override
      public boolean caughtUp() {
        return caughtUp;
      }

      @Override
      public boolean leads() {
        return number == boots && Member.this.leads();
      }
    }

    public Replica replica() {
      return new Replica(this, machine);
    }

    public void holdBack() {
      released = new CompletableFuture<>();
    }

    public void release() {
      CompletableFuture<Void> waiting = released;
      released = CompletableFuture.completedFuture(null);
      apply();
      waiting.complete(null);
    }

    private ByteString apply() {
      ByteString answer = ByteString.EMPTY;
      while (released.isDone() && applied < committed.size()) {
        answer = machine.apply(applied + 1, committed.get(applied));
        applied++;
      }
      return answer;
    }

    @Override
    public CompletableFuture<ByteString> submit(ByteString command) {
      return CompletableFuture.supplyAsync(() -> commit(command), loop);
    }

    @Override
    public CompletableFuture<Void> catchUp() {
      return released;
    }

    @Override
    public CompletableFuture<Long> awaitApplied(long revision) {
      return node.awaitApplied(revision);
    }

    @Override
    public CompletableFuture<Long> awaitVouched(long position) {
      return node.awaitVouched(position);
    }

    @Override
    public CompletableFuture<ClearedReply> cleared() {
      return !dead
          ? CompletableFuture.completedFuture(node.witnesses().clearance())
          : CompletableFuture.failedFuture(new UnavailableException("It is down"));
    }

    @Override
    public CompletableFuture<CommitRecords> shareCommits(CommitRecords others) {
      return dead
          ? CompletableFuture.failedFuture(new UnavailableException("It is dead"))
          : node.shareCommits(others);
    }

    @Override
    public CompletableFuture<Long> epochMillis() {
      return dead
          ? CompletableFuture.failedFuture(new UnavailableException("It is dead"))
          : CompletableFuture.completedFuture(loop.epochMillis() - behindMs);
    }

    @Override
    public boolean caughtUp() {
      return caughtUp;
    }

    @Override
    public boolean leads() {
      return this == members.get(0);
    }
  }
}
