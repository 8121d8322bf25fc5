package dev.cenotaph.protocol.rpc;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Tls;
import io.grpc.BindableService;
import io.grpc.InsecureServerCredentials;
import io.grpc.Server;
import io.grpc.ServerCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts a node's gRPC server. Handlers run on the network threads, and must not block. */
public final class Servers {
  private static final int CALLS_PER_CONNECTION = 4096;

  private Servers() {}

  public static Server start(NodeConfig config, Grants grants, List<BindableService> services)
      throws IOException {
    grants.awaitCurrent();
    int port = HostAndPort.fromString(config.self().rpc()).getPort();
    NettyServerBuilder server =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(config.bind(), port), credentials(config.tls()))
            .directExecutor()
            .intercept(new StatusErrors())
            .intercept(new Callers(grants))
            .flowControlWindow(Channels.WINDOW_BYTES)
            .maxInboundMessageSize(Limits.MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(CALLS_PER_CONNECTION)
            .permitKeepAliveTime(Channels.KEEPALIVE_S / 2, TimeUnit.SECONDS);
    services.forEach(server::addService);
    try {
      return server.build().start();
    } catch (IOException e) {
      throw new IOException(
          "Cannot listen on " + config.bind() + ":" + port + "; is the port in use?", e);
    }
  }

  private static ServerCredentials credentials(@Nullable Tls tls) throws IOException {
    if (tls == null) {
      return InsecureServerCredentials.create();
    }
    // Apps present no certificate. Callers demands one with a node's token.
    return TlsServerCredentials.newBuilder()
        .keyManager(Channels.pem(tls.certificatePem()), Channels.pem(tls.keyPem()))
        .trustManager(Channels.pem(tls.caPem()))
        .clientAuth(TlsServerCredentials.ClientAuth.OPTIONAL)
        .build();
  }
}
