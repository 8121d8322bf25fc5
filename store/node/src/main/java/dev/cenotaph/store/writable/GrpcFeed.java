package dev.cenotaph.store.writable;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.data.ReplicationWire;
import dev.cenotaph.store.replication.FeedSource;
import dev.cenotaph.store.replication.FeedStream;
import dev.cenotaph.store.replication.LogFeed;
import dev.cenotaph.store.replication.ReplicationException;
import dev.cenotaph.store.v1.LogPiece;
import io.grpc.stub.ServerCallStreamObserver;
import org.slf4j.LoggerFactory;

/** One replica's call for the log, fed on a thread that lasts as long as the call. */
final class GrpcFeed implements FeedStream {
  private final ServerCallStreamObserver<LogPiece> call;
  private final ThreadLoop loop = new ThreadLoop("replica-feed");
  private final Runnable ended;
  private boolean broken;

  private GrpcFeed(ServerCallStreamObserver<LogPiece> call, Runnable ended) {
    this.call = call;
    this.ended = ended;
  }

  /** To be called before the call's handler returns. */
  static void start(
      FeedSource log, LogMarker from, ServerCallStreamObserver<LogPiece> call, Runnable ended) {
    var stream = new GrpcFeed(call, ended);
    var feed = new LogFeed(log, from, stream.loop, stream);
    call.setOnReadyHandler(feed::wake);
    call.setOnCancelHandler(feed::wake);
    feed.start();
  }

  @Override
  public boolean isReady() {
    return call.isReady();
  }

  @Override
  public boolean isCancelled() {
    return broken || call.isCancelled();
  }

  @Override
  public void send(LogPiece piece) {
    use(() -> call.onNext(piece));
  }

  @Override
  public void end(ReplicationException why) {
    use(() -> call.onError(ReplicationWire.status(why)));
    loop.shutDown();
    ended.run();
  }

  /** A task that throws ends the process, and one replica's broken call is no reason for that. */
  private void use(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(GrpcFeed.class).warn("A replica's call broke: {}", e.toString());
      broken = true;
    }
  }
}
