package dev.cenotaph.store.writable;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.v1.BackupPiece;
import dev.cenotaph.store.v1.DonateReply;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A replica's backup on its way to a repair. It arrives no faster than it is written. */
final class Donation implements StreamObserver<BackupPiece> {
  /** How long a repair waits for the replica to take its backup, and then for each piece. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final int PIECES_AHEAD = 8;

  private final ServerCallStreamObserver<DonateReply> call;
  private final BlockingQueue<BackupPiece> pieces = new ArrayBlockingQueue<>(PIECES_AHEAD);

  /** One permit for each piece, and one for the end. */
  private final Semaphore arrivals = new Semaphore(0);

  private final BiPredicate<Integer, Donation> repair;
  private boolean taken;
  private volatile @Nullable Throwable failure;

  /** {@code repair} says whether a repair of the shard that the first piece names takes it. */
  Donation(ServerCallStreamObserver<DonateReply> call, BiPredicate<Integer, Donation> repair) {
    this.call = call;
    this.repair = repair;
    call.disableAutoRequest();
    call.setOnCancelHandler(() -> {});
    call.request(1);
  }

  /** Blocks until the whole backup is ready to be swapped in. */
  void fetchInto(DataFolder data, Fencing own) throws IOException {
    try {
      call.request(PIECES_AHEAD);
      FolderTransfer.fetch(this::next, data, own, () -> call.request(1));
    } catch (IOException e) {
      call.onError(Status.ABORTED.withDescription(e.toString()).asRuntimeException());
      throw e;
    }
    call.onNext(DonateReply.getDefaultInstance());
    call.onCompleted();
  }

  private @Nullable BackupPiece next() throws IOException {
    if (!Uninterruptibles.tryAcquireUninterruptibly(arrivals, PATIENCE)) {
      throw new IOException("The replica has stopped sending");
    }
    if (failure != null) {
      throw new IOException("The replica broke off", failure);
    }
    return pieces.poll();
  }

  @Override
  public void onNext(BackupPiece piece) {
    if (!taken) {
      taken = repair.test(piece.getShard(), this);
      if (!taken) {
        call.onError(
            Status.ABORTED.withDescription("No repair waits for this copy").asRuntimeException());
      }
      return;
    }
    pieces.add(piece);
    arrivals.release();
  }

  @Override
  public void onError(Throwable cause) {
    failure = cause;
    arrivals.release();
  }

  @Override
  public void onCompleted() {
    arrivals.release();
  }
}
