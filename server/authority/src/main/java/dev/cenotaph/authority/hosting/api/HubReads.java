package dev.cenotaph.authority.hosting.api;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.stores.api.StoreReader;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.HostedLevel;
import dev.cenotaph.protocol.v1.HostedName;
import dev.cenotaph.protocol.v1.HostedPart;
import dev.cenotaph.protocol.v1.HostedRead;
import dev.cenotaph.protocol.v1.Hosting;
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
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Reads hosted stores through the hubs in this node's configuration, whichever of them answers. */
public final class HubReads implements AutoCloseable {
  /** Longer than a hub waits for a store, so that the store's own failure is what is reported. */
  private static final Duration DEADLINE = Duration.ofSeconds(15);

  /** After a failure that took longer, there is no time to ask the store through another hub. */
  private static final Duration QUICK_FAILURE = Duration.ofSeconds(4);

  private static final int REDIALS = 4;
  private static final long REDIAL_MS = 750;
  private static final String NO_HUBS = "This authority node's configuration has no hubs";

  private final List<String> names;
  private final List<ManagedChannel> hubs;
  private final Map<String, Integer> firstToAsk = new ConcurrentHashMap<>();
  private volatile int lastAnswered;

  public HubReads(NodeConfig config) {
    names = config.cluster().hubs().stream().map(NodeSpec::name).toList();
    hubs = config.cluster().hubs().stream().map(hub -> Channels.peer(config, hub.rpc())).toList();
  }

  public StoreReader open(String store) {
    checkArgument(!hubs.isEmpty(), NO_HUBS);
    return new StoreReader() {
      @Override
      public String name() {
        return store;
      }

      @Override
      public CompletableFuture<RowPage> list(String subject, String cursor, int limit) {
        return call(
            store, HubGrpc.getListMethod(), read(subject).setCursor(cursor).build(), DEADLINE);
      }

      @Override
      public boolean obeysLimit() {
        return false;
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
        return call(store, HubGrpc.getCountMethod(), read(subject).build(), patience);
      }

      private HostedRead.Builder read(String subject) {
        return HostedRead.newBuilder().setStore(store).setSubject(subject);
      }
    };
  }

  public CompletableFuture<Resolved> resolve(Identifier asked) {
    checkArgument(!hubs.isEmpty(), NO_HUBS);
    return call(asked.getStore(), HubGrpc.getResolveMethod(), asked, DEADLINE);
  }

  private ValuePart readPart(HostedPart asked) {
    try {
      return call(asked.getStore(), HubGrpc.getReadPartMethod(), asked, DEADLINE).join();
    } catch (CompletionException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    }
  }

  /** Fails unless the store answers as one of this level. */
  CompletableFuture<?> tryLevel(String store, StoreLevel level) {
    checkArgument(!hubs.isEmpty(), NO_HUBS);
    HostedLevel asked = HostedLevel.newBuilder().setStore(store).setLevel(level.text()).build();
    return call(store, HubGrpc.getTryLevelMethod(), asked, DEADLINE);
  }

  /** Fails unless a hub could serve a new store as it is. */
  CompletableFuture<?> tryJoin(String store, Hosting hosting) {
    checkArgument(!hubs.isEmpty(), NO_HUBS);
    HostedLevel asked =
        HostedLevel.newBuilder()
            .setStore(store)
            .setLevel(hosting.getLevel())
            .setJoiningKind(hosting.getKind())
            .build();
    return call(store, HubGrpc.getTryLevelMethod(), asked, DEADLINE);
  }

  /** Whether a hub has reached the service, and found that it offers no local fence. */
  boolean lacksLocalFence(String store) {
    checkArgument(!hubs.isEmpty(), NO_HUBS);
    HostedName asked = HostedName.newBuilder().setStore(store).build();
    return call(store, HubGrpc.getTryLocalFenceMethod(), asked, DEADLINE)
        .handle(
            (done, failure) ->
                failure != null
                    && Status.fromThrowable(failure).getCode() == Status.Code.UNIMPLEMENTED)
        .join();
  }

  /**
   * Waits for every hub to send the calls that it has announced, and names those that may not have.
   */
  List<String> finishCalls(String store) {
    HostedName asked = HostedName.newBuilder().setStore(store).build();
    List<CompletableFuture<Boolean>> finished =
        hubs.stream().map(hub -> finishCalls(hub, asked, REDIALS)).toList();
    return IntStream.range(0, hubs.size())
        .filter(hub -> !finished.get(hub).join())
        .mapToObj(names::get)
        .toList();
  }

  /** A channel to a hub that has just restarted fails at once until it has connected again. */
  private static CompletableFuture<Boolean> finishCalls(
      ManagedChannel hub, HostedName asked, int redials) {
    hub.resetConnectBackoff();
    return UnaryCalls.call(hub, HubGrpc.getFinishCallsMethod(), asked, DEADLINE)
        .thenApply(done -> true)
        .exceptionallyComposeAsync(
            failure ->
                redials > 0 && Status.fromThrowable(failure).getCode() == Status.Code.UNAVAILABLE
                    ? finishCalls(hub, asked, redials - 1)
                    : CompletableFuture.completedFuture(false),
            CompletableFuture.delayedExecutor(REDIAL_MS, TimeUnit.MILLISECONDS));
  }

  private <Q, R> CompletableFuture<R> call(
      String store, MethodDescriptor<Q, R> method, Q read, Duration patience) {
    int first = firstToAsk.getOrDefault(store, lastAnswered);
    return inTurn(
        0,
        attempt -> {
          int hub = (first + attempt) % hubs.size();
          hubs.get(hub).resetConnectBackoff();
          return UnaryCalls.call(hubs.get(hub), method, read, patience)
              .whenComplete(
                  (reply, failure) -> {
                    firstToAsk.put(store, failure == null ? hub : (hub + 1) % hubs.size());
                    if (failure == null) {
                      lastAnswered = hub;
                    }
                  });
        });
  }

  /**
   * One hub may be alone in failing to reach a store. If all fail, the store's own failure is
   * given.
   */
  private <R> CompletableFuture<R> inTurn(int attempt, IntFunction<CompletableFuture<R>> ask) {
    long began = System.nanoTime();
    return ask.apply(attempt)
        .exceptionallyCompose(
            failure -> {
              Status.Code code = Status.fromThrowable(failure).getCode();
              boolean ofTheStore = code == Status.Code.FAILED_PRECONDITION;
              if (attempt + 1 == hubs.size()
                  || code == Status.Code.INVALID_ARGUMENT
                  || (ofTheStore && System.nanoTime() - began > QUICK_FAILURE.toNanos())) {
                return CompletableFuture.failedFuture(failure);
              }
              return inTurn(attempt + 1, ask)
                  .exceptionallyCompose(
                      later -> CompletableFuture.failedFuture(ofTheStore ? failure : later));
            });
  }

  @Override
  public void close() {
    hubs.forEach(ManagedChannel::shutdownNow);
  }
}
