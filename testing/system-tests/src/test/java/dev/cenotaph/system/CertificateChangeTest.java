package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Trust;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateChangeTest {
  private static final int HOSTS = 3;

  private Hosts hosts;
  private int steps;

  @Test
  void everyCertificateAndTheCaAreReplacedWhileAnAppWrites(@TempDir Path root) throws IOException {
    try (Hosts started = new Hosts(root)) {
      hosts = started;
      hosts.initUnplaced(List.of("ledger"), Map.of());
      for (int host = 0; host < HOSTS; host++) {
        hosts.install(host);
      }
      for (int host = 0; host < HOSTS; host++) {
        hosts.run(0, hosts.home(host), "up", "--wait");
      }
      List<OptionalLong> processes = nodes().stream().map(LocalNode::pid).toList();
      String firstIssuer = issuerAt(hosts.cluster().nodes().get(0).rpc());

      step("trust");
      ClusterFile bothCas = hosts.cluster();
      try (CenotaphClient client = new CenotaphClient(bothCas, bothCas.tokens().writer());
          SteadyWriter writer = new SteadyWriter(client.store("ledger"))) {
        writer.awaitMore(20);
        step("switch");
        writer.awaitMore(20);
        step("finish");

        assertThat(nodes()).map(LocalNode::pid).isEqualTo(processes);
        for (NodeSpec node : hosts.cluster().nodes()) {
          for (String port :
              List.of(URI.create(node.http()).getAuthority(), node.rpc(), node.frames())) {
            assertThat(issuerAt(port)).as(port).isNotEqualTo(firstIssuer);
          }
        }

        // These know only the new CA, and need every kind of connection to and from the others.
        soon()
            .until(
                () ->
                    !hosts
                        .run(0, hosts.office(), "shards", "--json")
                        .contains("\"in_sync\":false"));
        hosts.run(0, hosts.home(0), "down");
        hosts.run(0, hosts.home(0), "up", "--wait");
        assertThat(hosts.run(0, hosts.office(), "erase", "ann", "--yes", "--wait"))
            .contains("complete");
        writer.awaitMore(20);
        writer.checkAllAreStored();
      }
    }
  }

  /** Returns once every node has said that it has taken up its new file. */
  private void step(String step) throws IOException {
    hosts.initAgain(0, "--ca-step", step);
    steps++;
    for (int host = 0; host < HOSTS; host++) {
      hosts.copyBundle(host);
    }
    for (LocalNode node : nodes()) {
      soon()
          .until(
              () ->
                  Files.readAllLines(node.folder().messages()).stream()
                          .filter(line -> line.contains("Now showing a certificate"))
                          .count()
                      == steps);
    }
  }

  private List<LocalNode> nodes() throws IOException {
    List<LocalNode> nodes = new ArrayList<>();
    for (int host = 0; host < HOSTS; host++) {
      nodes.addAll(LocalCluster.of(hosts.layout(host)).nodes());
    }
    return nodes;
  }

  /** It trusts what the operators' file does now. */
  private String issuerAt(String port) throws IOException {
    HostAndPort at = HostAndPort.fromString(port);
    try (SSLSocket socket =
        (SSLSocket)
            Trust.only(hosts.cluster().caPem())
                .getSocketFactory()
                .createSocket(at.getHost(), at.getPort())) {
      socket.startHandshake();
      return ((X509Certificate) socket.getSession().getPeerCertificates()[0])
          .getIssuerX500Principal()
          .getName();
    }
  }
}
