package dev.cenotaph.authority.replication;

import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.ConnectionTable;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerTransportFilter;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.Epoll;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Enters each socket that a Raft port accepts in the node's {@link ConnectionTable}. Ratis has its
 * own copy of Netty and gRPC, so it cannot share the code of the other ports.
 */
final class RaftSockets {
  private static final Attributes.Key<ClientConnection> CONNECTION =
      Attributes.Key.create("connection");
  private static final EventLoopGroup ACCEPTOR = group("raft-accept", 1);
  private static final EventLoopGroup WORKERS = group("raft-network", 0);

  private final ConnectionTable table;
  private final Map<SocketAddress, ClientConnection> byAddress = new ConcurrentHashMap<>();

  RaftSockets(ConnectionTable table) {
    this.table = table;
  }

  /** Notes that a call has come from another member, whose connection must not be cut. */
  static void trust(ServerCall<?, ?> call) {
    ClientConnection connection = call.getAttributes().get(CONNECTION);
    if (connection != null) {
      connection.trust();
    }
  }

  NettyServerBuilder addTo(NettyServerBuilder server) {
    return server
        .bossEventLoopGroup(ACCEPTOR)
        .workerEventLoopGroup(WORKERS)
        .channelFactory(this::listener)
        .addTransportFilter(
            new ServerTransportFilter() {
              @Override
              public Attributes transportReady(Attributes known) {
                ClientConnection connection =
                    byAddress.get(known.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
                return connection == null
                    ? known
                    : known.toBuilder().set(CONNECTION, connection).build();
              }
            });
  }

  private ServerChannel listener() {
    ServerChannel listener =
        Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    listener
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object socket) {
                enter((Channel) socket);
                context.fireChannelRead(socket);
              }
            });
    return listener;
  }

  private void enter(Channel socket) {
    SocketAddress from = socket.remoteAddress();
    ClientConnection connection = table.accept(from);
    byAddress.put(from, connection);
    socket
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                context.fireChannelActive();
                connection.closeWith(context::close);
              }

              @Override
              public void channelUnregistered(ChannelHandlerContext context) {
                byAddress.remove(from, connection);
                connection.closed();
                context.fireChannelUnregistered();
              }
            });
  }

  private static EventLoopGroup group(String name, int threads) {
    ThreadFactory factory = new DefaultThreadFactory(name, true);
    return Epoll.isAvailable()
        ? new EpollEventLoopGroup(threads, factory)
        : new NioEventLoopGroup(threads, factory);
  }
}
