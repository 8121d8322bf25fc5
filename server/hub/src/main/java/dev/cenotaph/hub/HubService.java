package dev.cenotaph.hub;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import dev.cenotaph.core.Io;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.HostedLevel;
import dev.cenotaph.protocol.v1.HostedName;
import dev.cenotaph.protocol.v1.HostedPart;
import dev.cenotaph.protocol.v1.HostedRead;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.HubDone;
import dev.cenotaph.protocol.v1.HubGrpc;
import dev.cenotaph.protocol.v1.HubReach;
import dev.cenotaph.protocol.v1.Identifier;
import dev.cenotaph.protocol.v1.Resolved;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.ValuePart;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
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
    String subject = Ids.subject(request.getSubject());
    answer(
        request.getStore(),
        reply,
        tenant ->
            tenant.background().isPresent()
                ? CompletableFuture.failedFuture(NoExport.offered())
                : tenant.reads().list(subject, request.getCursor()));
  }

  @Override
  public void readPart(HostedPart request, StreamObserver<ValuePart> reply) {
    String subject = Ids.subject(request.getSubject());
    answer(
        request.getStore(),
        reply,
        tenant -> tenant.reads().part(subject, request.getKey(), request.getOffset()));
  }

  @Override
  public void count(HostedRead request, StreamObserver<CountReply> reply) {
    String subject = Ids.subject(request.getSubject());
    answer(request.getStore(), reply, tenant -> preview(tenant, subject));
  }

  private static CompletableFuture<CountReply> preview(Tenant tenant, String subject) {
    Background background = tenant.background().orElse(null);
    return background == null
        ? tenant.reads().preview(subject)
        : CompletableFuture.supplyAsync(
            () ->
                CountReply.newBuilder()
                    .setRows(Io.call(() -> background.rowsOfErased(subject)))
                    .build(),
            background.threads());
  }

  @Override
  public void resolve(Identifier request, StreamObserver<Resolved> reply) {
    answer(
        request.getStore(),
        reply,
        tenant ->
            tenant
                .reads()
                .resolve(request.getKind(), request.getValue())
                .thenApply(found -> Resolved.newBuilder().addAllSubjects(found).build()));
  }

  @Override
  public void tryLevel(HostedLevel request, StreamObserver<HubDone> reply) {
    StoreLevel level = StoreLevel.parse(request.getLevel());
    if (request.getJoiningKind().isEmpty()) {
      answer(request.getStore(), reply, tenant -> done(tenant.tryLevel(level)));
      return;
    }
    Callers.requireAuthority(cluster);
    checkArgument(StoreSpec.isName(request.getStore()), "That is no store's name");
    Hosting joining =
        Hosting.newBuilder().setKind(request.getJoiningKind()).setLevel(level.text()).build();
    UnaryCalls.answer(
        done(tenants.tryJoin(request.getStore(), joining)), reply, HubService::statusOf);
  }

  @Override
  public void tryLocalFence(HostedName request, StreamObserver<HubDone> reply) {
    answer(
        request.getStore(),
        reply,
        tenant ->
            tenant
                .mayFenceLocally()
                .thenApply(
                    may -> {
                      if (!may) {
                        throw Status.UNIMPLEMENTED.asRuntimeException();
                      }
                      return HubDone.getDefaultInstance();
                    }));
  }

  @Override
  public void finishCalls(HostedName request, StreamObserver<HubDone> reply) {
    Callers.requireAuthority(cluster);
    UnaryCalls.answer(done(tenants.finishCalls(request.getStore())), reply, HubService::statusOf);
  }

  @Override
  public void showReach(HubDone request, StreamObserver<HubReach> reply) {
    String caller = Callers.require(Role.NODE).name();
    if (cluster.hubs().stream().noneMatch(hub -> hub.name().equals(caller))) {
      throw Status.PERMISSION_DENIED
          .withDescription("Only a hub may call this")
          .asRuntimeException();
    }
    reply.onNext(tenants.reach());
    reply.onCompleted();
  }

  private static CompletableFuture<HubDone> done(CompletableFuture<?> work) {
    return work.thenApply(result -> HubDone.getDefaultInstance());
  }

  /** The read runs after the gate has let go of it, so a slow store holds none of its memory. */
  private <R> void answer(
      String store, StreamObserver<R> reply, Function<Tenant, CompletableFuture<R>> read) {
    Callers.requireAuthority(cluster);
    CompletableFuture<R> result =
        gate.read(CompletableFuture::completedFuture)
            .thenCompose(passed -> tenants.find(store))
            .thenCompose(
                tenant ->
                    read.apply(
                        tenant.orElseThrow(
                            () -> new IllegalArgumentException("The hubs serve no such store"))));
    UnaryCalls.answer(result, reply, HubService::statusOf);
  }

  private static Status statusOf(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    if (cause instanceof StatusRuntimeException given
        && given.getStatus().getCode() == Status.Code.UNIMPLEMENTED) {
      return given.getStatus();
    }
    if (cause instanceof NoExport) {
      return Status.UNIMPLEMENTED.withDescription(cause.getMessage());
    }
    return (cause instanceof StoreFailure ? Status.FAILED_PRECONDITION : Status.UNAVAILABLE)
        .withDescription(cause.getMessage());
  }
}
