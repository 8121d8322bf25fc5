package dev.cenotaph.store.replica;

import static dev.cenotaph.store.data.ReplicationWire.failure;
import static dev.cenotaph.store.data.ReplicationWire.position;

import com.google.common.collect.Maps;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.data.Peers;
import dev.cenotaph.store.data.ReceivedLog;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.replication.PrimaryLink;
import dev.cenotaph.store.replication.ReplicationException;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * A replica's calls to its primary over gRPC. They go to the copy that the shard map names, and
 * break off when it names another. While the shard has stopped, every copy gets the offers. Moving
 * a backup blocks the follower's thread.
 */
final class GrpcPrimaryLink implements PrimaryLink, AutoCloseable {
  private final CopyContext context;
  private final StoreIncarnation store;
  private final Executor followerLoop;
  private final String primaryStore;
  private final Runnable stopListening;
  private volatile ManagedChannel channel;
  private volatile boolean seeding;
  private volatile boolean metDamage;
  private volatile Runnable onTurn = () -> {};

  // Guarded by this.
  private NodeSpec target;
  private Map<NodeSpec, ManagedChannel> stoppedCopies = Map.of();
  private boolean closed;

  GrpcPrimaryLink(CopyContext context, StoreIncarnation store, Executor followerLoop) {
    this.context = context;
    this.store = store;
    this.followerLoop = followerLoop;
    primaryStore = Objects.requireNonNull(context.identity().store().primary());
    target = context.config().cluster().copiesOf(primaryStore, context.identity().shard()).get(0);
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
    List<NodeSpec> stopped = peers.copiesIfStopped(primaryStore, context.identity().shard());
    if (closed || (named.equals(target) && stopped.isEmpty() == stoppedCopies.isEmpty())) {
      return;
    }
    List<ManagedChannel> former = channels();
    target = named;
    channel = Channels.peer(context.config(), named.rpc());
    stoppedCopies = Maps.toMap(stopped, copy -> Channels.peer(context.config(), copy.rpc()));
    onTurn.run();
    former.forEach(ManagedChannel::shutdownNow);
  }

  synchronized NodeSpec target() {
    return target;
  }

  private synchronized List<ManagedChannel> channels() {
    return Stream.concat(Stream.of(channel), stoppedCopies.values().stream()).toList();
  }

  private synchronized List<ManagedChannel> stoppedCopies() {
    return List.copyOf(stoppedCopies.values());
  }

  /** The listener hears that the calls go elsewhere from now on. It must not block. */
  void onTurn(Runnable listener) {
    onTurn = listener;
  }

  boolean primaryIsUp() {
    return context.peers().primaryIsUp(primaryStore, context.identity().shard());
  }

  boolean seeding() {
    return seeding;
  }

  @Override
  public Subscription follow(LogMarker from, Receiver receiver) {
    // A failed fetch may have been unable to remove what it had written.
    Io.run(context.data()::tidy);
    if (!stoppedCopies().isEmpty()) {
      receiver.onEnd(
          new ReplicationException(
              ReplicationException.Kind.LOG_LOST, "The shard that it follows has stopped"));
      return new Subscription() {
        @Override
        public void request() {}

        @Override
        public void cancel() {}
      };
    }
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
    call.sendMessage(positionOf(from));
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
      store.requireRoom();
      Position.Builder asked = positionOf(from).toBuilder();
      if (!listener.takesDamaged() && (metDamage || context.damage().found() != null)) {
        asked.addDamaged(context.identity().node());
      }
      Position position = asked.build();
      blocking(
          () ->
              FolderTransfer.seed(
                  channel, position, context.data(), store.fencing(), listener::onProgress));
      // In a move, these rows take the place of those that the old node has.
      boolean moving = context.peers().copiesOf(context.identity().shard()).size() > 1;
      String damage =
          listener.takesDamaged() || (from.offset() == 0 && !moving && followsOnlyCopy())
              ? null
              : context.data().dropIncomingIfDamaged(context.identity().store().kind());
      metDamage = damage != null;
      if (damage == null) {
        listener.onFetched();
      } else {
        listener.onDamaged(damage);
      }
    } catch (IOException e) {
      listener.onFailure(e);
    } finally {
      seeding = false;
    }
  }

  /** Such a primary's damaged backup may be the best that there is. */
  private boolean followsOnlyCopy() {
    return context.peers().copyCountOf(primaryStore, context.identity().shard()) == 1;
  }

  /**
   * By the epoch that wrote its last record. A repair of the primary forgets any empty one since.
   */
  private Position positionOf(LogMarker from) {
    Lineage lineage = context.data().lineage();
    long epochId =
        from.offset() > 0 && lineage.includes(from)
            ? lineage.markAt(from.offset()).getEpochId()
            : from.logId();
    return position(context.identity().shard(), new LogMarker(epochId, from.offset()));
  }

  @Override
  public void offer() throws IOException {
    List<ManagedChannel> copies = stoppedCopies();
    if (copies.isEmpty()) {
      blocking(new Donor(context, store, channel)::offer);
    }
    for (ManagedChannel copy : copies) {
      copy.resetConnectBackoff();
      try {
        blocking(new Donor(context, store, copy)::offer);
      } catch (ReplicationException silent) {
        // Some copies of a stopped shard are down, and the others must still hear the offer.
      }
    }
  }

  /** See {@link Donor#offerUnapplied}. */
  void offerUnapplied(ReceivedLog received, LogMarker end) throws IOException {
    channel.resetConnectBackoff();
    blocking(() -> new Donor(context, store, channel).offerUnapplied(received, end));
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
    channels().forEach(ManagedChannel::shutdownNow);
  }
}
