package dev.cenotaph.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.cenotaph.bench.history.Event.Resent;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.client.AuthorityClient;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.ClientOptions;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The apps' clients, each with its own connections, and the bench's own for operating and checks.
 */
public final class Clients implements Writer.Sink, AutoCloseable {
  private final List<CenotaphClient> apps;
  private final StoreClient[][] storesByApp;
  private final CenotaphClient operator;
  private final Stores stores;
  private final Function<NodeSpec, ManagedChannel> dial;
  private final Map<Integer, ManagedChannel> direct = new ConcurrentHashMap<>();

  /** The last of the apps' clients carries no traffic, so that checks do not queue behind any. */
  public Clients(ClusterFile cluster, Run run) {
    stores = run.stores;
    dial = Channels.clients(cluster.tokens().writer(), cluster.caPem());
    ClientOptions recording =
        ClientOptions.DEFAULT.withResends(
            (store, write) ->
                run.history.add(
                    new Resent(
                        run.names.subjectNumber(write.subject()),
                        stores.number(store),
                        write.generation())));
    apps =
        Stream.generate(() -> new CenotaphClient(cluster, cluster.tokens().writer(), recording))
            .limit(run.workload.writes().clients() + 1L)
            .toList();
    storesByApp =
        apps.stream()
            .map(
                app ->
                    stores
                        .all()
                        .mapToObj(s -> app.store(stores.name(s)))
                        .toArray(StoreClient[]::new))
            .toArray(StoreClient[][]::new);
    operator = new CenotaphClient(cluster, cluster.tokens().operator());
  }

  StoreClient store(int client, int store) {
    return storesByApp[client][store];
  }

  StoreClient checking(int store) {
    return store(apps.size() - 1, store);
  }

  /**
   * Calls one node, whether or not it leads. The checks ask each copy for itself, so that they do
   * not rest on the client's routing.
   */
  <Q, R> CompletableFuture<List<R>> ask(int node, MethodDescriptor<Q, R> method, Q request) {
    ManagedChannel channel = direct.computeIfAbsent(node, absent -> dial.apply(stores.node(node)));
    CompletableFuture<List<R>> answer = new CompletableFuture<>();
    List<R> messages = new ArrayList<>();
    long deadlineMs = ClientOptions.DEFAULT.deadline().toMillis();
    ClientCalls.asyncServerStreamingCall(
        channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(deadlineMs, MILLISECONDS)),
        request,
        new StreamObserver<>() {
          @Override
          public void onNext(R message) {
            messages.add(message);
          }

          @Override
          public void onError(Throwable cause) {
            if (Status.fromThrowable(cause).getCode() == Status.Code.UNAVAILABLE) {
              channel.resetConnectBackoff();
            }
            answer.completeExceptionally(cause);
          }

          @Override
          public void onCompleted() {
            answer.complete(messages);
          }
        });
    return answer;
  }

  AuthorityClient authority() {
    return operator.authority();
  }

  @Override
  public void write(int client, int store, Write write, Consumer<Outcome> outcome) {
    store(client, store).tryWrite(write, outcome);
  }

  @Override
  public void close() {
    apps.forEach(CenotaphClient::close);
    operator.close();
    direct.values().forEach(ManagedChannel::shutdownNow);
  }
}
