package dev.cenotaph.store.writable;

import dev.cenotaph.store.v1.CopyMessage;
import io.grpc.stub.ServerCallStreamObserver;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/** The primary's end of the call on which a follower takes the log. Thread-safe. */
final class FollowCall {
  /** A little over the time between two heartbeats, each of which is answered. */
  private static final long SILENT_NANOS = Duration.ofMillis(150).toNanos();

  private final ServerCallStreamObserver<CopyMessage> call;
  private volatile boolean open = true;
  private volatile long answeredNanos;

  /** To be made before the call's handler returns. */
  FollowCall(ServerCallStreamObserver<CopyMessage> call) {
    this.call = call;
    call.setOnCancelHandler(() -> open = false);
    call.setOnCloseHandler(() -> open = false);
  }

  void answered() {
    answeredNanos = System.nanoTime();
  }

  /** Whether the follower's log thread may be held by its disk, and so hears no heartbeat. */
  boolean isSilent() {
    return System.nanoTime() - answeredNanos > SILENT_NANOS;
  }

  boolean isOpen() {
    return open;
  }

  /** A task that throws ends the process, and one follower's broken call is no reason for that. */
  synchronized void send(CopyMessage message) {
    try {
      call.onNext(message);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(FollowCall.class).warn("A follower's call broke: {}", e.toString());
      open = false;
    }
  }

  /** For messages that no window bounds, since a follower whose disk hangs reads nothing. */
  void sendIfRoom(CopyMessage message) {
    if (call.isReady()) {
      send(message);
    }
  }

  synchronized void end() {
    open = false;
    call.onCompleted();
  }
}
