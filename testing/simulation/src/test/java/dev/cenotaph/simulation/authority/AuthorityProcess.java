package dev.cenotaph.simulation.authority;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.audit.AuditState;
import dev.cenotaph.authority.proof.Entry;
import dev.cenotaph.authority.proof.Log;
import dev.cenotaph.authority.rpc.v1.ClearedReply;
import dev.cenotaph.authority.rpc.v1.CommitRecords;
import dev.cenotaph.authority.service.AuthorityNode;
import dev.cenotaph.authority.service.MemberLinks;
import dev.cenotaph.authority.service.Peer;
import dev.cenotaph.authority.service.Replica;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.SealKey;
import dev.cenotaph.authority.state.StateSource;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.authority.stores.RegistryLines;
import dev.cenotaph.authority.witness.Founding;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Mark;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.simulation.world.Endpoint;
import dev.cenotaph.simulation.world.Network;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/** The production authority logic and state machines, on stand-in groups. */
public final class AuthorityProcess implements Endpoint, MemberLinks {
  private static final Duration PEER_DEADLINE = Duration.ofSeconds(2);

  private final Authorities all;
  private final SavedList members;
  private final Network network;
  private final SimLoop inbox;
  private final Fences fences;
  private final RaftMember fenceGroup;
  private final RaftMember auditGroup;
  private final AuthorityNode node;
  private final AuditLog audit;
  private final Set<Consumer<BarrierReply>> streams = new HashSet<>();

  AuthorityProcess(Authorities all, SimProcess process, AuthorityHost.Disks disks) {
    network = all.fences().world().network();
    inbox = process.loop("network");
    this.all = all;
    members = disks.members();
    members.keepAsking(all, inbox);
    SimLoop reads = process.loop("reads");
    fences = new Fences(all.fences().world(), all.map().id());
    var fenceHistory = new Chains.History();
    Chains.Walk acts = all.chains().new Walk(Log.FENCES, fenceHistory);
    fences.watch(
        () -> {
          View view = fences.state.view();
          members.learn(view.controls().members().list());
          all.reached(view);
          acts.extend(Lists.transform(view.acts(acts.position(), Integer.MAX_VALUE), Entry::of));
          // The registry's entries are derived afresh at each read, so all are checked again.
          all.chains().new Walk(Log.REGISTRY, fenceHistory)
              .extend(Entry.ofRegistry(RegistryLines.of(view)));
        });
    fenceGroup =
        new RaftMember(
            all.fences(),
            process,
            disks.fences(),
            members,
            command -> {
              fenceHistory.add(command);
              return fences.apply(command);
            });

    AuthorityNode.Loops loops = new AuthorityNode.Loops(process.loop("changes"), reads);
    node =
        new AuthorityNode(
            all.map(),
            Founding.LOCAL,
            new SealKey(ByteString.copyFromUtf8("key")),
            new Replica(fenceGroup, fences),
            this,
            CompletableFuture.completedFuture(Mark.getDefaultInstance()),
            loops);

    AuditState events = new AuditState(new MemoryTable());
    var auditHistory = new Chains.History();
    Chains.Walk refusals = all.chains().new Walk(Log.REFUSALS, auditHistory);
    auditGroup =
        new RaftMember(
            all.audit(),
            process,
            disks.audit(),
            members,
            command -> {
              auditHistory.add(command);
              events.apply(command);
              refusals.extend(
                  Lists.transform(
                      events.read("", refusals.position(), Integer.MAX_VALUE), Entry::of));
              return ByteString.EMPTY;
            });
    audit = new AuditLog(events, auditGroup, reads, node::checkCurrent);
  }

  @Override
  public SimLoop inbox() {
    return inbox;
  }

  public AuthorityNode node() {
    return node;
  }

  public AuditLog audit() {
    return audit;
  }

