package dev.cenotaph.authority.rpc;

import dev.cenotaph.authority.rpc.v1.ArchivedRequest;
import dev.cenotaph.authority.rpc.v1.ClearedReply;
import dev.cenotaph.authority.rpc.v1.ClearedRequest;
import dev.cenotaph.authority.rpc.v1.CommitRecords;
import dev.cenotaph.authority.rpc.v1.PeerGrpc;
import dev.cenotaph.authority.rpc.v1.Revision;
import dev.cenotaph.authority.rpc.v1.Sightings;
import dev.cenotaph.authority.rpc.v1.SightingsRequest;
import dev.cenotaph.authority.rpc.v1.TimeReply;
import dev.cenotaph.authority.rpc.v1.TimeRequest;
import dev.cenotaph.authority.rpc.v1.Vouched;
import dev.cenotaph.authority.service.Peer;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.protocol.members.MemberConnections;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.Mark;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Another authority node, over gRPC. */
public final class RemotePeer implements Peer {
  private static final Duration DEADLINE = Duration.ofSeconds(2);
  private static final Duration SIGHTINGS_DEADLINE = Duration.ofSeconds(1);

  private final MemberConnections<ManagedChannel> channels;
  private final String name;

  RemotePeer(MemberConnections<ManagedChannel> channels, String name) {
    this.channels = channels;
    this.name = name;
  }

  @Override
  public CompletableFuture<Long> awaitApplied(long revision) {
    Revision wanted = Revision.newBuilder().setNumber(revision).build();
    return call(PeerGrpc.getAwaitAppliedMethod(), wanted, DEADLINE).thenApply(Revision::getNumber);
  }

  @Override
  public CompletableFuture<Long> awaitVouched(long position) {
    Vouched wanted = Vouched.newBuilder().setPosition(position).build();
    return call(PeerGrpc.getAwaitVouchedMethod(), wanted, DEADLINE).thenApply(Vouched::getPosition);
  }

  @Override
  public CompletableFuture<ClearedReply> cleared() {
    return call(PeerGrpc.getClearedMethod(), ClearedRequest.getDefaultInstance(), DEADLINE);
  }

  @Override
  public CompletableFuture<Long> epochMillis() {
    return call(PeerGrpc.getTimeMethod(), TimeRequest.getDefaultInstance(), DEADLINE)
        .thenApply(TimeReply::getEpochMs);
  }

  @Override
  public CompletableFuture<CommitRecords> shareCommits(CommitRecords others) {
    return call(PeerGrpc.getShareCommitsMethod(), others, DEADLINE);
  }

  /** The last mark in the node's archive. */
  public CompletableFuture<Mark> archived() {
    return call(PeerGrpc.getArchivedMethod(), ArchivedRequest.getDefaultInstance(), DEADLINE);
  }

  /** The last mark that the node's archive could restore. */
  public CompletableFuture<Mark> restorable() {
    return call(PeerGrpc.getRestorableMethod(), ArchivedRequest.getDefaultInstance(), DEADLINE);
  }

  /** Fails soon if the node is down, since a person waits for the answer. */
  public CompletableFuture<Sightings> sightings() {
    SightingsRequest request = SightingsRequest.getDefaultInstance();
    return call(PeerGrpc.getSightedMethod(), request, SIGHTINGS_DEADLINE);
  }

  private <Q, R> CompletableFuture<R> call(
      MethodDescriptor<Q, R> method, Q request, Duration deadline) {
    ManagedChannel channel = channels.all().get(name);
    if (channel == null) {
      return CompletableFuture.failedFuture(
          new UnavailableException(name + " is no authority node"));
    }
    channel.resetConnectBackoff();
    return UnaryCalls.call(channel, method, request, deadline);
  }
}
