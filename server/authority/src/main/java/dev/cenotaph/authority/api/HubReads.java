package dev.cenotaph.authority.api;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.HostedPart;
import dev.cenotaph.protocol.v1.HostedRead;
import dev.cenotaph.protocol.v1.HubGrpc;
import dev.cenotaph.protocol.v1.Identifier;
import dev.cenotaph.protocol.v1.Resolved;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.ValuePart;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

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
        var asked =
            HostedPart.newBuilder()
                .setStore(store)
                .setSubject(row.getSubject())
                .setKey(row.getKey());
        ValuePart part = readPart(asked.build());
        String tag = part.getTag();
        while (!part.getBytes().isEmpty() && part.getTag().equals(tag)) {
          part.getBytes().writeTo(to);
          asked.setOffset(asked.getOffset() + part.getBytes().size());
          if (asked.getOffset() >= part.getSize()) {
            return true;
          }
          part = readPart(asked.build());
        }
        return false;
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

  private ValuePart readPart(HostedPart asked) {
    try {
      return call(HubGrpc.getReadPartMethod(), asked, DEADLINE, lastAnswered, 1).join();
    } catch (CompletionException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    }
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
