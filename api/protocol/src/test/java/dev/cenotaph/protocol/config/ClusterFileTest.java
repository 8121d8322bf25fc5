package dev.cenotaph.protocol.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterFileTest {
  private static final List<StoreSpec> STORES =
      List.of(
          store("plain", 2),
          store("three", 1).withCopies(3, 0),
          store("even", 4).withCopies(3, 0),
          store("wide", 4).withCopies(3, 6),
          store("dense", 8).withCopies(3, 3),
          store("packed", 8).withCopies(1, 2));
  private static final ClusterFile FILE =
      new ClusterFile(
          ClusterFile.FORMAT,
          "id",
          STORES,
          STORES.stream().flatMap(ClusterFileTest::nodesOf).toList(),
          new ClusterFile.Tokens("o", "a", "w"),
          null);

  private static StoreSpec store(String name, int shards) {
    return new StoreSpec(name, StoreKind.KEY_VALUE, shards, null);
  }

  private static Stream<NodeSpec> nodesOf(StoreSpec store) {
    return IntStream.range(0, store.nodeCount())
        .mapToObj(
            n -> new NodeSpec(store.nodeName(n), store.name(), n, "", "h:1", List.of(), "", ""));
  }

  @Test
  void copiesAndNodesSurviveTheFile() throws IOException {
    assertThat(Json.parse(Json.MAPPER.writeValueAsBytes(FILE), ClusterFile.class)).isEqualTo(FILE);
  }

  /** The client of 0.3.0 refuses a file with a field that it does not know. */
  @Test
  void itHasOnlyTheFieldsThatTheOldestClientReads() {
    JsonNode json = Json.MAPPER.valueToTree(FILE);
    assertThat(fields(json))
        .containsOnly("format", "cluster_id", "stores", "nodes", "tokens", "ca_pem");
    assertThat(json.get("stores"))
        .flatMap(ClusterFileTest::fields)
        .containsOnly("name", "kind", "shards", "primary", "lease", "schedule", "copies", "nodes");
    assertThat(json.get("nodes"))
        .flatMap(ClusterFileTest::fields)
        .containsOnly(
            "name", "store", "shard", "http", "rpc", "frames", "raft", "data_dir", "pid_file");
  }

  @Test
  void anEarlierReleasesFileGivesItsCopiesByTheNodesRaftAddresses() throws IOException {
    JsonNode json = Json.MAPPER.valueToTree(FILE);
    json.get("stores").forEach(store -> ((ObjectNode) store).remove(List.of("copies", "nodes")));
    for (JsonNode node : json.get("nodes")) {
      if (FILE.map().store(node.get("store").asText()).copies() > 1) {
        ((ObjectNode) node).putArray("raft").add(node.get("rpc"));
      }
    }

    assertThat(Json.parse(Json.MAPPER.writeValueAsBytes(json), ClusterFile.class)).isEqualTo(FILE);
  }

  @Test
  void aLaterFormatIsNamedAsTheCause() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> Json.parse("{\"format\": 2, \"more\": 1}".getBytes(UTF_8), ClusterFile.class))
        .withMessageContaining("format");
  }

  private static List<String> fields(JsonNode object) {
    return object.propertyStream().map(field -> field.getKey()).toList();
  }
}