  /** Begins a new era, as the last step of a recovery does. */
  public CompletableFuture<ByteString> recover(long revision) {
    Change.Builder change =
        Change.newBuilder().setRecover(Recover.newBuilder().setRevision(revision));
    return fenceGroup.submit(
        Command.newBuilder()
            .setFormat(FenceState.FORMAT)
            .addChanges(change)
            .build()
            .toByteString());
  }

  public boolean leads() {
    return fenceGroup.leads();
  }

  public void holdBackApplying(Duration time) {
    fenceGroup.applyLoop().pause(time);
  }

  /** The same, once the process has applied this many commands. */
  public void holdBackApplyingAfter(int commands, Duration time) {
    AtomicInteger applied = new AtomicInteger();
    fences.watch(
        () -> {
          if (applied.incrementAndGet() == commands) {
            holdBackApplying(time);
          }
        });
  }

  boolean caughtUp() {
    return fenceGroup.caughtUp() && auditGroup.caughtUp();
  }

  /** Answers a barrier. A caller's first one also subscribes it to notices. */
  void barrier(BarrierRequest request, SimLoop caller, Consumer<BarrierReply> stream) {
    Consumer<BarrierReply> send = reply -> network.reply(inbox, caller, () -> stream.accept(reply));
    if (streams.add(stream)) {
      caller.process().onDeath(node.barriers().listen(CopyId.of(request.getFrom()), send));
    }
    node.barriers().answer(request).ifPresent(send);
  }

  @Override
  public String self() {
    return inbox.process().host();
  }

  @Override
  public Membership known() {
    return members.members();
  }

  @Override
  public CompletableFuture<Void> seat(MemberList list) {
    return CompletableFuture.allOf(fenceGroup.seat(list), auditGroup.seat(list));
  }

  @Override
  public Peer peer(String name) {
    AuthorityHost other = all.host(name);
    return new Peer() {
      @Override
      public CompletableFuture<Long> awaitApplied(long revision) {
        return network.call(
            inbox, other.address(), PEER_DEADLINE, to -> to.node.awaitApplied(revision));
      }

      @Override
      public CompletableFuture<Long> awaitVouched(long position) {
        return network.call(
            inbox, other.address(), PEER_DEADLINE, to -> to.node.awaitVouched(position));
      }

      @Override
      public CompletableFuture<ClearedReply> cleared() {
        return network.call(
            inbox,
            other.address(),
            PEER_DEADLINE,
            to -> CompletableFuture.completedFuture(to.node.witnesses().clearance()));
      }

      @Override
      public CompletableFuture<CommitRecords> shareCommits(CommitRecords others) {
        return network.call(
            inbox, other.address(), PEER_DEADLINE, to -> to.node.shareCommits(others));
      }

      @Override
      public CompletableFuture<Long> epochMillis() {
        return network.call(
            inbox,
            other.address(),
            PEER_DEADLINE,
            to -> CompletableFuture.completedFuture(to.inbox.epochMillis()));
      }
    };
  }

  /** Every start rebuilds the state from the Raft log. */
  private static final class Fences implements StateSource {
    private final World world;
    private final FenceLog log;
    private final Table table = new MemoryTable();
    private final List<Runnable> watchers = new ArrayList<>();

    private FenceState state;

    Fences(World world, String clusterId) {
      this.world = world;
      log = new FenceLog(new SimDisk(), clusterId);
      state = new FenceState(log, table);
    }

    ByteString apply(ByteString command) {
      if (world.chance(0.05)) {
        // Whatever a snapshot's summary leaves out is lost here, on one member only.
        state = new FenceState(log, table, state.summary());
      }
      ByteString answer = state.apply(command);
      watchers.forEach(Runnable::run);
      return answer;
    }

    @Override
    public <T> Optional<T> read(Function<View, T> reader) {
      return Optional.of(reader.apply(state.view()));
    }

    @Override
    public void watch(Runnable task) {
      watchers.add(task);
    }
  }
}
