package dev.cenotaph.launcher;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The files that init writes. Nothing is started, so the addresses are never called. */
class DeploymentTest {
  private static final String TOPOLOGY =
      """
      {"stores": [{"name": "ledger", "kind": "key-value"}], "shards": {"ledger": 2}, "copies": 1,
       "hosts": [{"address": "a.example", "nodes": ["authority-0", "ledger"], "log_dir": "/log"},
                 {"address": "192.0.2.1", "nodes": ["authority-1"]},
                 {"address": "2001:db8::1", "nodes": ["authority-2"]}]}""";

  @TempDir Path dir;

  @Test
  void aBundleHoldsOnlyItsOwnNodesSecrets() throws IOException {
    init(TOPOLOGY, false);
    KeysFile keys = Json.read(KeysFile.in(dir), KeysFile.class);
    StringBuilder bundle = new StringBuilder();
    try (Stream<Path> files = Files.walk(dir.resolve("hosts/192.0.2.1"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.getPosixFilePermissions(file))
            .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        bundle.append(Files.readString(file));
      }
    }
    ClusterFile.Tokens tokens = Layout.readClusterFile(dir).tokens();
    assertThat(bundle)
        .containsOnlyOnce("BEGIN PRIVATE KEY")
        .doesNotContain(keys.ca().keyPem().lines().toList().get(1))
        .doesNotContain(tokens.operator(), tokens.auditor(), tokens.writer());
    assertThat(keys.nodeTokens().values().stream().filter(bundle.toString()::contains))
        .containsExactly(keys.nodeTokens().get("authority-1"));
  }

  @ParameterizedTest
  @CsvSource({"z3, []", "z1, [0]"})
  void shardsThatOneZoneWouldStopAreNamed(String lastZone, String shards) throws IOException {
    Path topology =
        Files.writeString(
            dir.resolve("zones.json"),
            """
            {"stores": [{"name": "ledger", "kind": "key-value"}], "copies": 3, "hosts": [
              {"address": "a.example", "zone": "z1", "nodes": ["authority-0", "ledger-0"]},
              {"address": "b.example", "zone": "z2", "nodes": ["authority-1", "ledger-1"]},
              {"address": "c.example", "zone": "ZONE", "nodes": ["authority-2", "ledger-2"]}]}"""
                .replace("ZONE", lastZone));
    Deployment deployment = new Deployment(dir.resolve("cluster"), topology, false);
    assertThat(deployment.shardsThatAZoneStops(deployment.stores().get(0))).hasToString(shards);
  }

  @ParameterizedTest
  @CsvSource({
    "a.example, ledger-1, a.example, https://a.example:7408",
    "192.0.2.1, authority-1, 192.0.2.1, https://192.0.2.1:7400",
    "2001:db8::1, authority-2, 2001:db8:0:0:0:0:0:1, https://[2001:db8::1]:7400"
  })
  void aCertificateNamesItsNodeAndHost(String host, String node, String named, String http)
      throws Exception {
    init(TOPOLOGY, false);
    NodeConfig config = config(host, node);
    X509Certificate certificate = parse(config.tls().certificatePem());
    certificate.verify(parse(Layout.readClusterFile(dir).caPem()).getPublicKey());
    assertThat(certificate.getSubjectX500Principal().getName()).isEqualTo("CN=" + node);
    assertThat(certificate.getSubjectAlternativeNames().stream().map(name -> "" + name.get(1)))
        .containsExactly(named);
    assertThat(config.self().http()).isEqualTo(http);
  }

  @Test
  void addingAStoreLeavesTheRestAsItWas() throws IOException {
    init(TOPOLOGY, false);
    ClusterFile before = Layout.readClusterFile(dir);
    NodeConfig ledger = config("a.example", "ledger-0");
    init(
        TOPOLOGY
            .replace("\"stores\": [", "\"stores\": [{\"name\": \"first\", \"kind\": \"blob\"}, ")
            .replace("\"authority-0\",", "\"authority-0\", \"first\","),
        false);

    ClusterFile after = Layout.readClusterFile(dir);
    assertThat(after.nodes()).containsAll(before.nodes());
    assertThat(after.map().node("first-0").http()).isEqualTo("https://a.example:7411");
    assertThat(after)
        .usingRecursiveComparison()
        .ignoringFields("nodes", "stores")
        .isEqualTo(before);
    assertThat(config("a.example", "ledger-0").token()).isEqualTo(ledger.token());
    assertThat(ledger.folders().log()).isEqualTo("/log/nodes/ledger-0/log");
  }

