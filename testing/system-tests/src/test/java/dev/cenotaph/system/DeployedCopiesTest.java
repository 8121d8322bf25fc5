package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.protocol.config.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three copies in a cluster from "cenotaph init", whose nodes call each other over TLS. */
class DeployedCopiesTest {
  private static final List<String> STORES = List.of("ledger", "notes");

  @Test
  void aNewStoreAndARaisedOneBothOutliveAHost(@TempDir Path root) throws IOException {
    try (Hosts hosts = new Hosts(root)) {
      hosts.zoned = true;
      Map<String, Integer> shards = Map.of("notes", 2);
      assertThat(hosts.initUnplaced(STORES, Map.of("shards", shards, "copies", Map.of("notes", 1))))
          .contains("ledger has three copies", "notes has one copy");
      installAll(hosts);
      ClusterFile first = hosts.cluster();
      try (CenotaphClient app = new CenotaphClient(first, first.tokens().writer());
          SteadyWriter ledger = new SteadyWriter(app.store("ledger"));
          SteadyWriter notes = new SteadyWriter(app.store("notes"))) {
        notes.awaitMore(50);
        assertThat(hosts.run(2, hosts.office(), "store", "copies", "notes", "3")).contains("init");
        assertThat(hosts.initUnplaced(STORES, Map.of("shards", shards, "copies", 3)))
            .contains("cenotaph store copies notes 3");
        hosts.run(0, hosts.office(), "store", "copies", "notes", "3");
        installAll(hosts);
        hosts.run(0, hosts.office(), "store", "copies", "notes", "3", "--wait");
        replaceANode(hosts, root.resolve("topology.json"));

        int lost =
            Hosts.ADDRESSES.indexOf(URI.create(first.map().node("notes-0").http()).getHost());
        LocalCluster.of(hosts.layout(lost)).killAll();
        FileTrees.delete(hosts.home(lost));
        for (SteadyWriter writer : List.of(ledger, notes)) {
          writer.awaitMore(50);
          writer.checkAllAreStored();
        }
        hosts.install(lost);
        hosts.run(0, hosts.home(lost), "up", "--wait");
        hosts.run(0, hosts.office(), "erase", "steady-0", "--yes", "--wait");
      }

      hosts.run(0, hosts.office(), "store", "retire", "notes", "--reason", "Done", "--yes");
      // A running node hears of it with its next barrier.
      soon().until(() -> hosts.run(0, hosts.home(0), "up", "--wait").contains("notes is retired"));
    }
  }

  /** Each other zone has a copy already, so the new node must be in the old one's. */
  private static void replaceANode(Hosts hosts, Path topology) throws IOException {
    String address = URI.create(hosts.cluster().map().node("ledger-0").http()).getHost();
    int host = Hosts.ADDRESSES.indexOf(address);
    hosts.run(
        0,
        hosts.office(),
        "node",
        "add",
        "ledger",
        "--yes",
        "--host",
        address,
        "--topology",
        topology.toString());
    hosts.install(host);
    soon()
        .until(
            () ->
                hosts.run(0, hosts.office(), "nodes").matches("(?s).*ledger-3 +ledger +serving.*"));
    assertThat(hosts.run(4, hosts.office(), "node", "drain", "ledger-1", "--yes"))
        .contains("zones");
    hosts.run(0, hosts.office(), "node", "drain", "ledger-0", "--yes", "--wait");
    hosts.run(0, hosts.home(host), "stop", "ledger-0");
    assertThat(hosts.initAgain(0)).contains("ledger-3").doesNotContain("ledger-0");
    hosts.copyBundle(host);
  }

  private static void installAll(Hosts hosts) throws IOException {
    for (int host = 0; host < 3; host++) {
      hosts.install(host);
    }
    for (int host = 0; host < 3; host++) {
      hosts.run(0, hosts.home(host), "up", "--wait");
    }
  }
}
