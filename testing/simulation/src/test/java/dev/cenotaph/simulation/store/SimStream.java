package dev.cenotaph.simulation.store;

import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.simulation.world.Address;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.replication.FeedStream;
import dev.cenotaph.store.replication.LogFeed;
import dev.cenotaph.store.replication.PrimaryLink;
import dev.cenotaph.store.replication.ReplicationException;
import dev.cenotaph.store.replication.ReplicationException.Kind;
import dev.cenotaph.store.v1.LogPiece;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Both ends of a call for the log. As on a connection, messages come once and in order, and one
 * that the network loses breaks the stream. The replica's demand reaches the primary at once.
 */
final class SimStream implements FeedStream, PrimaryLink.Subscription {
  /** Three of the feed's heartbeats. */
  private static final Duration KEEP_ALIVE = Duration.ofMillis(1500);

  private final World world;
  private final SimLoop replica;
  private final PrimaryLink.Receiver receiver;
  private final int window;
  private final Map<Long, Runnable> arrived = new HashMap<>();
  private SimLoop primary;
  private LogFeed feed;
  private long sent;
  private long requested;
  private long delivered;
  private boolean over;

  private SimStream(World world, SimLoop replica, PrimaryLink.Receiver receiver) {
    this.world = world;
    this.replica = replica;
    this.receiver = receiver;
    window = world.pick(List.of(1, 4, 100));
  }

  static SimStream open(
      World world,
      SimLoop replica,
      Address<StoreProcess> to,
      LogMarker from,
      PrimaryLink.Receiver receiver) {
    var stream = new SimStream(world, replica, receiver);
    world.network().send(replica, to, process -> stream.accept(process, from));
    stream.watch();
    return stream;
  }

  @Override
  public boolean isReady() {
    return sent - delivered < window;
  }

  @Override
  public boolean isCancelled() {
    return over || !replica.process().alive();
  }

  @Override
  public void send(LogPiece piece) {
    carry(() -> receiver.onPiece(piece));
  }

  @Override
  public void end(ReplicationException why) {
    carry(() -> finish(why));
  }

  @Override
  public void request() {
    requested++;
    deliver();
  }

  @Override
  public void cancel() {
    over = true;
    if (feed != null) {
      feed.wake();
    }
  }

  private void accept(StoreProcess process, LogMarker from) {
    if (feed == null) {
      primary = process.inbox();
      feed = process.asPrimary().feed(from, this);
      feed.start();
    }
  }

  private void carry(Runnable message) {
    long number = sent++;
    world
        .network()
        .reply(
            primary,
            replica,
            () -> {
              arrived.put(number, message);
              deliver();
            });
  }

  private void deliver() {
    while (!over && delivered < requested && arrived.containsKey(delivered)) {
      boolean wasFull = !isReady();
      arrived.remove(delivered++).run();
      if (wasFull) {
        feed.wake();
      }
    }
  }

  private void watch() {
    long before = delivered;
    replica.schedule(
        KEEP_ALIVE,
        () -> {
          if (over) {
            return;
          }
          if (delivered == before && delivered < requested) {
            finish(new ReplicationException(Kind.AWAY, "The connection broke"));
          } else {
            watch();
          }
        });
  }

  private void finish(ReplicationException why) {
    cancel();
    receiver.onEnd(why);
  }
}
