package dev.cenotaph.simulation.authority;

import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptReply;
import dev.cenotaph.protocol.v1.RecordReply;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.ShardChangeReply;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import dev.cenotaph.simulation.world.Address;
import dev.cenotaph.simulation.world.Network;
import dev.cenotaph.simulation.world.SimLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;

/** Stands in for a store process's gRPC connections to the authority. */
public final class SimLink implements AuthorityLink {
  private static final Duration DEADLINE = Duration.ofSeconds(10);

  private final Network network;
  private final SimLoop inbox;

  private final Authorities authorities;
  private final SavedList known;
  private final Map<String, Consumer<BarrierReply>> streams = new HashMap<>();
  private ObjIntConsumer<BarrierReply> listener;
  private List<Address<AuthorityProcess>> members;
  private long version = -1;

  public SimLink(Network network, SimLoop inbox, Authorities authorities) {
    this.network = network;
    this.inbox = inbox;
    this.authorities = authorities;
    known = authorities.listOfStore(inbox.process().host());
    known.keepAsking(authorities, inbox);
    follow(MemberList.getDefaultInstance());
  }

  @Override
  public long membersVersion() {
    return version;
  }

  @Override
  public void follow(MemberList heard) {
    known.learn(heard);
    if (known.members().version() > version) {
      version = known.members().version();
      members =
          known.members().names().stream().map(name -> authorities.host(name).address()).toList();
    }
  }

  @Override
  public int members() {
    return members.size();
  }

  @Override
  public void listen(ObjIntConsumer<BarrierReply> newListener) {
    streams.clear();
    listener = newListener;
  }

  @Override
  public void barrier(int member, BarrierRequest request) {
    ObjIntConsumer<BarrierReply> told = listener;
    String host = members.get(member).host();
    Consumer<BarrierReply> stream =
        streams.computeIfAbsent(host + " " + member, first -> reply -> told.accept(reply, member));
    network.send(inbox, members.get(member), to -> to.barrier(request, inbox, stream));
  }

  @Override
  public CompletionStage<StartReply> start(int member, StartRequest request) {
    return call(member, to -> to.node().participants().start(request));
  }

  @Override
  public CompletionStage<ReceiptReply> confirm(int member, Receipt receipt) {
    return call(member, to -> to.node().participants().confirm(receipt));
  }

  @Override
  public CompletionStage<ShardChangeReply> changeShard(int member, ShardChangeRequest request) {
    return call(member, to -> to.node().participants().changeShard(request));
  }

  @Override
  public CompletionStage<AttestReply> attest(int member, Attestation request) {
    return call(member, to -> to.node().witnesses().attest(request));
  }

  @Override
  public CompletionStage<LogHead> head(int member) {
    return call(member, to -> to.node().participants().head());
  }

  @Override
  public CompletionStage<RecordReply> record(int member, RefusalBatch batch) {
    return call(
        member, to -> to.audit().record(batch).thenApply(done -> RecordReply.getDefaultInstance()));
  }

  private <R> CompletionStage<R> call(
      int member, Function<AuthorityProcess, CompletionStage<R>> handler) {
    return network.call(inbox, members.get(member), DEADLINE, handler);
  }
}
