package dev.cenotaph.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyTest {
  @TempDir Path dir;

  private Topology read(String json) throws IOException {
    return Topology.read(Files.writeString(dir.resolve("t.json"), json.replace('`', '"')));
  }

  @Test
  void anEmptyFileIsTheStandardCluster() throws IOException {
    assertThat(read("{}")).isEqualTo(Topology.standard());
    assertThat(Topology.standard().stores()).hasSize(14);
    assertThat(Ports.needed(Topology.standard())).isEqualTo(57);
  }

  @Test
  void replicasTakeAfterTheirPrimary() throws IOException {
    Topology topology = read("{`authority_nodes`: 5, `shards`: {`documents`: 3}}");
    assertThat(topology.authorityNodes()).isEqualTo(5);
    assertThat(topology.stores())
        .contains(
            new StoreSpec("documents-replica", StoreKind.BLOB, 3, "documents"),
            new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null));
  }

  @Test
  void oneNumberOfCopiesIsForEveryStoreThatMayHaveSeveral() throws IOException {
    Topology topology = read("{`copies`: 3}");
    assertThat(topology).isEqualTo(Topology.standard().withCopies(3));
    assertThat(topology.stores())
        .allMatch(store -> store.copies() == (store.primary() == null ? 3 : 1));
    assertThat(Ports.needed(topology)).isEqualTo(57 + 20 * Ports.PER_STORE_NODE);
  }

  @Test
  void copiesAndNodesMayBeChosenForEachStore() throws IOException {
    Topology topology =
        read("{`shards`: {`ledger`: 8}, `copies`: {`ledger`: 3}, `nodes`: {`ledger`: 4}}");
    assertThat(topology.places())
        .filteredOn(node -> "ledger".equals(node.store()))
        .extracting(PlannedNode::name)
        .containsExactly("ledger-0", "ledger-1", "ledger-2", "ledger-3");
    assertThat(topology.stores()).filteredOn(store -> store.copies() == 3).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {`authority_nodes`: 4}                          | must be 3 or 5
      {`authority`: 3}                                | unknown field
      {`shards`: {`legder`: 2}}                       | legder
      {`shards`: {`ledger`: 0}}                       | shards.ledger must be 1 to
      {`shards`: {`ledger`: null}}                    | shards.ledger must be 1 to
      {`shards`: {`ledger-replica-a`: 2}}             | number of shards of ledger
      {`copies`: 2}                                   | copies must be 1, 3, or a map
      {`copies`: `3`}                                 | copies must be 1, 3, or a map
      {`copies`: [3]}                                 | copies must be 1, 3, or a map
      {`copies`: {`ledger`: 0}}                       | copies.ledger must be 1 or 3
      {`copies`: {`legder`: 3}}                       | legder
      {`copies`: {`ledger-replica-a`: 3}}             | so it has one copy
      {`nodes`: {`ledger`: 0}}                        | nodes.ledger must be at least 1
      {`nodes`: {`legder`: 1}}                        | legder
      {`copies`: 3, `nodes`: {`ledger`: 2}}           | needs 3 to 3 nodes, not 2
      {`stores`: []}                                  | at least one store
      {`stores`: [null]}                              | holds a null
      {`stores`: [{`kind`: `blob`}]}                  | needs a name
      {`stores`: [{`name`: `a`}]}                     | needs a kind
      {`stores`: [{`name`: `../a`, `kind`: `blob`}]}  | lower-case letters
      {`stores`: [{`name`: `a`, `primary`: `a`}]}     | which is a replica
      {`stores`: [{`name`: `a`, `primary`: `b`}]}     | replica a names
      {`stores`: [{`name`: `a`, `kind`: `blob`}, {`name`: `a`, `kind`: `blob`}]} | two stores
      """)
  void aMistakeIsNamed(String json, String cause) {
    assertThatThrownBy(() -> read(json))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("t.json", cause);
  }
}
