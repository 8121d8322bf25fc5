package dev.cenotaph.protocol.rpc;

import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Tls;
import dev.cenotaph.protocol.levels.Levels;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextChannelCredentials;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.stub.MetadataUtils;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens gRPC channels that carry a token. Callbacks run on the network thread, and must not block.
 *
 * <p>gRPC waits up to two minutes between attempts to reconnect, so a caller that retries should
 * call {@link ManagedChannel#resetConnectBackoff} first.
 */
public final class Channels {
  static final int KEEPALIVE_S = 10;
  static final int WINDOW_BYTES = 4 << 20;

  /**
   * TCP doubles its wait after each lost attempt, so starting afresh finds a healed peer sooner.
   */
  static final int CONNECT_TIMEOUT_MS = 3000;

  /**
   * A node also reconnects when TCP has been resending for this long. Apps do not, because their
   * writes are not safe to repeat.
   */
  private static final int PEER_RESEND_MS = 3000;

  private Channels() {}

  /** A channel for an app or an operator. Without {@code caPem} it is plain text. */
  public static ManagedChannel client(String address, String token, @Nullable String caPem) {
    return Caller.app(token, caPem).grpc(address).build();
  }

  /** Opens an app's channels to any nodes, over frames to those that have that port. */
  public static Function<NodeSpec, ManagedChannel> clients(String token, @Nullable String caPem) {
    Caller app = Caller.app(token, caPem);
    return to -> app.framed(app.grpc(to).build(), to, () -> NetworkThread.shared().next());
  }

  /** A channel from one node to another, with mutual TLS if the cluster has TLS. */
  public static ManagedChannel peer(NodeConfig from, String address) {
    return Caller.node(from).grpc(address).build();
  }

  /** The same, on which only a node of that node's store answers. */
  public static ManagedChannel peer(NodeConfig from, NodeSpec to) {
    return Caller.node(from).grpc(to).build();
  }

  /**
   * Opens a node's channels to others, on a thread of the caller's. They go over frames where they
   * can, and then all on one thread share a connection to each node.
   */
  public static Function<NodeSpec, ManagedChannel> peers(NodeConfig from, NetworkThread thread) {
    record Route(String token, @Nullable Tls tls, EventLoop thread, NodeSpec to) {}

    Supplier<Caller> node = Suppliers.memoize(() -> Caller.node(from));
    return to -> {
      Supplier<ManagedChannel> dial =
          () -> node.get().framed(thread.carry(node.get().grpc(to)).build(), to, thread::loop);
      return to.frames() == null
          ? dial.get()
          : new SharedChannel(new Route(from.token(), from.tls(), thread.loop(), to), dial);
    };
  }

  /** Starts to connect ahead of the first call, unless the channel is connected. */
  public static void connect(ManagedChannel channel) {
    if (channel instanceof FrameChannel frames) {
      frames.connect();
    } else {
      channel.getState(true);
    }
  }

  private record Caller(String credential, @Nullable TlsContexts tls, int resendMs) {
    static Caller app(String token, @Nullable String caPem) {
      return new Caller(
          Credential.ofApp(BearerToken.of(token)),
          caPem == null ? null : TlsContexts.ofApp(caPem),
          0);
    }

    static Caller node(NodeConfig self) {
      Tls own = self.tls();
      return new Caller(
          Credential.ofNode(self.token(), Levels.THIS_RELEASE),
          own == null ? null : TlsContexts.ofPeer(own),
          PEER_RESEND_MS);
    }

    NettyChannelBuilder grpc(String address) {
      return grpc(address, new Metadata());
    }

    NettyChannelBuilder grpc(NodeSpec to) {
      Metadata headers = new Metadata();
      if (to.store() != null) {
        headers.put(Addressee.KEY, to.store());
      }
      return grpc(to.rpc(), headers);
    }

    private NettyChannelBuilder grpc(String address, Metadata headers) {
      HostAndPort target = HostAndPort.fromString(address);
      headers.put(Callers.AUTHORIZATION, credential);
      ChannelCredentials credentials =
          tls == null
              ? InsecureChannelCredentials.create()
              : NettySslContextChannelCredentials.create(tls.grpc());
      return NettyChannelBuilder.forAddress(target.getHost(), target.getPort(), credentials)
          .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
          .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
          .directExecutor()
          .disableRetry()
          .proxyDetector(any -> null)
          .flowControlWindow(WINDOW_BYTES)
          .maxInboundMessageSize(Limits.MESSAGE_BYTES)
          .keepAliveTime(KEEPALIVE_S, TimeUnit.SECONDS);
    }

    ManagedChannel framed(ManagedChannel grpc, NodeSpec to, Supplier<EventLoop> loop) {
      if (to.frames() == null) {
        return grpc;
      }
      var target =
          new CallerLink.Target(
              HostAndPort.fromString(to.frames()),
              credential,
              to.store(),
              tls == null ? null : tls.frames(),
              resendMs);
      return new FrameChannel(grpc, loop, target);
    }
  }
}
