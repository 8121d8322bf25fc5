package dev.cenotaph.protocol.rpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Suppliers;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A channel to a node's frames port. A call that finds no connection makes one, with no backoff.
 *
 * <p>A blocking call takes its replies at its caller's pace, which would hold up every other call
 * on the connection. So those go to the node's gRPC port, and the channel's state is that port's.
 */
final class FrameChannel extends ManagedChannel {
  private final ManagedChannel grpc;
  private final Supplier<EventLoop> loop;
  private final CallerLink.Target target;
  private @Nullable CallerLink link;

  FrameChannel(ManagedChannel grpc, Supplier<EventLoop> loop, CallerLink.Target target) {
    this.grpc = grpc;
    this.loop = Suppliers.memoize(loop::get);
    this.target = target;
  }

  /**
   * The network thread, which is chosen at first use. Threads are assigned round-robin, so if idle
   * channels took one too, an app that calls every Nth shard could have all its traffic on one
   * thread.
   */
  EventLoop loop() {
    return loop.get();
  }

  @Override
  public synchronized <Q, R> ClientCall<Q, R> newCall(
      MethodDescriptor<Q, R> method, CallOptions options) {
    if (options.getExecutor() != null || grpc.isShutdown()) {
      return grpc.newCall(method, options);
    }
    return new CallerCall<>(link(), method, options.getDeadline());
  }

  /** Starts to connect to the frames port, unless there is a connection. */
  synchronized void connect() {
    if (!grpc.isShutdown()) {
      link();
    }
  }

  private CallerLink link() {
    if (link == null || link.isClosed()) {
      link = new CallerLink(loop(), target);
      link.connect();
    }
    return link;
  }

  @Override
  public ManagedChannel shutdown() {
    return shutdownNow();
  }

  @Override
  public ManagedChannel shutdownNow() {
    grpc.shutdownNow();
    synchronized (this) {
      if (link != null) {
        link.shutDown();
      }
    }
    return this;
  }

  @Override
  public boolean isShutdown() {
    return grpc.isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return grpc.isTerminated();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    CallerLink last;
    synchronized (this) {
      last = link;
    }
    Deadline deadline = Deadline.after(timeout, unit);
    return grpc.awaitTermination(timeout, unit)
        && (last == null || last.awaitGone(deadline.timeRemaining(NANOSECONDS), NANOSECONDS));
  }

  @Override
  public ConnectivityState getState(boolean connect) {
    return grpc.getState(connect);
  }

  @Override
  public void resetConnectBackoff() {
    grpc.resetConnectBackoff();
  }

  @Override
  public String authority() {
    return grpc.authority();
  }
}
