package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaFixture.inBackground;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The ways to Kafka's controllers, which can be cut for one node while clients still reach it. */
final class ControllerLinks implements AutoCloseable {
  static final int NOBODY = -1;

  /** In a request, after its size, its kind, its version and its number. */
  private static final int CLIENT_ID_AT = 12;

  private final List<ServerSocket> servers = new ArrayList<>();
  private volatile int cutOff = NOBODY;

  /** Each node's controller is reached through a port from {@code firstOwn} on. */
  ControllerLinks(int firstOwn, int firstTarget) throws IOException {
    for (int id = 0; id < Brokers.COUNT; id++) {
      var server = new ServerSocket(firstOwn + id, 50, InetAddress.getLoopbackAddress());
      servers.add(server);
      int to = id;
      var unused = inBackground(() -> accept(server, to, firstTarget + to));
    }
  }

  private boolean accept(ServerSocket server, int to, int port) throws IOException {
    while (true) {
      Socket near = server.accept();
      var unused = inBackground(() -> serve(near, to, port));
    }
  }

  void cutOff(int node) {
    cutOff = node;
  }

  /** A connection's first request names its client, whose name ends with the node's id. */
  private boolean serve(Socket near, int to, int port) throws IOException {
    try (near;
        Socket far = new Socket(InetAddress.getLoopbackAddress(), port)) {
      var in = new DataInputStream(near.getInputStream());
      byte[] head = in.readNBytes(CLIENT_ID_AT + Short.BYTES);
      byte[] client = in.readNBytes(ByteBuffer.wrap(head).getShort(CLIENT_ID_AT));
      int from = Character.digit(new String(client, UTF_8).charAt(client.length - 1), 10);
      far.setTcpNoDelay(true);
      near.setTcpNoDelay(true);
      far.getOutputStream().write(head);
      far.getOutputStream().write(client);
      var unused = inBackground(() -> pump(far, near, from, to));
      return pump(near, far, from, to);
    }
  }

  private boolean pump(Socket source, Socket sink, int from, int to) throws IOException {
    try (source;
        sink) {
      byte[] buffer = new byte[1 << 16];
      for (int n; (n = source.getInputStream().read(buffer)) > 0; ) {
        if (cutOff != NOBODY && (cutOff == from || cutOff == to)) {
          return false;
        }
        sink.getOutputStream().write(buffer, 0, n);
      }
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket server : servers) {
      server.close();
    }
  }
}
