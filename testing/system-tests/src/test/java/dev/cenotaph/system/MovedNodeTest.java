package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Nodes start at new addresses, and no other node's or client's file changes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MovedNodeTest {
  private static final String NEW_HOST = "127.0.0.2";

  private TestCluster cluster;

  @BeforeAll
  void up(@TempDir Path dir) throws IOException {
    List<StoreSpec> stores =
        List.of(
            new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null).withCopies(3, 0),
            new StoreSpec("notes", StoreKind.KEY_VALUE, 1, null),
            new StoreSpec("notes-copy", StoreKind.KEY_VALUE, 1, "notes"));
    cluster = TestCluster.up(dir, new Topology(3, stores));
  }

  @AfterAll
  void down() {
    cluster.close();
  }

  @Test
  void allThreeCopiesMoveInTurnWhileAnAppWrites() throws IOException {
    try (CenotaphClient client = cluster.client(cluster.tokens.writer());
        SteadyWriter writer = new SteadyWriter(client.store("ledger"))) {
      for (String node : List.of("ledger-0", "ledger-1", "ledger-2")) {
        awaitInSync();
        move(node);
        writer.awaitMore(20);
      }
      awaitInSync();
      writer.checkAllAreStored();
    }
  }

  @Test
  void anOnlyCopyIsFoundByItsReplicaByTheAuthorityAndFromOldFiles() throws IOException {
    move("notes-0");

    try (CenotaphClient client = cluster.client(cluster.tokens.writer())) {
      assertThat(put(client, "notes", "ann")).isInstanceOf(Outcome.Accepted.class);
    }
    cluster.awaitCount("notes-copy-0", "ann", 1);
    assertThat(cluster.look("/v1/subjects/ann/export").expect(200).body()).contains("\"notes\"");
    Path dir = cluster.layout.dir();
    Run.cenotaph(dir, List.of("backup", "notes-0", "--dir", dir.toString())).expect(0);
    assertThat(Run.cenotaph(dir, List.of("status", "--dir", dir.toString())).expect(0))
        .containsPattern("notes-0 +http://" + NEW_HOST + ":[0-9]+ +serving");
    cluster.awaitComplete(cluster.erase("ann"));
  }

  @Test
  void aClientNeedsOneAuthorityNodeAndOnlyAtFirst() throws IOException {
    List<String> seed = List.of(cluster.layout.spec("authority-2").rpc());
    try (CenotaphClient operator = CenotaphClient.connect(seed, cluster.tokens.operator(), null)) {
      operator.store("notes");
      cluster.processes.stop("authority-2");

      soon()
          .ignoreExceptions()
          .until(() -> operator.authority().subject("bo").join().getGeneration() == 1);
    } finally {
      cluster.restart("authority-2");
    }
  }

  /** Changes the node's own address in its own file, as its new host's bundle would. */
  private void move(String node) throws IOException {
    cluster.processes.stop(node);
    NodeSpec old = cluster.layout.spec(node);
    Path file = cluster.layout.folder(node).config();
    String config =
        Files.readString(file).replaceFirst("(\"bind\" *: *\")[0-9.]+", "$1" + NEW_HOST);
    for (String port : List.of(URI.create(old.http()).getAuthority(), old.rpc(), old.frames())) {
      config = config.replace(port + '"', port.replace("127.0.0.1", NEW_HOST) + '"');
    }
    Files.writeString(file, config);
    cluster.node(node).start();
    String http = old.http().replace("127.0.0.1", NEW_HOST);
    soon().until(() -> cluster.look("/v1/shards").json().findValuesAsText("http").contains(http));
    soon().until(() -> cluster.look("/v1/nodes").items().stream().allMatch(this::serves));
  }

  private boolean serves(JsonNode node) {
    return node.get("state").asText().equals("serving");
  }

  private void awaitInSync() {
    soon().until(() -> !cluster.look("/v1/shards").body().contains("\"in_sync\":false"));
  }

  private static Outcome put(CenotaphClient client, String store, String subject) {
    Write write = Write.put(subject, 1, "key", ByteString.copyFromUtf8("value"));
    return client.store(store).tryWrite(write).join();
  }
}
