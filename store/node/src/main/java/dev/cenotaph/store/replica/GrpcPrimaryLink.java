package dev.cenotaph.store.replica;

import static dev.cenotaph.store.data.ReplicationWire.failure;
import static dev.cenotaph.store.data.ReplicationWire.position;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.data.Peers;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.replication.PrimaryLink;
import dev.cenotaph.store.v1.BackupPiece;
import dev.cenotaph.store.v1.LogPiece;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;

/**
 * A replica's calls to its primary over gRPC. They go to the copy that the shard map names, and
 * break off when it names another. Moving a backup blocks the follower's thread.
 */
final class GrpcPrimaryLink implements PrimaryLink, AutoCloseable {
  private final CopyContext context;
  private final StoreIncarnation store;
  private final Executor followerLoop;
  private final String primaryStore;
  private final Runnable stopListening;
  private volatile ManagedChannel channel;
  private volatile boolean seeding;

  // Guarded by this.
  private NodeSpec target;
  private boolean closed;

  GrpcPrimaryLink(CopyContext context, StoreIncarnation store, Executor followerLoop) {
    this.context = context;
    this.store = store;
    this.followerLoop = followerLoop;
    primaryStore = Objects.requireNonNull(context.identity().store().primary());
    target = context.config().cluster().nodesOf(primaryStore).get(context.identity().shard());
    channel = Channels.peer(context.config(), target.rpc());
    stopListening = context.peers().listen(this::turnToPrimary);
    turnToPrimary();
  }

  /** A frozen primary ends no call, so its calls are ended from here. */
  private synchronized void turnToPrimary() {
    Peers peers = context.peers();
    NodeSpec named =
        Optional.ofNullable(peers.primaryOf(primaryStore, context.identity().shard()))
            .flatMap(peers::node)
            .orElse(target);
    if (!closed && !named.equals(target)) {
      ManagedChannel former = channel;
      target = named;
      channel = Channels.peer(context.config(), named.rpc());
      former.shutdownNow();
    }
  }

  /** Whether the shard has several copies, and one of them leads. */
  boolean primaryIsWatched() {
    return context.peers().hasElectedPrimary(primaryStore, context.identity().shard());
  }

  boolean seeding() {
    return seeding;
  }

  @Override
  public Subscription follow(LogMarker from, Receiver receiver) {
    // A failed fetch may have been unable to remove what it had written.
    Io.run(context.data()::tidy);
    channel.resetConnectBackoff();
    // Pieces are parsed on the thread that uses them, which saves a hand-over.
    ClientCall<Position, LogPiece> call =
        channel.newCall(
            ReplicationGrpc.getFollowMethod(), CallOptions.DEFAULT.withExecutor(followerLoop));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(LogPiece piece) {
            receiver.onPiece(piece);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            receiver.onEnd(failure(status));
          }
        },
        new Metadata());
    call.sendMessage(position(context.identity().shard(), from));
    call.halfClose();
    return new Subscription() {
      @Override
      public void request() {
        call.request(1);
      }

      @Override
      public void cancel() {
        call.cancel("The replica has left the stream", null);
      }
    };
  }

  @Override
  public void seed(LogMarker from, SeedListener listener) {
    channel.resetConnectBackoff();
    seeding = true;
    try {
      blocking(() -> fetch(from, listener));
      listener.onFetched();
    } catch (IOException e) {
      listener.onFailure(e);
    } finally {
      seeding = false;
    }
  }

  private void fetch(LogMarker from, SeedListener listener) throws IOException {
    try {
      Path root = context.data().prepare();
      Iterator<BackupPiece> pieces =
          ReplicationGrpc.newBlockingStub(channel).seed(position(context.identity().shard(), from));
      while (pieces.hasNext()) {
        BackupPiece piece = pieces.next();
        listener.onProgress();
        FolderTransfer.receive(root, piece);
      }
    } catch (IOException | StatusRuntimeException e) {
      // No sweep or purge would reach the rows of half a backup.
      context.data().tidy();
      throw e;
    }
  }

  @Override
  public void offer() throws IOException {
    blocking(new Donor(context, store, channel)::offer);
  }

  /** Leaving the context ends whichever of the work's calls is still open. */
  private static void blocking(Io.Action work) throws IOException {
    try (Context.CancellableContext calls = Context.current().withCancellation()) {
      Context outer = calls.attach();
      try {
        Io.checked(work);
      } finally {
        calls.detach(outer);
      }
    } catch (StatusRuntimeException e) {
      throw failure(e.getStatus());
    } catch (CancellationException e) {
      throw failure(Status.CANCELLED.withDescription("The node is stopping"));
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    stopListening.run();
    channel.shutdownNow();
  }
}
