package dev.cenotaph.store.writable;

import static dev.cenotaph.store.data.ReplicationWire.marker;

import com.google.common.base.Stopwatch;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.data.ReplicationWire;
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
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves each shard's log and backups from the copy that leads it, on a thread for each call. They
 * hold rows that no gate has filtered, so only the shard's replicas and copies may have them.
 */
final class ReplicationService extends ReplicationGrpc.ReplicationImplBase {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicationService.class);

  /** Of each kind, for each shard. */
  private static final int MAX_CALLS = 64;

  /** A replica follows for good, so it must take no room from a seed or from another shard. */
  private record Lane(int shard, boolean follows) {}

  private final Map<Lane, Semaphore> lanes = new ConcurrentHashMap<>();
  private final WritableCopies primaries;

  ReplicationService(WritableCopies primaries) {
    this.primaries = primaries;
  }

  @Override
  public void follow(Position from, StreamObserver<LogPiece> stream) {
    CopyIncarnation primary = admit(forReplica(from.getShard()), false);
    Semaphore calls = enter(new Lane(from.getShard(), true));
    GrpcFeed.start(
        primary.log(), marker(from), (ServerCallStreamObserver<LogPiece>) stream, calls::release);
  }

  @Override
  public void seed(Position from, StreamObserver<BackupPiece> stream) {
    WritableCopy copy = primaries.of(from.getShard());
    CopyContext context = copy.context();
    boolean toCopy = isCopyElseReplica(context, from.getShard());
    String caller = Callers.require(Role.NODE).name();
    CopyIncarnation primary = admit(copy, toCopy);
    Semaphore calls = enter(new Lane(from.getShard(), false));
    var out = new Outbound<>((ServerCallStreamObserver<BackupPiece>) stream);
    out.start(
        () -> {
          try {
            // A node that could not send the backup takes none.
            primary.store().fencing().heldPosition();
            Stopwatch spent = Stopwatch.createStarted();
            if (toCopy) {
              primary.seedCheck().giveWayIfDamaged(caller, from.getDamagedList());
            }
            if (!toCopy && from.getDamagedCount() > 0 && context.damage().isFresh()) {
              throw new IOException("Its primary's rows are damaged too");
            }
            long checkedMs = spent.elapsed().toMillis();
            // A copy gets a new one, which leaves it the least log to catch up on.
            // So does a replica that has met damage, since taking one reads all the rows.
            if (toCopy || from.getDamagedCount() > 0 || !canSeed(context, primary, marker(from))) {
              backUp(context, primary, toCopy);
            }
            long backedUpMs = spent.elapsed().toMillis();
            sendBackup(copy, toCopy, out);
            LOG.info(
                "Seeded shard {}: checked by {} ms, backed up by {} ms, sent by {} ms",
                from.getShard(),
                checkedMs,
                backedUpMs,
                spent.elapsed().toMillis());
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

  /** Throws PERMISSION_DENIED if the caller is neither. */
  private static boolean isCopyElseReplica(CopyContext context, int shard) {
    boolean copy = context.peers().isOtherCopy(Callers.require(Role.NODE).name(), shard);
    if (!copy) {
      context.peers().requireReplica(shard);
    }
    return copy;
  }

  /** A copy can do with an older backup, if the log continues that. */
  private static void backUp(CopyContext context, CopyIncarnation primary, boolean toCopy) {
    try {
      CompletableFuture.runAsync(() -> Io.call(primary.store()::backupAsItIs), context.upkeep())
          .join();
    } catch (CompletionException e) {
      WriteLog log = primary.log().log();
      LogMarker older = context.backups().newest().map(Backup::marker).orElse(null);
      if (!toCopy
          || log == null
          || older == null
          || log.fit(older) != WriteLog.Fit.FOLLOWS
          || older.offset() < log.soundStartOffset()) {
        throw e;
      }
      LOG.warn("Cannot take a backup, so the copy is sent an older one: {}", e.toString());
    }
  }

  private static boolean canSeed(CopyContext context, CopyIncarnation primary, LogMarker from)
      throws ReplicationException {
    WriteLog log = primary.log().forReplicas();
    return LogFeed.canSeed(log, from, context.backups().newest().map(Backup::snapshot));
  }

  private static void sendBackup(WritableCopy from, boolean paced, Outbound<BackupPiece> out)
      throws IOException {
    CopyContext context = from.context();
    Backup backup = context.backups().pinNewest().orElseThrow();
    if (paced) {
      from.rebuilds().add(backup.folder());
    }
    try {
      var pace = new SeedPace(from, backup);
      long fences = from.incarnation().fencing().heldPosition();
      FolderTransfer.send(
          backup.data(),
          piece -> {
            boolean mayWait = paced ? pace.isGentle() : !pace.logOutrunsIt();
            out.send(piece.toBuilder().setFencePosition(fences).setMayWait(mayWait).build());
            if (paced) {
              pace.sent(piece.getBytes().size());
            }
          });
    } finally {
      if (paced) {
        from.rebuilds().remove(backup.folder());
      }
      context.backups().unpin(backup);
    }
  }

  @Override
  public void offer(OfferRequest offer, StreamObserver<OfferReply> reply) {
    boolean wanted =
        forReplica(offer.getReaches().getShard())
            .survivors()
            .offered(Holding.from(Callers.require(Role.NODE).name(), offer));
    reply.onNext(OfferReply.newBuilder().setWanted(wanted).build());
    reply.onCompleted();
  }

  @Override
  public void inquire(Position shard, StreamObserver<OfferRequest> reply) {
    WritableCopy copy = primaries.of(shard.getShard());
    boolean ownStore =
        StoreSpec.storeOfNode(Callers.require(Role.NODE).name())
            .equals(copy.context().identity().store().name());
    if (!ownStore) {
      isCopyElseReplica(copy.context(), shard.getShard());
    }
    if (ownStore && shard.getNeedsRecord()) {
      copy.logBlank();
    }
    if (ownStore && shard.hasLost()) {
      copy.current().learn(shard.getLost(), Callers.require(Role.NODE).name());
    }
    boolean proves = ownStore && shard.getBackedUp();
    (proves ? copy.current().prove(shard.getOffset()) : furthest(copy, shard))
        .whenComplete(
            (best, failure) -> {
              if (failure == null) {
                OfferRequest.Builder offer = best.toOffer(shard.getShard()).toBuilder();
                offer.getReachesBuilder().setHeir(shard.getHeir()).setBackedUp(proves);
                reply.onNext(offer.build());
                reply.onCompleted();
              } else {
                reply.onError(
                    failure.getCause() instanceof StatusRuntimeException refusal
                        ? refusal
                        : Status.UNAVAILABLE
                            .withDescription(failure.toString())
                            .asRuntimeException());
              }
            });
  }

  /** It reads a file, and the upkeep thread may be busy for longer than the caller waits. */
  private static CompletableFuture<Holding> furthest(WritableCopy copy, Position question) {
    return (question.getOfPrimary()
            ? copy.confirmPrimary()
            : CompletableFuture.completedFuture(null))
        .thenApplyAsync(
            leads ->
                question.getOfLog()
                    ? Io.call(() -> LogRemains.reach(copy.context()))
                    : Holding.bestOf(copy, question));
  }

  /** It holds the upkeep thread, so that no backup or part of the log goes meanwhile. */
  @Override
  public void salvage(Position shard, StreamObserver<BackupPiece> stream) {
    WritableCopy copy = primaries.of(shard.getShard());
    // An heir may be on this very node.
    if (!Callers.require(Role.NODE).name().equals(copy.context().identity().node())) {
      copy.context().peers().requireCopy(shard.getHeir() == 0 ? shard.getShard() : shard.getHeir());
    }
    Semaphore calls = enter(new Lane(shard.getShard(), false));
    var out = new Outbound<>((ServerCallStreamObserver<BackupPiece>) stream);
    out.start(
        () -> {
          var held = new CompletableFuture<Void>();
          var sent = new CompletableFuture<Void>();
          try {
            copy.context()
                .upkeep()
                .execute(
                    () -> {
                      held.complete(null);
                      sent.join();
                    });
            held.join();
            // Only the call's own thread is woken when the stream has room again.
            Salvage.send(copy, shard, out::send);
            stream.onCompleted();
          } catch (IOException | RuntimeException e) {
            stream.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException());
          } finally {
            sent.complete(null);
            calls.release();
          }
        });
  }

  @Override
  public StreamObserver<BackupPiece> donate(StreamObserver<DonateReply> reply) {
    String caller = Callers.require(Role.NODE).name();
    primaries.requireReplicaOfAny();
    // A repair waits only for a node that was let make an offer for its shard.
    return new Donation(
        (ServerCallStreamObserver<DonateReply>) reply,
        (shard, donation) -> primaries.of(shard).survivors().donating(caller, donation));
  }

  /**
   * A call that would fail at once gets no thread.
   *
   * @param toCopy whether a copy calls, which the primary may need before it can serve
   */
  private CopyIncarnation admit(WritableCopy copy, boolean toCopy) {
    if (toCopy && !copy.context().identity().node().equals(copy.primary())) {
      throw ReplicationWire.status(
          new ReplicationException(ReplicationException.Kind.AWAY, "It does not lead the shard"));
    }
    CopyIncarnation primary = copy.current();
    try {
      if (!toCopy) {
        primary.log().forReplicas();
      }
    } catch (ReplicationException e) {
      throw ReplicationWire.status(e);
    }
    return primary;
  }

  /** Takes a permit for a call that streams. */
  private Semaphore enter(Lane lane) {
    Semaphore calls = lanes.computeIfAbsent(lane, first -> new Semaphore(MAX_CALLS));
    if (!calls.tryAcquire()) {
      throw Status.RESOURCE_EXHAUSTED.withDescription("Too many replicas").asRuntimeException();
    }
    return calls;
  }

  private WritableCopy forReplica(int shard) {
    WritableCopy copy = primaries.of(shard);
    copy.context().peers().requireReplica(shard);
    return copy;
  }
}
