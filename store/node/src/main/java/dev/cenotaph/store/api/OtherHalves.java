package dev.cenotaph.store.api;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.AckReply;
import dev.cenotaph.protocol.v1.AckRequest;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.store.MisdirectedException;
import dev.cenotaph.store.NodeCopies;
import dev.cenotaph.store.Store;
import dev.cenotaph.store.split.Portion;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Passes on the ack of a job from before a split. Its id does not say which half has it, and a half
 * that lacks a job cannot tell whether it was finished or was the other's.
 */
final class OtherHalves implements AutoCloseable {
  private static final Duration DEADLINE = Duration.ofSeconds(5);

  private final NodeCopies node;
  private final NodeConfig config;
  private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();

  OtherHalves(NodeCopies node, NodeConfig config) {
    this.node = node;
    this.config = config;
  }

  /** Completes with those of the ids, {@code unknown} to this copy, that no other half knows. */
  CompletableFuture<List<Long>> ack(Store queue, List<Long> jobIds, List<Long> unknown) {
    List<Long> inherited = queue.inherited(jobIds);
    Portion own = queue.portion();
    CompletableFuture<List<Long>> left = CompletableFuture.completedFuture(unknown);
    for (int shard = own.shard() % own.laidOut();
        shard < own.modulus() && !inherited.isEmpty();
        shard += own.laidOut()) {
      if (shard != own.shard()) {
        var request =
            AckRequest.newBuilder()
                .setShard(shard)
                .setModulus(own.modulus())
                .addAllJobIds(inherited);
        left =
            left.thenCombine(
                send(request.build()),
                (soFar, reply) -> {
                  Set<Long> known =
                      Sets.difference(
                          Set.copyOf(inherited), Set.copyOf(reply.getUnknownJobIdsList()));
                  return soFar.stream().filter(id -> !known.contains(id)).toList();
                });
      }
    }
    return left;
  }

  /** Any failure is the caller's cue to ask again, since an ack is safe to repeat. */
  private CompletableFuture<AckReply> send(AckRequest request) {
    NodeSpec primary = requireNonNullElse(node.primaryOf(request.getShard()), config.self());
    ManagedChannel channel =
        channels.computeIfAbsent(primary.rpc(), at -> Channels.peer(config, at));
    channel.resetConnectBackoff();
    return UnaryCalls.call(channel, RowsGrpc.getPassAckMethod(), request, DEADLINE)
        .exceptionally(
            failure -> {
              throw MisdirectedException.notPrimary(
                  "A job may be in shard "
                      + request.getShard()
                      + " since the split, and that is not serving. Ask again",
                  null);
            });
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }
}
