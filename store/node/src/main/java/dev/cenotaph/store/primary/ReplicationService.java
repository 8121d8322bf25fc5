package dev.cenotaph.store.primary;

import static dev.cenotaph.store.data.ReplicationWire.marker;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.data.Parts;
import dev.cenotaph.store.data.ReplicationWire;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.LogFeed;
import dev.cenotaph.store.replication.ReplicationException;
import dev.cenotaph.store.v1.BackupPiece;
import dev.cenotaph.store.v1.DonateReply;
import dev.cenotaph.store.v1.LogPiece;
import dev.cenotaph.store.v1.OfferReply;
import dev.cenotaph.store.v1.OfferRequest;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Serves a primary's log and backups to its replicas, on a thread for each call. */
final class ReplicationService extends ReplicationGrpc.ReplicationImplBase {
  private static final int MAX_CALLS = 64;

  private final Parts parts;
  private final Supplier<PrimaryIncarnation> primaries;
  private final Survivors survivors;
  private final Semaphore calls = new Semaphore(MAX_CALLS);

  ReplicationService(Parts parts, Supplier<PrimaryIncarnation> primaries, Survivors survivors) {
    this.survivors = survivors;
    this.parts = parts;
    this.primaries = primaries;
  }

  @Override
  public void follow(Position from, StreamObserver<LogPiece> stream) {
    PrimaryIncarnation primary = admit();
    GrpcFeed.start(
        primary.log(), marker(from), (ServerCallStreamObserver<LogPiece>) stream, calls::release);
  }

  @Override
  public void seed(Position from, StreamObserver<BackupPiece> stream) {
    PrimaryIncarnation primary = admit();
    var out = new Outbound<>((ServerCallStreamObserver<BackupPiece>) stream);
    out.start(
        () -> {
          try {
            sendBackup(primary, marker(from), out);
            stream.onCompleted();
          } catch (StatusRuntimeException e) {
            stream.onError(e);
          } catch (ReplicationException e) {
            stream.onError(ReplicationWire.status(e));
          } catch (IOException | CompletionException e) {
            stream.onError(Status.UNAVAILABLE.withDescription(e.toString()).asRuntimeException());
          } finally {
            calls.release();
          }
        });
  }

  private void sendBackup(PrimaryIncarnation primary, LogMarker from, Outbound<BackupPiece> out)
      throws IOException {
    WriteLog log = primary.log().forReplicas();
    if (!LogFeed.canSeed(log, from, parts.backups().newest().map(Backup::snapshot))) {
      CompletableFuture.supplyAsync(() -> Io.call(primary.store()::backup), parts.upkeep()).join();
    }
    Backup backup = parts.backups().pinNewest().orElseThrow();
    try {
      FolderTransfer.send(backup.data(), out::send);
    } finally {
      parts.backups().unpin(backup);
    }
  }

  @Override
  public void offer(OfferRequest offer, StreamObserver<OfferReply> reply) {
    requireOwnReplica();
    boolean wanted =
        survivors.offered(
            Callers.require(Role.NODE).name(),
            marker(offer.getReaches()),
            Lineage.from(offer.getLineageList()));
    reply.onNext(OfferReply.newBuilder().setWanted(wanted).build());
    reply.onCompleted();
  }

  @Override
  public StreamObserver<BackupPiece> donate(StreamObserver<DonateReply> reply) {
    requireOwnReplica();
    var donation = new Donation((ServerCallStreamObserver<DonateReply>) reply);
    if (!survivors.donating(Callers.require(Role.NODE).name(), donation)) {
      throw Status.ABORTED.withDescription("No repair waits for this copy").asRuntimeException();
    }
    return donation;
  }

  /** Takes a permit for a call that streams. A call that would fail at once gets no thread. */
  private PrimaryIncarnation admit() {
    requireOwnReplica();
    PrimaryIncarnation primary = primaries.get();
    try {
      primary.log().forReplicas();
    } catch (ReplicationException e) {
      throw ReplicationWire.status(e);
    }
    if (!calls.tryAcquire()) {
      throw Status.RESOURCE_EXHAUSTED.withDescription("Too many replicas").asRuntimeException();
    }
    return primary;
  }

  /** The log and backups hold rows that no gate has filtered, so only a replica may have them. */
  private void requireOwnReplica() {
    Grant grant = Callers.require(Role.NODE);
    String caller = grant.name();
    ClusterMap cluster = parts.config().cluster();
    String store = parts.identity().store().name();
    int shard = parts.identity().shard();
    // A replica that joined later is not in this node's configuration; its grant names the store.
    boolean joined = grant.stores().contains(store) && caller.endsWith("-" + shard);
    if (!joined
        && cluster.stores().stream()
            .noneMatch(
                other -> store.equals(other.primary()) && other.nodeName(shard).equals(caller))) {
      throw Status.PERMISSION_DENIED
          .withDescription(caller + " is not a replica of " + parts.config().name())
          .asRuntimeException();
    }
  }
}
