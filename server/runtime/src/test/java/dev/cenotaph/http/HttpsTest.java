package dev.cenotaph.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.SelfSigned;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Tls;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpsTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"EC", "RSA"})
  void aNodeWithTlsServesHttpsAlone(String algorithm) throws Exception {
    SelfSigned own = SelfSigned.create(dir, algorithm);
    String certificate = own.certificatePem();
    NodeSpec self = new NodeSpec("a-0", "a", 0, "https://127.0.0.1:0", "", List.of(), "", "");
    NodeConfig config =
        new NodeConfig(
            1,
            "a-0",
            new ClusterMap("c", List.of(), List.of(self)),
            "127.0.0.1",
            "",
            List.of(),
            new Tls(certificate, certificate, own.keyPem()),
            null);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(own.keys());
    SSLContext ssl = SSLContext.getInstance("TLS");
    ssl.init(null, trust.getTrustManagers(), null);
    HttpClient client = HttpClient.newBuilder().sslContext(ssl).build();

    try (HttpServer server = HttpServer.start(Node.of(config), () -> true, routes -> {})) {
      assertThat(client.send(readyz("https", server), BodyHandlers.ofString()).body())
          .contains("a-0");
      assertThatThrownBy(() -> client.send(readyz("http", server), BodyHandlers.ofString()))
          .isInstanceOf(IOException.class);
      assertThat(probeAs("10.1.2.3", ssl, server))
          .as("an address that the certificate lacks")
          .startsWith("HTTP/1.1 200");
    }
  }

  /** As a load balancer does, which does not check the certificate's names. */
  private static String probeAs(String host, SSLContext ssl, HttpServer server) throws IOException {
    try (Socket socket = ssl.getSocketFactory().createSocket("127.0.0.1", server.port())) {
      String request = "GET /readyz HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private static HttpRequest readyz(String scheme, HttpServer server) {
    return HttpRequest.newBuilder(URI.create(scheme + "://127.0.0.1:" + server.port() + "/readyz"))
        .build();
  }
}
