package dev.cenotaph.launcher;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreJoin;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of a second agent. Nothing is started, so the addresses are never called. */
class StandbyLayoutTest {
  private static final String CACHE = "{'name': 'cache', 'kind': 'external', 'standby': true}";

  @TempDir Path dir;

  @Test
  void upGivesItItsOwnFoldersAndPortsAndItsNodesToken() throws IOException {
    Topology topology = Topology.read(file("{'stores': [" + CACHE + "]}"));
    Layout layout = create(topology);

    NodeConfig first = layout.config("cache-0");
    NodeConfig second = layout.config("cache-0-standby");
    assertThat(second.token()).isEqualTo(first.token());
    assertThat(second.folders()).isNotEqualTo(first.folders());
    assertThat(second.self().rpc()).isNotEqualTo(first.self().rpc());
    assertThat(second.cluster().nodesOf("cache")).containsExactly(first.self());
    assertThat(layout.topology()).isEqualTo(topology);
  }

  @Test
  void itCanBeAddedToAStoreThatHasNone() throws IOException {
    String alone = "{'stores': [" + CACHE.replace("true", "false") + "]}";
    Layout before = create(Topology.read(file(alone)));
    String token = before.config("cache-0").token();

    ClusterEdits.addStandby(before, "cache");

    Layout after = Layout.open(before.dir());
    assertThat(after.cluster().nodes()).containsAll(before.cluster().nodes());
    assertThat(after.config("cache-0-standby").token()).isEqualTo(token);
    StoreJoin join = ClusterEdits.joinOf(after.dir(), "cache");
    assertThat(join.nodes())
        .extracting(NodeSpec::name)
        .containsExactly("cache-0", "cache-0-standby");
    assertThat(join.grants()).extracting(Grant::name).containsExactly("cache-0");
  }

  @Test
  void initCertifiesItAsItsNodeOnItsOwnHost() throws Exception {
    String hosts =
        """
        [{'address': 'a.example', 'nodes': ['authority-0', 'authority-1', 'authority-2', 'cache-0']},
         {'address': 'b.example', 'nodes': ['cache-0-standby']}]""";
    Path out = dir.resolve("out");
    new Deployment(out, file("{'stores': [" + CACHE + "], 'hosts': " + hosts + "}"), false).write();

    NodeConfig first = NodeConfig.read(out.resolve("hosts/a.example/nodes/cache-0/node.json"));
    NodeConfig second =
        NodeConfig.read(out.resolve("hosts/b.example/nodes/cache-0-standby/node.json"));
    var pem = new ByteArrayInputStream(second.tls().certificatePem().getBytes(US_ASCII));
    var certificate =
        (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
    assertThat(second.token()).isEqualTo(first.token());
    assertThat(certificate.getSubjectX500Principal().getName()).isEqualTo("CN=cache-0");
    assertThat(certificate.getSubjectAlternativeNames().toString()).contains("b.example");
  }

  @Test
  void aBuiltInStoreHasNone() throws IOException {
    Path file = file("{'stores': [" + CACHE.replace("external", "blob") + "]}");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Topology.read(file))
        .withMessageContaining("cache is not external");
  }

  private Layout create(Topology topology) throws IOException {
    return Layout.create(dir.resolve("run"), new Plan(topology, Ports.findFree(topology)));
  }

  private Path file(String json) throws IOException {
    return Files.writeString(dir.resolve("topology.json"), json.replace('\'', '"'));
  }
}
