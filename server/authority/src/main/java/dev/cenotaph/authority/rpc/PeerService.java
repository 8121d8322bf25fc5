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
import dev.cenotaph.authority.service.AuthorityNode;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.Mark;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What the other authority nodes call. */
public final class PeerService extends PeerGrpc.PeerImplBase {
  private final ClusterMap cluster;
  private final AuthorityNode node;
  private final Supplier<CompletableFuture<Mark>> archived;
  private final Supplier<CompletableFuture<Mark>> restorable;

  public PeerService(
      ClusterMap cluster,
      AuthorityNode node,
      Supplier<CompletableFuture<Mark>> archived,
      Supplier<CompletableFuture<Mark>> restorable) {
    this.restorable = restorable;
    this.archived = archived;
    this.node = node;
    this.cluster = cluster;
  }

  @Override
  public void cleared(ClearedRequest request, StreamObserver<ClearedReply> reply) {
    Callers.require(Role.NODE);
    reply.onNext(node.witnesses().clearance());
    reply.onCompleted();
  }

  @Override
  public void archived(ArchivedRequest request, StreamObserver<Mark> reply) {
    Callers.require(Role.NODE);
    Replies.send(archived.get(), reply);
  }

  @Override
  public void restorable(ArchivedRequest request, StreamObserver<Mark> reply) {
    Callers.require(Role.NODE);
    Replies.send(restorable.get(), reply);
  }

  @Override
  public void time(TimeRequest request, StreamObserver<TimeReply> reply) {
    Callers.require(Role.NODE);
    reply.onNext(TimeReply.newBuilder().setEpochMs(System.currentTimeMillis()).build());
    reply.onCompleted();
  }

  @Override
  public void shareCommits(CommitRecords others, StreamObserver<CommitRecords> reply) {
    Callers.requireAuthority(cluster);
    Replies.send(node.shareCommits(others), reply);
  }

  @Override
  public void sighted(SightingsRequest request, StreamObserver<Sightings> reply) {
    Callers.require(Role.NODE);
    reply.onNext(node.sightings());
    reply.onCompleted();
  }

  @Override
  public void awaitApplied(Revision wanted, StreamObserver<Revision> reply) {
    Callers.require(Role.NODE);
    Replies.send(
        node.awaitApplied(wanted.getNumber())
            .thenApply(applied -> Revision.newBuilder().setNumber(applied).build()),
        reply);
  }

  @Override
  public void awaitVouched(Vouched wanted, StreamObserver<Vouched> reply) {
    Callers.require(Role.NODE);
    Replies.send(
        node.awaitVouched(wanted.getPosition())
            .thenApply(position -> Vouched.newBuilder().setPosition(position).build()),
        reply);
  }
}
