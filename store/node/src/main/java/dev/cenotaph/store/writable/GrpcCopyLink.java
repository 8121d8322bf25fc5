package dev.cenotaph.store.writable;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.store.copies.CopyLink;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.copies.Pulse;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Peers;
import dev.cenotaph.store.v1.CopiesGrpc;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.ValuePiece;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A copy's calls to the shard's other copies. A feed's window bounds what waits in one, and a
 * connection that stays silent is closed.
 *
 * <p>The log and its answers travel on a second connection, which the follower dials from its log's
 * thread. Everything else uses the control loop's connection, so a copy whose disk hangs is still
 * heard. The two keep no common order, which the protocol allows.
 */
final class GrpcCopyLink implements CopyLink, AutoCloseable {
  private static final long REDIAL_NANOS = Duration.ofMillis(40).toNanos();
  private static final NetworkThread PULSE_THREAD = new NetworkThread("pulse");
  private static final NetworkThread VALUES_THREAD = new NetworkThread("values");
  private static final Duration PIECE_PATIENCE = Duration.ofSeconds(3);

  private final Peers directory;
  private final CopyLog log;
  private final int shard;
  private final Function<NodeSpec, ManagedChannel> controlChannels;
  private final Function<NodeSpec, ManagedChannel> logChannels;
  private final Map<String, Line<?>> controlLines = new ConcurrentHashMap<>();
  private final Map<String, Line<?>> logLines = new ConcurrentHashMap<>();
  private final Map<String, FollowCall> followers = new ConcurrentHashMap<>();
  private final Map<String, Line<?>> pulseLines = new ConcurrentHashMap<>();
  private final ThreadLoop pulseLoop = ThreadLoop.sharing(PULSE_THREAD.executor());
  private final Function<NodeSpec, ManagedChannel> pulseChannels;
  private final Pulse pulse;
  private final Forwarder forwarder;
  private final Function<NodeSpec, ManagedChannel> valueChannels;
  private final Map<NodeSpec, ManagedChannel> valueLines = new ConcurrentHashMap<>();
  private volatile boolean closed;

  GrpcCopyLink(CopyContext context, NetworkThread control, NetworkThread logThread, CopyLog log) {
    this.log = log;
    shard = context.identity().shard();
    directory = context.peers();
    controlChannels = Channels.peers(context.config(), control);
    logChannels = Channels.peers(context.config(), logThread);
    pulseChannels = Channels.peers(context.config(), PULSE_THREAD);
    valueChannels = Channels.peers(context.config(), VALUES_THREAD);
    forwarder = new Forwarder(shard, this::forward);
    pulse =
        new Pulse(
            pulseLoop,
            this::sendPulse,
            () -> log.writer() != null || !log.takeoverEnded().isDone());
  }

  /** Says on which call a follower has last answered. */
  void followedBy(String node, FollowCall call) {
    call.answered();
    followers.put(node, call);
  }

  @Override
  public void send(String node, CopyMessage message) {
    if (message.hasProgress()) {
      logLines.computeIfAbsent(node, this::logLine).send(message);
      return;
    }
    pulse.sent(node, message);
    Line<?> control = controlLines.computeIfAbsent(node, this::controlLine);
    FollowCall follower = followers.get(node);
    if (follower == null || !follower.isOpen()) {
      control.send(message);
    } else if (message.hasDelivery()) {
      follower.send(message);
    } else if (message.hasHeartbeat() && !message.getHeartbeat().getEchoOnly()) {
      follower.sendIfRoom(message);
      if (follower.isSilent()) {
        // This one may overtake deliveries, so it counts none. Its answer renews a broken call.
        CopyMessage.Builder ahead = message.toBuilder();
        ahead.getHeartbeatBuilder().clearBytesSent();
        control.send(ahead.build());
      }
    } else {
      control.send(message);
    }
  }

  Forwarder forwarder() {
    return forwarder;
  }

  @Override
  public @Nullable String forwardedAs(String node, Value.InFile value) {
    return forwarder.takeName(node, value);
  }

  private synchronized CompletableFuture<?> forward(String node, ValuePiece piece) {
    checkState(!closed, "The copy has closed");
    ManagedChannel channel =
        valueLines.computeIfAbsent(directory.node(node).orElseThrow(), valueChannels);
    channel.resetConnectBackoff();
    return UnaryCalls.call(channel, CopiesGrpc.getForwardMethod(), piece, PIECE_PATIENCE);
  }

  private void sendPulse(String node, CopyMessage message) {
    pulseLines
        .computeIfAbsent(node, to -> new Line<>(to, pulseChannels, CopiesGrpc.getSendMethod()))
        .send(message);
  }

  private Line<?> controlLine(String node) {
    return new Line<>(node, controlChannels, CopiesGrpc.getSendMethod()) {
      @Override
      public void onClose(Status status, Metadata trailers) {
        super.onClose(status, trailers);
        log.disconnected(node);
      }
    };
  }

  private Line<?> logLine(String node) {
    return new Line<>(node, logChannels, CopiesGrpc.getFollowMethod()) {
      @Override
      public void onMessage(CopyMessage message) {
        if (message.getShard() == shard && message.getFrom().getNode().equals(node)) {
          log.receive(message);
        }
      }

      /** A dead primary's last frames may be read after its other connection has closed. */
      @Override
      public void onClose(Status status, Metadata trailers) {
        super.onClose(status, trailers);
        if (node.equals(log.primary())) {
          log.disconnected(node);
        }
      }
    };
  }

  @Override
  public synchronized void close() {
    closed = true;
    valueLines.values().forEach(ManagedChannel::shutdownNow);
    pulseLoop.close();
    Iterables.concat(controlLines.values(), logLines.values(), pulseLines.values())
        .forEach(Line::close);
  }

  /** One call to a node, which is made again when there is something to send. */
  private class Line<R> extends ClientCall.Listener<R> {
    private final String peer;
    private final Function<NodeSpec, ManagedChannel> channels;
    private final MethodDescriptor<CopyMessage, R> method;
    private @Nullable ManagedChannel channel;
    private @Nullable NodeSpec dialledAt;
    private volatile @Nullable ClientCall<CopyMessage, R> call;
    private long dialledNanos = System.nanoTime() - REDIAL_NANOS;

    Line(
        String peer,
        Function<NodeSpec, ManagedChannel> channels,
        MethodDescriptor<CopyMessage, R> method) {
      this.peer = peer;
      this.channels = channels;
      this.method = method;
    }

    synchronized void send(CopyMessage message) {
      if (call == null && !closed && System.nanoTime() - dialledNanos >= REDIAL_NANOS) {
        // The caller may be serving another call, whose end must not cancel this one.
        Context.ROOT.run(this::dial);
      }
      ClientCall<CopyMessage, R> open = call;
      if (open != null) {
        open.sendMessage(message);
      }
    }

    private void dial() {
      dialledNanos = System.nanoTime();
      NodeSpec now = directory.node(peer).orElse(null);
      if (now != null && !now.equals(dialledAt)) {
        close();
        dialledAt = now;
        channel = channels.apply(now);
      }
      if (channel != null) {
        channel.resetConnectBackoff();
        var dialled = channel.newCall(method, CallOptions.DEFAULT);
        call = dialled;
        dialled.start(this, new Metadata());
        dialled.request(Integer.MAX_VALUE);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      call = null;
    }

    synchronized void close() {
      if (channel != null) {
        channel.shutdownNow();
      }
    }
  }
}
