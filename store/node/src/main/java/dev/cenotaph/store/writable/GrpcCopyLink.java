package dev.cenotaph.store.writable;

import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.store.copies.CopyLink;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Peers;
import dev.cenotaph.store.v1.CopiesGrpc;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.SendReply;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A copy's calls to the shard's other copies. A feed's window bounds what waits in one, and a
 * connection that stays silent is closed.
 */
final class GrpcCopyLink implements CopyLink, AutoCloseable {
  private static final long REDIAL_NANOS = Duration.ofMillis(40).toNanos();

  private final Peers directory;
  private final Function<NodeSpec, ManagedChannel> channels;
  private final Consumer<String> disconnected;
  private final Map<String, Line> lines = new ConcurrentHashMap<>();
  private volatile boolean closed;

  GrpcCopyLink(CopyContext context, NetworkThread thread, Consumer<String> disconnected) {
    this.disconnected = disconnected;
    directory = context.peers();
    channels = Channels.peers(context.config(), thread);
  }

  @Override
  public void send(String node, CopyMessage message) {
    Line line = lines.get(node);
    (line == null ? lines.computeIfAbsent(node, Line::new) : line).send(message);
  }

  @Override
  public void close() {
    closed = true;
    lines.values().forEach(Line::close);
    // The network thread is stopped next, and must first have closed the connections.
    lines.values().forEach(Line::awaitClosed);
  }

  private final class Line extends ClientCall.Listener<SendReply> {
    private final String node;
    private @Nullable ManagedChannel channel;
    private @Nullable NodeSpec dialledAt;
    private volatile @Nullable ClientCall<CopyMessage, SendReply> call;
    private long dialledNanos = System.nanoTime() - REDIAL_NANOS;

    Line(String node) {
      this.node = node;
    }

    synchronized void send(CopyMessage message) {
      if (call == null && !closed && System.nanoTime() - dialledNanos >= REDIAL_NANOS) {
        // The caller may be serving another call, whose end must not cancel this one.
        Context.ROOT.run(this::dial);
      }
      ClientCall<CopyMessage, SendReply> open = call;
      if (open != null) {
        open.sendMessage(message);
      }
    }

    private void dial() {
      dialledNanos = System.nanoTime();
      NodeSpec now = directory.node(node).orElse(null);
      if (now != null && !now.equals(dialledAt)) {
        close();
        dialledAt = now;
        channel = channels.apply(now);
      }
      if (channel != null) {
        channel.resetConnectBackoff();
        var dialled = channel.newCall(CopiesGrpc.getSendMethod(), CallOptions.DEFAULT);
        call = dialled;
        dialled.start(this, new Metadata());
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      call = null;
      disconnected.accept(node);
    }

    synchronized void close() {
      if (channel != null) {
        channel.shutdownNow();
      }
    }

    void awaitClosed() {
      ManagedChannel closing;
      synchronized (this) {
        closing = channel;
      }
      try {
        if (closing != null) {
          closing.awaitTermination(1, TimeUnit.SECONDS);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
