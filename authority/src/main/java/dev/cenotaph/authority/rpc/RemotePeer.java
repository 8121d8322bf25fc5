package dev.cenotaph.authority.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import dev.cenotaph.authority.rpc.v1.PeerGrpc;
import dev.cenotaph.authority.rpc.v1.Revision;
import dev.cenotaph.authority.service.Peer;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Another authority node, over gRPC. */
public final class RemotePeer implements Peer, AutoCloseable {
  private static final Duration DEADLINE = Duration.ofSeconds(2);

  private final ManagedChannel channel;

  public RemotePeer(NodeConfig self, NodeSpec other) {
    channel = Channels.peer(self, other.rpc());
    // Connects now, so that the first erasure does not pay for it.
    channel.getState(true);
  }

  @Override
  public CompletableFuture<Long> awaitApplied(long revision) {
    channel.resetConnectBackoff();
    CompletableFuture<Long> applied = new CompletableFuture<>();
    ListenableFuture<Revision> call =
        PeerGrpc.newFutureStub(channel)
            .withDeadlineAfter(DEADLINE)
            .awaitApplied(Revision.newBuilder().setNumber(revision).build());
    call.addListener(
        () -> {
          try {
            applied.complete(requireNonNull(Futures.getDone(call)).getNumber());
          } catch (ExecutionException e) {
            applied.completeExceptionally(e.getCause());
          }
        },
        Runnable::run);
    return applied;
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
