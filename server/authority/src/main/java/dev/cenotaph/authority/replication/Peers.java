package dev.cenotaph.authority.replication;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.wire.CommitReply;
import dev.cenotaph.authority.replication.wire.CommitRequest;
import dev.cenotaph.authority.replication.wire.MembersGrpc;
import dev.cenotaph.authority.replication.wire.PartReply;
import dev.cenotaph.authority.replication.wire.PartRequest;
import dev.cenotaph.authority.replication.wire.PollRequest;
import dev.cenotaph.authority.replication.wire.Standing;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Calls to the other members of one group. A group has its own connections, so that a storm of
 * audit commands never queues ahead of a fence.
 */
final class Peers implements AutoCloseable {
  private static final int POLLS_PER_MEMBER = 256;

  private record Peer(ManagedChannel channel, Semaphore polls) {}

  private final String group;
  private final Map<String, Peer> peers;

  Peers(MemberConfig memberConfig) {
    group = memberConfig.group();
    peers =
        Maps.toMap(
            memberConfig.others(),
            name ->
                new Peer(
                    Channels.peer(
                        memberConfig.config(), memberConfig.config().cluster().node(name).rpc()),
                    new Semaphore(POLLS_PER_MEMBER)));
  }

  List<CompletableFuture<Standing>> pollAll(PollRequest.Builder request) {
    return peers.keySet().stream().map(member -> poll(member, request)).toList();
  }

  CompletableFuture<Standing> poll(String member, PollRequest.Builder request) {
    Peer peer = peer(member);
    if (!peer.polls().tryAcquire()) {
      return CompletableFuture.failedFuture(Deadlines.unavailable(member + " is not answering"));
    }
    return call(peer, MembersGrpc.getPollMethod(), request.setGroup(group).build())
        .whenComplete((standing, failure) -> peer.polls().release());
  }

  CompletableFuture<ByteString> commit(String leader, ByteString command) {
    CommitRequest request = CommitRequest.newBuilder().setGroup(group).setCommand(command).build();
    return call(peer(leader), MembersGrpc.getCommitMethod(), request)
        .thenApply(CommitReply::getAnswer);
  }

  CompletableFuture<PartReply> part(String member, PartRequest.Builder request) {
    return call(peer(member), MembersGrpc.getPartMethod(), request.setGroup(group).build());
  }

  /** Ends gRPC's wait before it dials a member that was down. */
  void redial() {
    for (Peer peer : peers.values()) {
      if (peer.channel().getState(true) == ConnectivityState.TRANSIENT_FAILURE) {
        peer.channel().resetConnectBackoff();
      }
    }
  }

  @Override
  public void close() {
    peers.values().forEach(peer -> peer.channel().shutdownNow());
  }

  private Peer peer(String member) {
    return Objects.requireNonNull(peers.get(member), member);
  }

  private static <Q, R> CompletableFuture<R> call(
      Peer peer, MethodDescriptor<Q, R> method, Q request) {
    return UnaryCalls.call(peer.channel(), method, request, Duration.ofSeconds(Deadlines.CALL_S));
  }
}
