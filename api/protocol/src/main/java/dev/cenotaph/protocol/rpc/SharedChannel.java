package dev.cenotaph.protocol.rpc;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * One user's share of a channel. All that the users send in one turn of its thread leaves in one
 * system call. Shutting a share down cancels its own calls, and the last one closes the channel.
 */
final class SharedChannel extends ManagedChannel {
  private static final class Pooled {
    final ManagedChannel channel;
    int shares;

    Pooled(ManagedChannel channel) {
      this.channel = channel;
    }
  }

  /** Its lock also guards each number of shares. */
  private static final Map<Object, Pooled> POOL = new HashMap<>();

  private final Object key;
  private final Pooled pooled;
  private final Set<ClientCall<?, ?>> calls = ConcurrentHashMap.newKeySet();
  private volatile boolean shutDown;

  /**
   * @param key is equal for all who may share a channel
   * @param dial makes a channel whose calls any thread may cancel
   */
  SharedChannel(Object key, Supplier<ManagedChannel> dial) {
    this.key = key;
    synchronized (POOL) {
      pooled = POOL.computeIfAbsent(key, first -> new Pooled(dial.get()));
      pooled.shares++;
    }
  }

  @Override
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    ClientCall<Q, R> call = pooled.channel.newCall(method, options);
    return new SimpleForwardingClientCall<>(call) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        synchronized (SharedChannel.this) {
          calls.add(call);
          call.start(forgettingAtClose(call, listener), headers);
        }
        if (shutDown) {
          SharedChannel.cancel(call);
        }
      }

      @Override
      public void sendMessage(Q message) {
        unlessShutDown(() -> call.sendMessage(message));
      }

      @Override
      public void halfClose() {
        unlessShutDown(call::halfClose);
      }
    };
  }

  /**
   * A cancelled call refuses these, since gRPC takes it that its caller cancelled it. Here another
   * thread may do so at any moment, and the caller learns of it only from its listener.
   */
  private void unlessShutDown(Runnable sending) {
    try {
      sending.run();
    } catch (IllegalStateException cancelled) {
      if (!shutDown) {
        throw cancelled;
      }
    }
  }

  private <R> ClientCall.Listener<R> forgettingAtClose(
      ClientCall<?, R> call, ClientCall.Listener<R> listener) {
    return new SimpleForwardingClientCallListener<>(listener) {
      @Override
      public void onClose(Status status, Metadata trailers) {
        calls.remove(call);
        super.onClose(status, trailers);
      }
    };
  }

  @Override
  public ManagedChannel shutdown() {
    return shutdownNow();
  }

  @Override
  public ManagedChannel shutdownNow() {
    boolean last;
    synchronized (POOL) {
      last = !shutDown && --pooled.shares == 0;
      shutDown = true;
      if (last) {
        POOL.remove(key);
      }
    }
    if (last) {
      pooled.channel.shutdownNow();
    } else {
      // The lock keeps a call from being cancelled before it has started.
      synchronized (this) {
        calls.forEach(SharedChannel::cancel);
      }
    }
    return this;
  }

  private static void cancel(ClientCall<?, ?> call) {
    call.cancel("the channel was shut down", null);
  }

  @Override
  public boolean isShutdown() {
    return shutDown;
  }

  @Override
  public boolean isTerminated() {
    return pooled.channel.isShutdown() ? pooled.channel.isTerminated() : shutDown;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return pooled.channel.isShutdown() ? pooled.channel.awaitTermination(timeout, unit) : shutDown;
  }

  @Override
  public ConnectivityState getState(boolean connect) {
    return pooled.channel.getState(connect);
  }

  @Override
  public void resetConnectBackoff() {
    pooled.channel.resetConnectBackoff();
  }

  @Override
  public String authority() {
    return pooled.channel.authority();
  }
}
