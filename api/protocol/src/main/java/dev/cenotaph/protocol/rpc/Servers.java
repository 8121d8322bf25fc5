package dev.cenotaph.protocol.rpc;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.capacity.Capacity;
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
    return start(config, grants, services, Capacity.ofProcess());
  }

  public static Server start(
      NodeConfig config, Grants grants, List<BindableService> services, Capacity capacity)
      throws IOException {
    grants.awaitCurrent();
    Sockets sockets = new Sockets(capacity.connections());
    GrpcBuffers buffers = new GrpcBuffers(capacity.buffers());
    InetSocketAddress rpc = local(config, config.self().rpc());
    Tls own = config.tls();
    TlsContexts tls = own == null ? null : TlsContexts.ofServer(own);
    ServerCredentials credentials =
        tls == null
            ? InsecureServerCredentials.create()
            : NettySslContextServerCredentials.create(tls.grpc());
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(rpc, credentials)
            .bossEventLoopGroup(NetworkThread.ACCEPTOR)
            .workerEventLoopGroup(NetworkThread.GRPC)
            .channelFactory(sockets.listeners(buffers::accepted))
            .directExecutor()
            .flowControlWindow(Channels.WINDOW_BYTES)
            .maxInboundMessageSize(Limits.MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(CALLS_PER_CONNECTION)
            // By default a caller whose machine has died keeps its uploads and feeds for two hours.
            .keepAliveTime(3L * Channels.KEEPALIVE_S, TimeUnit.SECONDS)
            .permitKeepAliveTime(Channels.KEEPALIVE_S / 2, TimeUnit.SECONDS);
    buffers.addTo(builder);
    for (BindableService service : services) {
      // On the services rather than the server, so that the frames port has them too.
      builder.addService(
          ServerInterceptors.intercept(
              CheckedRequests.of(service.bindService()),
              new StatusErrors(),
              new CallCosts(capacity),
              new Addressee(config.self()),
              new NodeReleases(config.name()),
              new NodeRights(config.cluster(), grants.authority()),
              new Callers(grants)));
    }
    RpcServer server = new RpcServer(builder.build(), sockets);
    InetSocketAddress at = rpc;
    try {
      server.start();
      if (config.self().frames() != null) {
        at = local(config, config.self().frames());
        server.serveFrames(at, grants, tls == null ? null : tls.frames(), capacity.buffers());
      }
      return server;
    } catch (IOException e) {
      throw ListenFailure.of(at.getHostString(), at.getPort(), e);
    }
  }

  private static InetSocketAddress local(NodeConfig config, String advertised) {
    return new InetSocketAddress(config.bind(), HostAndPort.fromString(advertised).getPort());
  }
}
