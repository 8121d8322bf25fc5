package dev.cenotaph.protocol.rpc;

import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.ConnectionTable;
import io.grpc.Attributes;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFactory;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ReflectiveChannelFactory;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.util.AttributeKey;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** Enters each socket that a node's gRPC or frames port accepts in its {@link ConnectionTable}. */
final class Sockets {
  /** Where a call finds its connection. */
  static final Attributes.Key<ClientConnection> OF_CALL = Attributes.Key.create("connection");

  static final AttributeKey<ClientConnection> OF_SOCKET = AttributeKey.valueOf("connection");

  private final ConnectionTable table;
  private final Set<ClientConnection> open = ConcurrentHashMap.newKeySet();

  Sockets(ConnectionTable table) {
    this.table = table;
  }

  /**
   * Makes listening sockets that pass each accepted socket to the callback before anything is read
   * from it.
   */
  ChannelFactory<ServerChannel> listeners(BiConsumer<Channel, ClientConnection> accepted) {
    return () -> {
      ServerChannel listener =
          new ReflectiveChannelFactory<>(NetworkThread.SERVER_SOCKET).newChannel();
      listener
          .pipeline()
          .addLast(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                  Channel socket = (Channel) message;
                  accepted.accept(socket, enter(socket));
                  context.fireChannelRead(socket);
                }
              });
      return listener;
    };
  }

  void cutAll() {
    open.forEach(ClientConnection::cut);
  }

  private ClientConnection enter(Channel socket) {
    ClientConnection connection = table.accept(socket.remoteAddress());
    open.add(connection);
    socket.attr(OF_SOCKET).set(connection);
    socket
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                context.fireChannelActive();
                // Closing at this point of the pipeline bypasses TLS and HTTP/2, which would wait
                // for the caller.
                connection.closeWith(context::close);
              }

              @Override
              public void channelRead(ChannelHandlerContext context, Object bytes) {
                if (!connection.isTrusted()) {
                  connection.moved(((ByteBuf) bytes).readableBytes());
                }
                context.fireChannelRead(bytes);
              }

              @Override
              public void channelUnregistered(ChannelHandlerContext context) {
                open.remove(connection);
                connection.closed();
                context.fireChannelUnregistered();
              }
            });
    return connection;
  }
}
