package dev.cenotaph.hub;

import com.google.common.base.Throwables;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.HostedRead;
import dev.cenotaph.protocol.v1.HubGrpc;
import dev.cenotaph.protocol.v1.RowPage;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The authority's reads of a hosted store, each behind a barrier. */
final class HubService extends HubGrpc.HubImplBase {
  private final ClusterMap cluster;
  private final Gate gate;
  private final Tenants tenants;

  HubService(ClusterMap cluster, Gate gate, Tenants tenants) {
    this.cluster = cluster;
    this.gate = gate;
    this.tenants = tenants;
  }

  @Override
  public void list(HostedRead request, StreamObserver<RowPage> reply) {
    answer(request, reply, reads -> reads.list(request.getSubject(), request.getCursor()));
  }

  @Override
  public void count(HostedRead request, StreamObserver<CountReply> reply) {
    answer(
        request,
        reply,
        reads ->
            reads
                .count(request.getSubject())
                .thenApply(found -> CountReply.newBuilder().setRows(found.rows()).build()));
  }

  /** The read runs after the gate has let go of it, so a slow store holds none of its memory. */
  private <R> void answer(
      HostedRead request,
      StreamObserver<R> reply,
      Function<StoreReads, CompletableFuture<R>> read) {
    Callers.requireAuthority(cluster);
    Ids.subject(request.getSubject());
    CompletableFuture<R> result =
        gate.read(CompletableFuture::completedFuture)
            .thenCompose(passed -> tenants.find(request.getStore()))
            .thenCompose(
                tenant ->
                    read.apply(
                        tenant
                            .orElseThrow(
                                () -> new IllegalArgumentException("The hubs serve no such store"))
                            .reads()));
    UnaryCalls.answer(result, reply, HubService::statusOf);
  }

  private static Status statusOf(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return (cause instanceof StoreFailure ? Status.FAILED_PRECONDITION : Status.UNAVAILABLE)
        .withDescription(cause.getMessage());
  }
}
