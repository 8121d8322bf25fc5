package dev.cenotaph.http;

import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.ConnectionTable;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.server.Request;

/** Enters each socket that the HTTP port accepts in the node's {@link ConnectionTable}. */
final class AcceptedSockets implements SelectorManager.AcceptListener, Connection.Listener {
  private static final Executor SHORTLY =
      CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Runnable::run);

  private final ConnectionTable table;
  private final Map<Object, ClientConnection> bySocket = new ConcurrentHashMap<>();

  AcceptedSockets(ConnectionTable table) {
    this.table = table;
  }

  /** Throws if the socket has closed since the request arrived. */
  ClientConnection of(Request request) throws EofException {
    EndPoint socket = socket(request.getConnectionMetaData().getConnection());
    ClientConnection connection = bySocket.get(socket.getTransport());
    if (connection == null) {
      throw new EofException("The connection has closed");
    }
    return connection;
  }

  @Override
  public void onAccepting(SelectableChannel socket) {
    bySocket.put(socket, table.accept(((SocketChannel) socket).socket().getRemoteSocketAddress()));
  }

  @Override
  public void onOpened(Connection opened) {
    EndPoint socket = socket(opened);
    ClientConnection connection = bySocket.get(socket.getTransport());
    if (connection != null && socket == opened.getEndPoint()) {
      connection.closeWith(() -> socket.close(new EofException("Cut to make room")));
    }
  }

  @Override
  public void onAcceptFailed(SelectableChannel socket, Throwable cause) {
    onClosed(socket);
  }

  /** Java keeps a closed socket's file until the selector's next pass, and it counts until then. */
  @Override
  public void onClosed(SelectableChannel socket) {
    if (socket.isRegistered() && bySocket.containsKey(socket)) {
      SHORTLY.execute(() -> onClosed(socket));
    } else {
      release(socket);
    }
  }

  private void release(Object socket) {
    ClientConnection connection = bySocket.remove(socket);
    if (connection != null) {
      connection.closed();
    }
  }

  /** Takes every socket out of the table, once the server has stopped. */
  void releaseAll() {
    bySocket.keySet().forEach(this::release);
  }

  /** The end point beneath TLS. */
  private static EndPoint socket(Connection connection) {
    EndPoint end = connection.getEndPoint();
    while (end instanceof EndPoint.Wrapper wrapper) {
      end = wrapper.unwrap();
    }
    return end;
  }
}
