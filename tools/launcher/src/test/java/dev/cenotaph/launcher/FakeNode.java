package dev.cenotaph.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;

/** A process that does nothing but answer {@code /readyz}. */
final class FakeNode {
  private FakeNode() {}

  public static void main(String[] args) throws IOException {
    NodeConfig config = NodeConfig.read(Path.of(args[0]));
    int port = URI.create(config.self().http()).getPort();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext(
        "/readyz",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(config.cluster().id().getBytes(UTF_8));
          exchange.close();
        });
    server.start();
  }
}
