package dev.cenotaph.authority.recovery;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.recovery.wire.AdmitReply;
import dev.cenotaph.authority.recovery.wire.AdmitRequest;
import dev.cenotaph.authority.recovery.wire.Chunk;
import dev.cenotaph.authority.recovery.wire.FetchRequest;
import dev.cenotaph.authority.recovery.wire.SurveyReply;
import dev.cenotaph.authority.recovery.wire.SurveyRequest;
import dev.cenotaph.authority.recovery.wire.SurvivorGrpc;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.replication.Replication;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.rpc.Callers;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running authority node's part in a recovery that is run on another. */
public final class SurvivorService extends SurvivorGrpc.SurvivorImplBase {
  private static final Logger LOG = LoggerFactory.getLogger(SurvivorService.class);
  private static final int CHUNK_BYTES = 1 << 20;
  private static final Duration WHILE_BUSY = Duration.ofMillis(2);

  private final NodeConfig config;
  private final Replication replication;
  private final Runnable admitted;
  private final long bootId = new SecureRandom().nextLong();
  private final Semaphore fetches = new Semaphore(2);

  /** {@code admitted} is run when a recovery has made this process part of the new authority. */
  public SurvivorService(NodeConfig config, Replication replication, Runnable admitted) {
    this.admitted = admitted;
    this.config = config;
    this.replication = replication;
  }

  @Override
  public void survey(SurveyRequest request, StreamObserver<SurveyReply> reply) {
    String caller = Callers.requireAuthority(config.cluster());
    require(replication.started(), Status.ABORTED, "It is loading its state");
    if (!replication.waiting()) {
      replication.awaitRecovery(caller);
    }
    reply.onNext(
        SurveyReply.newBuilder()
            .setBootId(bootId)
            .setWaiting(replication.waiting())
            .setMembers(replication.members().list())
            .build());
    reply.onCompleted();
  }

  @Override
  public void fetch(FetchRequest request, StreamObserver<Chunk> reply) {
    Callers.requireAuthority(config.cluster());
    require(
        replication.started() && replication.waiting(),
        Status.FAILED_PRECONDITION,
        "It is not waiting at its start-up gate");
    require(fetches.tryAcquire(), Status.RESOURCE_EXHAUSTED, "It is sending its state already");
    ServerCallStreamObserver<Chunk> call = (ServerCallStreamObserver<Chunk>) reply;
    call.setOnCancelHandler(() -> {});
    Thread sender = new Thread(() -> send(call), "send-state");
    sender.setDaemon(true);
    sender.start();
  }

  @Override
  public void admit(AdmitRequest request, StreamObserver<AdmitReply> reply) {
    String caller = Callers.requireAuthority(config.cluster());
    require(request.getBootId() == bootId, Status.FAILED_PRECONDITION, "It has restarted");
    LOG.warn("A recovery on {} has replaced the authority's state", caller);
    replication.admit(new LogPosition(request.getTerm(), request.getIndex()));
    admitted.run();
    reply.onNext(AdmitReply.getDefaultInstance());
    reply.onCompleted();
  }

  private void send(ServerCallStreamObserver<Chunk> call) {
    try {
      BackupZip.pack(
          Replication.folder(config),
          BackupZip.Manifest.now(config),
          new BufferedOutputStream(new Chunks(call), CHUNK_BYTES));
      call.onCompleted();
    } catch (IOException | RuntimeException e) {
      call.onError(Status.UNAVAILABLE.withDescription(e.toString()).asRuntimeException());
    } finally {
      fetches.release();
    }
  }

  private static void require(boolean holds, Status otherwise, String why) {
    if (!holds) {
      throw otherwise.withDescription(why).asRuntimeException();
    }
  }

  /** Sends no faster than the caller reads. */
  private static final class Chunks extends OutputStream {
    private final ServerCallStreamObserver<Chunk> call;

    Chunks(ServerCallStreamObserver<Chunk> call) {
      this.call = call;
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      while (!call.isReady()) {
        if (call.isCancelled()) {
          throw new IOException("The caller has gone");
        }
        Uninterruptibles.sleepUninterruptibly(WHILE_BUSY);
      }
      call.onNext(Chunk.newBuilder().setData(ByteString.copyFrom(bytes, offset, length)).build());
    }
  }
}
