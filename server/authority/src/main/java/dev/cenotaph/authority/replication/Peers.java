package dev.cenotaph.authority.replication;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.wire.CommitReply;
import dev.cenotaph.authority.replication.wire.CommitRequest;
import dev.cenotaph.authority.replication.wire.MembersGrpc;
import dev.cenotaph.authority.replication.wire.PartReply;
import dev.cenotaph.authority.replication.wire.PartRequest;
import dev.cenotaph.authority.replication.wire.PollRequest;
import dev.cenotaph.authority.replication.wire.SeatRequest;
import dev.cenotaph.authority.replication.wire.Standing;
import dev.cenotaph.protocol.members.KnownMembers;
import dev.cenotaph.protocol.members.MemberConnections;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.MemberList;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Calls to the other members of one group. A group has its own connections, so that a storm of
 * audit commands never queues ahead of a fence.
 */
final class Peers implements AutoCloseable {
  private static final int POLLS_PER_MEMBER = 256;

  private final String group;
  private final String self;
  private final KnownMembers known;
  private final MemberConnections<ManagedChannel> channels;
  private final Map<String, Semaphore> polls = new ConcurrentHashMap<>();

  Peers(MemberConfig memberConfig) {
    group = memberConfig.group();
    self = memberConfig.config().name();
    known = memberConfig.grants().authority();
    channels = MemberConnections.from(memberConfig.config());
    known.listen(channels::follow);
  }

  /** If the answer brings a list that is newer than {@code by}, this node has taken that. */
  CompletableFuture<Standing> poll(String member, Membership by, PollRequest.Builder request) {
    Semaphore open = polls.computeIfAbsent(member, first -> new Semaphore(POLLS_PER_MEMBER));
    if (!open.tryAcquire()) {
      return CompletableFuture.failedFuture(Deadlines.unavailable(member + " is not answering"));
    }
    return call(
            member,
            MembersGrpc.getPollMethod(),
            request.setGroup(group).setMembersVersion(by.version()).build())
        .whenComplete(
            (standing, failure) -> {
              open.release();
              if (failure == null) {
                known.learn(standing.getMembers());
              }
            });
  }

  /** A poll whose answer counts toward no majority. */
  CompletableFuture<Standing> ask(String member) {
    return poll(member, new Membership(known.list()), PollRequest.newBuilder());
  }

  CompletableFuture<ByteString> commit(String leader, ByteString command, boolean cleared) {
    CommitRequest request =
        CommitRequest.newBuilder().setGroup(group).setCommand(command).setCleared(cleared).build();
    return call(leader, MembersGrpc.getCommitMethod(), request).thenApply(CommitReply::getAnswer);
  }

  CompletableFuture<PartReply> part(String member, PartRequest.Builder request) {
    return call(member, MembersGrpc.getPartMethod(), request.setGroup(group).build());
  }

  CompletableFuture<Void> seat(String leader, MemberList list) {
    SeatRequest request = SeatRequest.newBuilder().setGroup(group).setList(list).build();
    return call(leader, MembersGrpc.getSeatMethod(), request).thenAccept(done -> {});
  }

  /**
   * Whether the last attempt to connect to a member has failed, as it does at once after a crash.
   */
  boolean cannotConnect(String member) {
    ManagedChannel channel = channels.all().get(member);
    return channel != null && channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE;
  }

  /** Ends gRPC's wait before it dials a member that was down. */
  void redial() {
    channels
        .all()
        .forEach(
            (name, channel) -> {
              if (channel.getState(!name.equals(self)) == ConnectivityState.TRANSIENT_FAILURE) {
                channel.resetConnectBackoff();
              }
            });
  }

  @Override
  public void close() {
    channels.close();
  }

  private <Q, R> CompletableFuture<R> call(
      String member, MethodDescriptor<Q, R> method, Q request) {
    ManagedChannel channel = channels.all().get(member);
    return channel == null
        ? CompletableFuture.failedFuture(Deadlines.unavailable(member + " is no authority node"))
        : UnaryCalls.call(channel, method, request, Duration.ofSeconds(Deadlines.CALL_S));
  }
}
