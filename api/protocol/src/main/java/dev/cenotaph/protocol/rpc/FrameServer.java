package dev.cenotaph.protocol.rpc;

import dev.cenotaph.protocol.config.Grants;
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

/** A gRPC server's services on a frames port as well. The two start and stop together. */
final class FrameServer extends Server {
  private final Server grpc;
  private final Grants grants;
  private final InetSocketAddress address;
  private final @Nullable SslContext tls;
  private final ChannelGroup sockets = new DefaultChannelGroup(NetworkThread.shared().next(), true);
  private @Nullable SocketAddress bound;

  FrameServer(Server grpc, Grants grants, InetSocketAddress address, @Nullable SslContext tls) {
    this.grpc = grpc;
    this.grants = grants;
    this.address = address;
    this.tls = tls;
  }

  /** The gRPC server must have started. */
  @Override
  public Server start() throws IOException {
    Map<String, ServerMethodDefinition<?, ?>> methods = new HashMap<>();
    for (ServerServiceDefinition service : grpc.getServices()) {
      for (ServerMethodDefinition<?, ?> method : service.getMethods()) {
        methods.put(method.getMethodDescriptor().getFullMethodName(), method);
      }
    }
    ChannelFuture listening =
        probing(new ServerBootstrap())
            .group(NetworkThread.shared())
            .channel(NetworkThread.SERVER_SOCKET)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    sockets.add(socket);
                    if (tls != null) {
                      socket.pipeline().addLast(tls.newHandler(socket.alloc()));
                    }
                    new ServedLink(socket, grants, methods).attach(socket);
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
    return this;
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
    return bound == null ? List.of() : List.of(grpc.getListenSockets().get(0), bound);
  }

  @Override
  public Server shutdown() {
    return shutdownNow();
  }

  @Override
  public Server shutdownNow() {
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
    return grpc.awaitTermination(timeout, unit) && sockets.newCloseFuture().await(timeout, unit);
  }

  @Override
  public void awaitTermination() throws InterruptedException {
    grpc.awaitTermination();
    sockets.newCloseFuture().await();
  }
}