  @Test
  void aPartnerThatHasYetToRestartTakesTheReplacedToken() throws IOException {
    init(TOPOLOGY, false);
    Grants partner = new Grants(config("a.example", "ledger-1").grants());
    assertThat(partner.authenticate("Bearer " + config("a.example", "ledger-0").token()))
        .isPresent();

    Deployment again = new Deployment(dir, dir.resolve("topology.json"), false);
    again.replaceToken("ledger-0");
    again.write();

    partner.admitNewNodeTokens(config("a.example", "ledger-1").grants());

    String next = "Bearer " + config("a.example", "ledger-0").token();
    assertThat(partner.authenticate(next)).map(Grant::name).contains("ledger-0");
  }

  @Test
  void oneStoreNodesStolenTokenIsShutOutWhileEveryOtherKeyStays() throws IOException {
    init(TOPOLOGY, false);
    String stolen = "Bearer " + config("a.example", "ledger-0").token();
    String neighbour = "Bearer " + config("a.example", "ledger-1").token();
    String ca = Layout.readClusterFile(dir).caPem();

    Deployment again = new Deployment(dir, dir.resolve("topology.json"), false);
    assertThatIllegalArgumentException().isThrownBy(() -> again.replaceToken("authority-0"));
    again.replaceToken("ledger-0");
    again.write();
    init(TOPOLOGY, false);

    Grants grants = new Grants(config("192.0.2.1", "authority-1").grants());
    assertThat(grants.authenticate(stolen)).isEmpty();
    assertThat(grants.authenticate("Bearer " + config("a.example", "ledger-0").token()))
        .isPresent();
    assertThat(grants.authenticate(neighbour)).isPresent();
    assertThat(Layout.readClusterFile(dir).caPem()).isEqualTo(ca);
  }

  @Test
  void onlyAuthorityNodesGetTheSealKeyAndItNeverChanges() throws IOException {
    init(TOPOLOGY, false);
    String key = config("192.0.2.1", "authority-1").sealKey();
    init(TOPOLOGY, false);
    init(TOPOLOGY, true);

    assertThat(config("a.example", "authority-0").sealKey()).isNotNull().isEqualTo(key);
    assertThat(dir.resolve("hosts/a.example/nodes/ledger-0/node.json"))
        .content()
        .doesNotContain("seal_key");

    Files.delete(KeysFile.in(dir));
    init(TOPOLOGY, true);
    assertThat(config("a.example", "authority-0").sealKey()).isEqualTo(key);

    Files.delete(KeysFile.in(dir));
    FileTrees.delete(dir.resolve("hosts"));
    init(TOPOLOGY, true);
    assertThat(config("a.example", "authority-0").sealKey()).isNotNull().isNotEqualTo(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"format\": 1, \"ca\": {\"cer", "\0\0\0\0", "{\"format\": 1}"})
  void newKeysReplaceADamagedKeysFileAndKeepTheSealKey(String damaged) throws IOException {
    init(TOPOLOGY, false);
    NodeConfig before = config("a.example", "authority-0");
    Files.writeString(KeysFile.in(dir), damaged);
    Files.writeString(dir.resolve("hosts/a.example/nodes/authority-0/node.json"), damaged);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> init(TOPOLOGY, false))
        .withMessageContainingAll("keys.json", "--new-keys");
    init(TOPOLOGY, true);
    init(TOPOLOGY, false);

