package dev.cenotaph.http;

import dev.cenotaph.protocol.config.LiveTls;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Tls;
import java.net.URI;
import java.security.GeneralSecurityException;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** Sets up the socket that a node's HTTP API listens on. */
final class Connectors {
  private static final int ACCEPT_BACKLOG = 1024;

  /** Jetty's path checks guard servers of files. Here a path only ever carries ids, as text. */
  private static final UriCompliance IDS_AS_TEXT =
      UriCompliance.LEGACY.with(
          "IDS_AS_TEXT",
          UriCompliance.Violation.AMBIGUOUS_PATH_PARAMETER,
          UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS,
          UriCompliance.Violation.ILLEGAL_PATH_CHARACTERS);

  private Connectors() {}

  static ServerConnector create(
      NodeConfig config, Server server, HttpConfiguration http, AcceptedSockets sockets) {
    http.setUriCompliance(IDS_AS_TEXT);
    // A search's longest query and cursor take about 14 KiB together.
    http.setRequestHeaderSize(16 << 10);
    // The cache would otherwise hand back an earlier token that differs only in letter case.
    http.setHeaderCacheCaseSensitive(true);
    if (config.tls() != null) {
      // A node has one certificate and one site, and a health check calls it by its IP address.
      http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    }
    // Accepting has its own thread, because at the limit it waits for other sockets to close.
    ServerConnector connector =
        new ServerConnector(
            server,
            /* acceptors= */ 1,
            /* selectors= */ 1,
            AbstractConnectionFactory.getFactories(
                config.tls() == null ? null : tls(config.tls()), new HttpConnectionFactory(http)));
    connector.addEventListener(sockets);
    connector.getSelectorManager().addEventListener(sockets);
    connector.setHost(config.bind());
    connector.setPort(port(config));
    connector.setAcceptQueueSize(ACCEPT_BACKLOG);
    return connector;
  }

  static int port(NodeConfig config) {
    return URI.create(config.self().http()).getPort();
  }

  private static SslContextFactory.Server tls(Tls tls) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(new KeyManager[] {LiveTls.of(tls).keys()}, null, null);
      SslContextFactory.Server factory = new SslContextFactory.Server();
      factory.setSslContext(context);
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot read the TLS material: " + e.getMessage(), e);
    }
  }
}
