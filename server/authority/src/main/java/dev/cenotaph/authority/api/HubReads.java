package dev.cenotaph.authority.api;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.HostedRead;
import dev.cenotaph.protocol.v1.HubGrpc;
import dev.cenotaph.protocol.v1.Identifier;
import dev.cenotaph.protocol.v1.Resolved;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads hosted stores through the hubs in this node's configuration, whichever of them answers. */
final class HubReads implements AutoCloseable {
  /** Longer than a hub waits for a store, so that the store's own failure is what is reported. */
  private static final Duration DEADLINE = Duration.ofSeconds(15);

  /** The answers of a hub that did reach the store. */
  private static final Set<Status.Code> FINAL =
      Set.of(Status.Code.FAILED_PRECONDITION, Status.Code.INVALID_ARGUMENT);

  private static final String NO_HUBS = "This authority node's configuration has no hubs";

  private final List<ManagedChannel> hubs;
  private volatile int lastAnswered;

  HubReads(NodeConfig config) {
    hubs = config.cluster().hubs().stream().map(hub -> Channels.peer(config, hub.rpc())).toList();
  }

  StoreReader open(String store) {
    checkArgument(!hubs.isEmpty(), NO_HUBS);
    return new StoreReader() {
      @Override
      public String name() {
        return store;
      }

      @Override
      public CompletableFuture<RowPage> list(String subject, String cursor, int limit) {
        return call(
            HubGrpc.getListMethod(),
            read(subject).setCursor(cursor).build(),
            DEADLINE,
            lastAnswered,
            1);
      }

      @Override
      public boolean download(Row row, OutputStream to) throws IOException {
        throw new IOException("A hub's page holds every value whole");
      }

      @Override
      public CompletableFuture<CountReply> preview(String subject, Duration patience) {
        return call(HubGrpc.getCountMethod(), read(subject).build(), patience, lastAnswered, 1);
      }

      private HostedRead.Builder read(String subject) {
        return HostedRead.newBuilder().setStore(store).setSubject(subject);
      }
    };
  }

  CompletableFuture<Resolved> resolve(Identifier asked) {
    checkArgument(!hubs.isEmpty(), NO_HUBS);
    return call(HubGrpc.getResolveMethod(), asked, DEADLINE, lastAnswered, 1);
  }

  private <Q, R> CompletableFuture<R> call(
      MethodDescriptor<Q, R> method, Q read, Duration patience, int hub, int attempt) {
    hubs.get(hub).resetConnectBackoff();
    return UnaryCalls.call(hubs.get(hub), method, read, patience)
        .thenApply(
            reply -> {
              lastAnswered = hub;
              return reply;
            })
        .exceptionallyCompose(
            failure ->
                attempt == hubs.size() || FINAL.contains(Status.fromThrowable(failure).getCode())
                    ? CompletableFuture.failedFuture(failure)
                    : call(method, read, patience, (hub + 1) % hubs.size(), attempt + 1));
  }

  @Override
  public void close() {
    hubs.forEach(ManagedChannel::shutdownNow);
  }
}
