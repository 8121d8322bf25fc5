package dev.cenotaph.protocol.rpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.cenotaph.protocol.capacity.ResourcePool;
import dev.cenotaph.protocol.config.Grants;
import io.grpc.Deadline;
import io.grpc.Server;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.netty.bootstrap.ServerBootstrap;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollChannelOption;
import io.grpc.netty.shaded.io.netty.channel.group.ChannelGroup;
import io.grpc.netty.shaded.io.netty.channel.group.DefaultChannelGroup;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A gRPC server, and its services on a frames port as well. The two stop together. */
final class RpcServer extends Server {
  private final Server grpc;
  private final Sockets accepted;
  private final ChannelGroup sockets = new DefaultChannelGroup(NetworkThread.shared().next(), true);
  private @Nullable SocketAddress bound;

  RpcServer(Server grpc, Sockets accepted) {
    this.grpc = grpc;
    this.accepted = accepted;
  }

  /** Opens the gRPC port. */
  @Override
  public Server start() throws IOException {
    grpc.start();
    return this;
  }

  /** Opens the frames port, or else stops the server. */
  void serveFrames(
      InetSocketAddress address, Grants grants, @Nullable SslContext tls, ResourcePool buffers)
      throws IOException {
    Map<String, ServerMethodDefinition<?, ?>> methods = new HashMap<>();
    for (ServerServiceDefinition service : grpc.getServices()) {
      for (ServerMethodDefinition<?, ?> method : service.getMethods()) {
        methods.put(method.getMethodDescriptor().getFullMethodName(), method);
      }
    }
    ChannelFuture listening =
        probing(new ServerBootstrap())
            .group(NetworkThread.ACCEPTOR, NetworkThread.shared())
            .channelFactory(accepted.listeners((socket, connection) -> {}))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    sockets.add(socket);
                    if (tls != null) {
                      socket.pipeline().addLast(tls.newHandler(socket.alloc()));
                    }
                    new ServedLink(socket, grants, methods, buffers).attach(socket);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!listening.isSuccess()) {
      grpc.shutdownNow();
      throw new IOException(listening.cause());
    }
    sockets.add(listening.channel());
    bound = listening.channel().localAddress();
  }

  /** By default a caller whose machine has died would keep its calls open for two hours. */
  private static ServerBootstrap probing(ServerBootstrap server) {
    server.childOption(ChannelOption.SO_KEEPALIVE, true);
    return Epoll.isAvailable()
        ? server
            .childOption(EpollChannelOption.TCP_KEEPIDLE, 3 * Channels.KEEPALIVE_S)
            .childOption(EpollChannelOption.TCP_KEEPINTVL, Channels.KEEPALIVE_S)
            .childOption(EpollChannelOption.TCP_KEEPCNT, 3)
        : server;
  }

  @Override
  public int getPort() {
    return grpc.getPort();
  }

  /** The gRPC port's, then the frames port's. */
  @Override
  public List<? extends SocketAddress> getListenSockets() {
    return bound == null ? grpc.getListenSockets() : List.of(grpc.getListenSockets().get(0), bound);
  }

  @Override
  public Server shutdown() {
    return shutdownNow();
  }

  @Override
  public Server shutdownNow() {
    // A lost connection is UNAVAILABLE to its callers. gRPC would end their calls as CANCELLED.
    accepted.cutAll();
    grpc.shutdownNow();
    sockets.close();
    return this;
  }

  @Override
  public boolean isShutdown() {
    return grpc.isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return grpc.isTerminated() && sockets.isEmpty();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    Deadline deadline = Deadline.after(timeout, unit);
    return grpc.awaitTermination(timeout, unit)
        && sockets.newCloseFuture().await(deadline.timeRemaining(NANOSECONDS), NANOSECONDS);
  }

  @Override
  public void awaitTermination() throws InterruptedException {
    grpc.awaitTermination();
    sockets.newCloseFuture().await();
  }
}
