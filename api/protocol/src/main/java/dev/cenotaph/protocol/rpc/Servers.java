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
import io.grpc.ServerInterceptors;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextServerCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Serves a node's gRPC and frames ports. Handlers run on network threads, and must not block. */
public final class Servers {
  private static final int CALLS_PER_CONNECTION = 4096;

  private Servers() {}

  public static Server start(NodeConfig config, Grants grants, List<BindableService> services)
      throws IOException {
    grants.awaitCurrent();
    InetSocketAddress rpc = local(config, config.self().rpc());
    Tls own = config.tls();
    TlsContexts tls = own == null ? null : TlsContexts.ofServer(own);
    ServerCredentials credentials =
        tls == null
            ? InsecureServerCredentials.create()
            : NettySslContextServerCredentials.create(tls.grpc());
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(rpc, credentials)
            .directExecutor()
            .flowControlWindow(Channels.WINDOW_BYTES)
            .maxInboundMessageSize(Limits.MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(CALLS_PER_CONNECTION)
            // By default a caller whose machine has died keeps its uploads and feeds for two hours.
            .keepAliveTime(3L * Channels.KEEPALIVE_S, TimeUnit.SECONDS)
            .permitKeepAliveTime(Channels.KEEPALIVE_S / 2, TimeUnit.SECONDS);
    for (BindableService service : services) {
      // On the services rather than the server, so that the frames port has them too.
      builder.addService(
          ServerInterceptors.intercept(service, new StatusErrors(), new Callers(grants)));
    }
    Server grpc = listen(builder.build(), rpc);
    if (config.self().frames() == null) {
      return grpc;
    }
    InetSocketAddress frames = local(config, config.self().frames());
    return listen(new FrameServer(grpc, grants, frames, tls == null ? null : tls.frames()), frames);
  }

  private static InetSocketAddress local(NodeConfig config, String advertised) {
    return new InetSocketAddress(config.bind(), HostAndPort.fromString(advertised).getPort());
  }

  private static Server listen(Server server, InetSocketAddress at) throws IOException {
    try {
      return server.start();
    } catch (IOException e) {
      throw new IOException(
          "Cannot listen on " + at.getHostString() + ":" + at.getPort() + "; is the port in use?",
          e);
    }
  }
}
