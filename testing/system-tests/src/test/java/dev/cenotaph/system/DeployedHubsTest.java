package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.hub.service.ServiceAddress;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeployedHubsTest {
  private static final List<String> STORES = List.of("ledger");

  @Test
  void aDeployedClusterGainsHubsAndAServiceOverTls(@TempDir Path root) throws IOException {
    try (Hosts hosts = new Hosts(root);
        ServiceServer services = new ServiceServer()) {
      hosts.initUnplaced(STORES, Map.of("copies", 1));
      installAll(hosts);
      awaitServing(hosts);
      hosts.initUnplaced(STORES, Map.of("copies", 1, "hubs", 2));
      installAll(hosts);
      List<NodeSpec> hubs = hosts.cluster().map().hubs();
      assertThat(hubs).map(hub -> URI.create(hub.http()).getHost()).doesNotHaveDuplicates();
      for (NodeSpec member : hosts.cluster().map().authority()) {
        hosts.run(0, home(hosts, member), "stop", member.name());
        hosts.run(0, home(hosts, member), "start", member.name(), "--wait");
      }
      awaitServing(hosts);

      MemoryService crm = services.service("crm");
      crm.plant("ann", 1);
      crm.plant("bo", 1);
      for (NodeSpec hub : hubs) {
        Json.MAPPER.writeValue(
            Hubs.storesFolder(hub).resolve("crm.json").toFile(),
            new ServiceAddress(services.url("crm"), ServiceServer.TOKEN));
      }
      hosts.run(
          0,
          hosts.office(),
          "store",
          "add",
          "crm",
          "--kind",
          "service",
          "--level",
          "fenced",
          "--hub",
          "hub-0");
      assertThat(hosts.run(0, hosts.office(), "export", "ann")).contains("\"store\":\"crm\"");
      hosts.run(0, hosts.office(), "erase", "ann", "--yes", "--wait");
      // It would take the store at once if it could not see hub-0 over TLS.
      HttpApi api = new HttpApi(hosts.cluster(), hosts.cluster().tokens().operator());
      soon().until(() -> api.storeStatus("hub-1").at("/stores/0/hub").asText().equals("hub-0"));

      hosts.run(0, home(hosts, hubs.get(0)), "stop", "hub-0");
      hosts.run(0, hosts.office(), "erase", "bo", "--yes", "--wait");
      assertThat(crm.rows("ann")).isEmpty();
      assertThat(crm.rows("bo")).isEmpty();
    }
  }

  private static void installAll(Hosts hosts) throws IOException {
    for (int host = 0; host < Hosts.ADDRESSES.size(); host++) {
      hosts.install(host);
    }
  }

  private static void awaitServing(Hosts hosts) {
    HttpApi api = new HttpApi(hosts.cluster(), hosts.cluster().tokens().operator());
    for (NodeSpec node : hosts.cluster().nodes()) {
      soon().ignoreExceptions().untilAsserted(() -> api.checkReady(node.name()));
    }
  }

  private static Path home(Hosts hosts, NodeSpec node) {
    return hosts.home(Hosts.ADDRESSES.indexOf(URI.create(node.http()).getHost()));
  }
}
