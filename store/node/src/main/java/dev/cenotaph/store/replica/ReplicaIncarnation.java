package dev.cenotaph.store.replica;

import com.google.common.base.Suppliers;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.ReceivedLog;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.replication.Follower;
import dev.cenotaph.store.replication.ReplicationException;
import dev.cenotaph.store.replication.ServedMark;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** A replica's open data together with its follower, on a real thread, files and connection. */
final class ReplicaIncarnation implements Closeable {
  private static final Duration AUTHORITY_IS_LATE = Duration.ofSeconds(2);
  private static final Duration BETWEEN_OFFERS = Duration.ofMillis(200);

  private final ThreadLoop loop = new ThreadLoop("follower");
  private final ReceivedLog received;
  private final Redo redo;
  private final ServedMark served;
  private final StoreIncarnation store;
  private final GrpcPrimaryLink link;
  private final Follower follower;

  ReplicaIncarnation(CopyContext context, ServedMark served) throws IOException {
    this.served = served;
    ValueFiles files = context.layout().receivedValues();
    received = new ReceivedLog(context.data(), files, context::mayBorrow);
    store =
        new StoreIncarnation(
            context, new ReceivedFiles(received, files, context.data(), this::store));
    store.fencing().shard().listen(context.peers()::learnOwn);
    link = new GrpcPrimaryLink(context, store, loop);
    follower =
        new Follower(
            loop,
            new RestoredLink(context, link),
            store,
            files,
            served,
            frames -> received.append(frames, store.fencing()::heldTombstones),
            context.data()::keep);
    link.onTurn(follower::primaryChanged);
    redo = new Redo(loop, store, received, files, this::follow);
    redo.start();
    var end = Suppliers.memoize(() -> Io.call(() -> ReceivedLog.endOf(context.data())));
    loop.schedule(AUTHORITY_IS_LATE, () -> offerWhileRedoWaits(end));
  }

  /** The follower has not begun, and a repair of the primary would take this replica for silent. */
  private void offerWhileRedoWaits(Supplier<LogMarker> end) {
    if (received.isRedone() || store.fencing().incarnation() > 0) {
      return;
    }
    try {
      Io.checked(() -> link.offerUnapplied(received, end.get()));
    } catch (ReplicationException away) {
      // The primary is down too.
    } catch (IOException e) {
      LoggerFactory.getLogger(ReplicaIncarnation.class)
          .warn("Cannot help a repair: {}", e.toString());
    }
    loop.schedule(BETWEEN_OFFERS, () -> offerWhileRedoWaits(end));
  }

  /** The authority takes a copy that has never started for empty, so it must stay so until then. */
  private void follow() {
    if (store.applier().offset() > 0) {
      follower.start();
    } else {
      var unused = store.fencing().authorityTime().thenRunAsync(follower::start, loop);
    }
  }

  StoreIncarnation store() {
    return store;
  }

  GrpcPrimaryLink link() {
    return link;
  }

  Follower follower() {
    return follower;
  }

  /** Removes the received files that are no longer needed. */
  void tidy() {
    received.trim(store.checkpointOffset(), store.applier().offset());
  }

  @Override
  public void close() throws IOException {
    follower.stop();
    link.close();
    loop.close();
    redo.close();
    received.close();
    store.close();
    Io.checked(this::tidy);
    Io.checked(() -> served.closed(store));
  }
}
