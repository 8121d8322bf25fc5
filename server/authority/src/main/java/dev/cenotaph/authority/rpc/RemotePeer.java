package dev.cenotaph.authority.rpc;

import dev.cenotaph.authority.rpc.v1.ClearedReply;
import dev.cenotaph.authority.rpc.v1.ClearedRequest;
import dev.cenotaph.authority.rpc.v1.PeerGrpc;
import dev.cenotaph.authority.rpc.v1.Revision;
import dev.cenotaph.authority.rpc.v1.Sightings;
import dev.cenotaph.authority.rpc.v1.SightingsRequest;
import dev.cenotaph.authority.rpc.v1.TimeReply;
import dev.cenotaph.authority.rpc.v1.TimeRequest;
import dev.cenotaph.authority.rpc.v1.Vouched;
import dev.cenotaph.authority.service.Peer;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Another authority node, over gRPC. */
public final class RemotePeer implements Peer, AutoCloseable {
  private static final Duration DEADLINE = Duration.ofSeconds(2);
  private static final Duration SIGHTINGS_DEADLINE = Duration.ofSeconds(1);

  private final ManagedChannel channel;

  public RemotePeer(NodeConfig self, NodeSpec other) {
    channel = Channels.peer(self, other.rpc());
    // Connects now, so that the first erasure does not pay for it.
    channel.getState(true);
  }

  @Override
  public CompletableFuture<Long> awaitApplied(long revision) {
    channel.resetConnectBackoff();
    Revision wanted = Revision.newBuilder().setNumber(revision).build();
    return UnaryCalls.call(channel, PeerGrpc.getAwaitAppliedMethod(), wanted, DEADLINE)
        .thenApply(Revision::getNumber);
  }

  @Override
  public CompletableFuture<Long> awaitVouched(long position) {
    channel.resetConnectBackoff();
    Vouched wanted = Vouched.newBuilder().setPosition(position).build();
    return UnaryCalls.call(channel, PeerGrpc.getAwaitVouchedMethod(), wanted, DEADLINE)
        .thenApply(Vouched::getPosition);
  }

  @Override
  public CompletableFuture<Boolean> cleared() {
    channel.resetConnectBackoff();
    return UnaryCalls.call(
            channel, PeerGrpc.getClearedMethod(), ClearedRequest.getDefaultInstance(), DEADLINE)
        .thenApply(ClearedReply::getCleared);
  }

  @Override
  public CompletableFuture<Long> epochMillis() {
    channel.resetConnectBackoff();
    return UnaryCalls.call(
            channel, PeerGrpc.getTimeMethod(), TimeRequest.getDefaultInstance(), DEADLINE)
        .thenApply(TimeReply::getEpochMs);
  }

  /** Fails soon if the node is down, since a person waits for the answer. */
  public CompletableFuture<Sightings> sightings() {
    channel.resetConnectBackoff();
    SightingsRequest request = SightingsRequest.getDefaultInstance();
    return UnaryCalls.call(channel, PeerGrpc.getSightedMethod(), request, SIGHTINGS_DEADLINE);
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
