package dev.cenotaph.store.primary;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.data.Parts;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.WriteLog;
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
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Serves a primary's log and backups to its replicas, on a thread for each call. */
final class ReplicationService extends ReplicationGrpc.ReplicationImplBase {
  private static final int MAX_CALLS = 64;

  private final Parts parts;
  private final Supplier<PrimaryIncarnation> terms;
  private final Survivors survivors;
  private final Semaphore calls = new Semaphore(MAX_CALLS);

  private interface Sender<T> {
    void send(PrimaryIncarnation term, WriteLog log, Outbound<T> out) throws IOException;
  }

  ReplicationService(Parts parts, Supplier<PrimaryIncarnation> terms, Survivors survivors) {
    this.survivors = survivors;
    this.parts = parts;
    this.terms = terms;
  }

  @Override
  public void follow(Position from, StreamObserver<LogPiece> stream) {
    serve(stream, (term, log, out) -> new LogFeed(term, log, out).run(marker(from)));
  }

  @Override
  public void seed(Position from, StreamObserver<BackupPiece> stream) {
    serve(
        stream,
        (term, log, out) -> {
          if (log.fit(marker(from)) == WriteLog.Fit.DIVERGED) {
            throw LogFeed.diverged();
          }
          boolean usable =
              parts
                  .backups()
                  .newest()
                  .map(Backup::marker)
                  .filter(at -> at.offset() > from.getOffset())
                  .filter(at -> log.fit(at) == WriteLog.Fit.FOLLOWS)
                  .isPresent();
          if (!usable) {
            CompletableFuture.supplyAsync(() -> Io.call(term.session()::backup), parts.upkeep())
                .join();
          }
          Backup backup = parts.backups().pinNewest().orElseThrow();
          try {
            FolderTransfer.send(backup.data(), out::send);
          } finally {
            parts.backups().unpin(backup);
          }
        });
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

  private static LogMarker marker(Position position) {
    return new LogMarker(position.getEpochId(), position.getOffset());
  }

  private <T> void serve(StreamObserver<T> stream, Sender<T> sender) {
    requireOwnReplica();
    PrimaryIncarnation term = terms.get();
    WriteLog log = term.soundLog();
    if (term.loss() != null) {
      throw Status.DATA_LOSS.withDescription("The primary has lost its log").asRuntimeException();
    }
    // Until it has opened, a primary may yet find that its log is not to be trusted.
    if (log == null || !term.session().opened()) {
      throw Status.UNAVAILABLE.withDescription("The primary does not serve").asRuntimeException();
    }
    if (!calls.tryAcquire()) {
      throw Status.RESOURCE_EXHAUSTED.withDescription("Too many replicas").asRuntimeException();
    }
    var out = new Outbound<>((ServerCallStreamObserver<T>) stream);
    out.start(
        () -> {
          try {
            sender.send(term, log, out);
            stream.onCompleted();
          } catch (StatusRuntimeException e) {
            stream.onError(e);
          } catch (IOException | UncheckedIOException | CompletionException e) {
            stream.onError(Status.UNAVAILABLE.withDescription(e.toString()).asRuntimeException());
          } finally {
            calls.release();
          }
        });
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
