package dev.cenotaph.client;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.NetworkThread;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The channel to one node, and the bounded calls with one request that are made on it. */
final class Connection implements AutoCloseable {
  /** The pause between attempts to reach a node that is down. */
  static final Duration RECONNECT_GAP = Duration.ofMillis(40);

  static final int MAX_CALLS = 16_384;

  private final NodeSpec node;
  private final ManagedChannel channel;
  private final Supplier<ScheduledExecutorService> thread;
  private final Semaphore calls = new Semaphore(MAX_CALLS);

  Connection(NodeSpec node, ManagedChannel channel) {
    this.node = node;
    this.channel = channel;
    thread = Suppliers.memoize(() -> NetworkThread.of(channel));
  }

  String node() {
    return node.name();
  }

  /** The node's gRPC address, by which other nodes name it in their hints. */
  String address() {
    return node.rpc();
  }

  ManagedChannel channel() {
    return channel;
  }

  /**
   * Runs the step on the network thread that carries the connection, so it must not block. It runs
   * even if the connection has closed, so that it can tell its caller.
   */
  Future<?> after(Duration delay, Runnable step) {
    return thread.get().schedule(step, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  ScheduledExecutorService thread() {
    return thread.get();
  }

  boolean closed() {
    return channel.isShutdown();
  }

  /** If the last attempt to connect failed, starts another now and returns true. */
  boolean redial() {
    boolean down = channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE;
    if (down) {
      channel.resetConnectBackoff();
    }
    return down;
  }

  /** The channel for a blocking call, after a fresh attempt to connect if the node was down. */
  ManagedChannel redialed() throws InterruptedException {
    if (redial()) {
      Thread.sleep(RECONNECT_GAP.toMillis());
    }
    return channel;
  }

  <Q, R> CompletableFuture<R> unary(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return collect(method, request, timeout).thenApply(Iterables::getOnlyElement);
  }

  /**
   * All the replies to one request. Fails with a {@link StatusRuntimeException}. Cancelling the
   * result cancels the call.
   */
  <Q, R> CompletableFuture<List<R>> collect(
      MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    if (!calls.tryAcquire()) {
      return CompletableFuture.failedFuture(tooManyCalls());
    }
    Replies<R> replies = new Replies<>();
    Runnable start =
        () -> {
          ClientCall<Q, R> call =
              channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(timeout));
          call.start(replies, new Metadata());
          call.request(Integer.MAX_VALUE);
          call.sendMessage(request);
          call.halfClose();
          replies.all.whenComplete(
              (all, failure) -> {
                if (replies.all.isCancelled()) {
                  call.cancel("The answer is no longer wanted", null);
                }
              });
        };
    if (redial()) {
      after(RECONNECT_GAP, start);
    } else {
      start.run();
    }
    return replies.all;
  }

  /**
   * Passes on the replies to one request as the caller's thread takes them.
   *
   * @param timeout for each reply, so that a long stream can take as long as it needs
   */
  <Q, R> void stream(MethodDescriptor<Q, R> method, Q request, Duration timeout, Sink<R> sink)
      throws IOException, InterruptedException {
    BlockingClientCall<?, R> call =
        ClientCalls.blockingV2ServerStreamingCall(redialed(), method, CallOptions.DEFAULT, request);
    try {
      R reply;
      while ((reply = call.read(timeout.toNanos(), TimeUnit.NANOSECONDS)) != null) {
        sink.accept(reply);
      }
    } catch (StatusException e) {
      throw failure(e.getStatus());
    } catch (TimeoutException e) {
      throw failure(Status.DEADLINE_EXCEEDED.withDescription("no answer in time"));
    } finally {
      call.cancel("The caller has finished", null);
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  StatusRuntimeException tooManyCalls() {
    return failure(Status.RESOURCE_EXHAUSTED.withDescription(MAX_CALLS + " calls are in flight"));
  }

  /** The status with this node's name before its description. */
  StatusRuntimeException failure(Status status) {
    String cause = Objects.toString(status.getDescription(), "no cause given");
    return status.withDescription(node() + ": " + cause).asRuntimeException();
  }

  interface Sink<R> {
    void accept(R reply) throws IOException;
  }

  private final class Replies<R> extends ClientCall.Listener<R> {
    private final CompletableFuture<List<R>> all = new CompletableFuture<>();
    private final List<R> received = new ArrayList<>(1);

    @Override
    public void onMessage(R reply) {
      received.add(reply);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      calls.release();
      if (status.isOk()) {
        all.complete(received);
      } else {
        all.completeExceptionally(failure(status));
      }
    }
  }
}
