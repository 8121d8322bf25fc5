package dev.cenotaph.protocol.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Tls;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.TimeUnit;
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

  /** For the same reason. A node's calls are all safe to repeat, which an app's writes are not. */
  private static final int PEER_RESEND_MS = 3000;

  private Channels() {}

  /** A channel for an app or an operator. Without {@code caPem} it is plain text. */
  public static ManagedChannel client(String address, String token, @Nullable String caPem) {
    return open(address, token, caPem, null).build();
  }

  /** A channel from one node to another, with mutual TLS if the cluster has TLS. */
  public static ManagedChannel peer(NodeConfig from, String address) {
    return open(from, address).build();
  }

  /** Like {@link #client(String, String, String)}, but over frames if the node has that port. */
  public static ManagedChannel client(NodeSpec to, String token, @Nullable String caPem) {
    ManagedChannel grpc = client(to.rpc(), token, caPem);
    return to.frames() == null
        ? grpc
        : new FrameChannel(
            grpc, NetworkThread.shared().next(), target(to.frames(), token, caPem, null, 0));
  }

  /** From one node to another, over frames if that has the port, on a thread of the caller's. */
  public static ManagedChannel peer(NodeConfig from, NodeSpec to, NetworkThread thread) {
    ManagedChannel grpc = thread.carry(open(from, to.rpc())).build();
    Tls tls = from.tls();
    String caPem = tls == null ? null : tls.caPem();
    return to.frames() == null
        ? grpc
        : new FrameChannel(
            grpc, thread.loop(), target(to.frames(), from.token(), caPem, tls, PEER_RESEND_MS));
  }

  private static CallerLink.Target target(
      String address, String token, @Nullable String caPem, @Nullable Tls own, int resendMs) {
    return new CallerLink.Target(
        HostAndPort.fromString(address),
        bearer(token),
        caPem == null ? null : context(caPem, own),
        resendMs);
  }

  private static SslContext context(String caPem, @Nullable Tls own) {
    SslContextBuilder tls =
        SslContextBuilder.forClient()
            .trustManager(pem(caPem))
            .endpointIdentificationAlgorithm("HTTPS");
    if (own != null) {
      tls.keyManager(pem(own.certificatePem()), pem(own.keyPem()));
    }
    try {
      return tls.build();
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read the TLS material", e);
    }
  }

  private static String bearer(String token) {
    return "Bearer " + token;
  }

  private static NettyChannelBuilder open(NodeConfig from, String address) {
    Tls tls = from.tls();
    return open(address, from.token(), tls == null ? null : tls.caPem(), tls);
  }

  private static NettyChannelBuilder open(
      String address, String token, @Nullable String caPem, @Nullable Tls own) {
    HostAndPort target = HostAndPort.fromString(address);
    Metadata headers = new Metadata();
    headers.put(Callers.AUTHORIZATION, bearer(token));
    return NettyChannelBuilder.forAddress(
            target.getHost(), target.getPort(), credentials(caPem, own))
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .directExecutor()
        .disableRetry()
        .proxyDetector(any -> null)
        .flowControlWindow(WINDOW_BYTES)
        .maxInboundMessageSize(Limits.MESSAGE_BYTES)
        .keepAliveTime(KEEPALIVE_S, TimeUnit.SECONDS);
  }

  private static ChannelCredentials credentials(@Nullable String caPem, @Nullable Tls own) {
    if (caPem == null) {
      return InsecureChannelCredentials.create();
    }
    try {
      TlsChannelCredentials.Builder tls =
          TlsChannelCredentials.newBuilder().trustManager(pem(caPem));
      if (own != null) {
        tls.keyManager(pem(own.certificatePem()), pem(own.keyPem()));
      }
      return tls.build();
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read the TLS material", e);
    }
  }

  static InputStream pem(String text) {
    return new ByteArrayInputStream(text.getBytes(US_ASCII));
  }
}