    NodeConfig after = config("a.example", "authority-0");
    assertThat(after.token()).isNotEqualTo(before.token());
    assertThat(after.sealKey()).isNotNull().isEqualTo(before.sealKey());
  }

  static Stream<Arguments> edits() throws IOException {
    CertificateAuthority other = CertificateAuthority.create("other");
    return Stream.of(
        argumentSet("empty ca", "", "ca", Map.of()),
        argumentSet("no PEM", "/ca", "certificate_pem", "text"),
        argumentSet("bad base64", "/ca", "key_pem", other.keyPem().replace('M', '!')),
        argumentSet("swapped parts", "/ca", "key_pem", other.certificatePem()),
        argumentSet("another's key", "/ca", "key_pem", other.keyPem()),
        argumentSet("null token", "/node_tokens", "ledger-0", null),
        argumentSet("empty token", "/node_tokens", "ledger-0", ""),
        argumentSet("empty seal key", "", "seal_key", ""));
  }

  @ParameterizedTest
  @MethodSource("edits")
  void aBadlyEditedKeysFileCountsAsDamaged(String parent, String field, Object value)
      throws IOException {
    init(TOPOLOGY, false);
    NodeConfig before = config("a.example", "authority-0");
    JsonNode keys = Json.read(KeysFile.in(dir), JsonNode.class);
    ((ObjectNode) keys.at(parent)).putPOJO(field, value);
    Json.MAPPER.writeValue(KeysFile.in(dir).toFile(), keys);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> init(TOPOLOGY, false))
        .withMessageContainingAll("keys.json", field, "--new-keys");
    assertThat(config("a.example", "authority-0")).isEqualTo(before);
    init(TOPOLOGY, true);

    assertThat(config("a.example", "authority-0").sealKey()).isEqualTo(before.sealKey());
  }

  @Test
  void newKeysShutOutTheOldOnesButKeepTheCluster() throws IOException {
    init(TOPOLOGY, false);
    NodeConfig before = config("a.example", "ledger-0");
    Files.delete(KeysFile.in(dir));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> init(TOPOLOGY, false))
        .withMessageContaining("--new-keys");
    init(TOPOLOGY, true);

    NodeConfig after = config("a.example", "ledger-0");
    assertThat(after.cluster()).isEqualTo(before.cluster());
    assertThat(after.tls().caPem()).isNotEqualTo(before.tls().caPem());
    assertThat(after.token()).isNotEqualTo(before.token());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"ledger\"] | \"ledger-0\"] | ledger-1 must be on exactly one host",
        "\"authority-1\"] | \"authority-1\", \"ledger-0\"] | ledger-0 must be on exactly one host",
        "\"authority-1\"] | \"authority-1\", \"leger\"] | no node or store",
        "192.0.2.1 | a.example | two hosts",
        "192.0.2.1 | ../up | a DNS name or an IP address",
        "192.0.2.1 | b.example:80 | with no port",
        "/log | log | not an absolute path",
        "192.0.2.1 | 192.0.2.2 | addresses are fixed",
        "key-value | blob | of ledger are fixed",
        "\"ledger\": 2 | \"ledger\": 3 | of ledger are fixed"
      })
  void aBadChangeIsRefusedAndWritesNothing(String from, String to, String message)
      throws IOException {
    init(TOPOLOGY, false);
    ClusterFile before = Layout.readClusterFile(dir);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> init(TOPOLOGY.replace(from, to), false))
        .withMessageContaining(message);
    assertThat(Layout.readClusterFile(dir)).isEqualTo(before);
  }

  @Test
  void aStoresScheduleCanChange() throws IOException {
    init(TOPOLOGY, false);
    init(
        TOPOLOGY.replace(
            "\"copies\"", "\"schedules\": {\"ledger\": {\"purge_deadline_s\": 7200}}, \"copies\""),
        false);

    assertThat(config("a.example", "ledger-0").cluster().store("ledger").schedule().purgeDeadline())
        .hasHours(2);
  }

  @Test
  void theRelaysThatEarlierReleasesNamedAreIgnored() throws IOException {
    init(TOPOLOGY.replace("\"authority-1\"]", "\"authority-1\"], \"relay\": \"ledger-0\""), false);
    NodeConfig config = config("a.example", "ledger-1");
    ObjectNode written = Json.MAPPER.valueToTree(config);
    assertThat(written.has("relay")).isFalse();

    byte[] old = Json.MAPPER.writeValueAsBytes(written.put("relay", "ledger-0"));

    assertThat(Json.parse(old, NodeConfig.class)).isEqualTo(config);
  }

  @Test
  void aTokenThatWasAddedToABundleIsKept() throws IOException {
    init(TOPOLOGY, false);
    Grant rescue = Grant.of("rescue", Role.OPERATOR, "secret");
    edit("authority-0", file -> file.withArray("grants").addPOJO(rescue));

    init(TOPOLOGY, false);
    init(TOPOLOGY, false);

    assertThat(config("a.example", "authority-0").grants())
        .contains(rescue)
        .doesNotHaveDuplicates();
  }

  @Test
  void aLeaseThatWasTakenOutOfABundleDoesNotComeBack() throws IOException {
    String plain =
        TOPOLOGY
            .replace("\"copies\": 1", "\"copies\": 3")
            .replace("\"ledger\"], ", "\"ledger-1\"], ")
            .replace("\"authority-1\"", "\"authority-1\", \"ledger-0\"")
            .replace("\"authority-2\"", "\"authority-2\", \"ledger-2\"");
    String leased =
        plain.replace(
            "\"copies\"",
            "\"leases\": {\"ledger\": {\"seconds\": 5, \"use\": \"always\"}}, \"copies\"");
    init(leased, false);
    edit("ledger-1", file -> ((ObjectNode) file.at("/cluster/stores/0")).putNull("lease"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> init(leased, false))
        .withMessageContainingAll("ledger-1", "\"leases\"");
    init(plain, false);
    assertThat(config("a.example", "ledger-1").cluster().store("ledger").lease()).isNull();
  }

  private void edit(String node, Consumer<ObjectNode> change) throws IOException {
    Path file = NodeFolder.of(dir.resolve("hosts/a.example"), node).config();
    ObjectNode contents = Json.read(file, ObjectNode.class);
    change.accept(contents);
    Secrets.write(file, contents);
  }

  @Test
  void anAuthorityNodeMovesToANewHostAndInitKeepsItThere() throws IOException {
    init(TOPOLOGY, false);
    AuthorityEdits files = new AuthorityEdits(dir);
    NodeConfig refused = files.draft(List.of(), new AuthorityEdits.Site("a.example", null, null));
    NodeConfig draft = files.draft(List.of(), new AuthorityEdits.Site("b.example", "/srv/c", 9000));
    assertThat(draft.token()).isEqualTo(refused.token());
    assertThat(Layout.readClusterFile(dir).map().authority()).hasSize(3);

    for (int attempt = 0; attempt < 2; attempt++) {
      files.enter(draft);
      files.strike("authority-1");
    }

    assertThat(Json.read(HostFile.in(dir.resolve("hosts/b.example")), HostFile.class))
        .isEqualTo(new HostFile(HostFile.FORMAT, "b.example", "/srv/c", List.of("authority-3")));
    assertThat(files.find("authority-1")).isEmpty();
    NodeConfig ledger = config("a.example", "ledger-0");
    assertThat(ledger.cluster().authority())
        .extracting(NodeSpec::name)
        .containsExactly("authority-0", "authority-2", "authority-3");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> init(TOPOLOGY, false))
        .withMessageContaining("authority-3");

    init(
        TOPOLOGY
            .replace("\"192.0.2.1\"", "\"b.example\", \"dir\": \"/srv/c\"")
            .replace("authority-1", "authority-3"),
        false);

    assertThat(config("b.example", "authority-3").self()).isEqualTo(draft.self());
    assertThat(config("a.example", "ledger-0").grants())
        .containsExactlyInAnyOrderElementsOf(ledger.grants());
  }

  @Test
  void aBundleRunsOnlyWhereItBelongs() throws IOException {
    List<Deployment.Bundle> bundles = init(TOPOLOGY, false);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Layout.open(Path.of(bundles.get(0).path())))
        .withMessageContaining("belongs in /var/lib/cenotaph on a.example");
  }

  private List<Deployment.Bundle> init(String topology, boolean newKeys) throws IOException {
    Path file = Files.writeString(dir.resolve("topology.json"), topology);
    return new Deployment(dir, file, newKeys).write();
  }

  private NodeConfig config(String host, String node) {
    return NodeConfig.read(NodeFolder.of(dir.resolve("hosts").resolve(host), node).config());
  }

  private static X509Certificate parse(String pem) throws Exception {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(pem.getBytes(US_ASCII)));
  }
}
