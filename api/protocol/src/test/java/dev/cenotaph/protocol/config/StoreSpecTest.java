package dev.cenotaph.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoreSpecTest {
  private static StoreSpec ledger(int shards) {
    return new StoreSpec("ledger", StoreKind.KEY_VALUE, shards, null);
  }

  @Test
  void everyShardHasItsCopiesOnDifferentNodesAndEveryNodeHasOne() {
    for (int shards = 1; shards <= 24; shards++) {
      for (int copies : List.of(1, 3)) {
        for (int nodes = copies; nodes <= shards * copies; nodes++) {
          StoreSpec spec = ledger(shards).withCopies(copies, nodes);
          assertThat(spec.nodeCount()).isEqualTo(nodes);
          for (int shard = 0; shard < shards; shard++) {
            assertThat(spec.nodesOf(shard)).as("%s", spec).hasSize(copies).doesNotHaveDuplicates();
          }
          assertThat(IntStream.range(0, nodes).mapToObj(spec::shardsOn))
              .as("%s", spec)
              .noneMatch(List::isEmpty);
        }
      }
    }
  }

  @Test
  void raisingTheCopiesLeavesEachShardsFirstCopyWhereItIs() {
    for (int shards = 1; shards <= 24; shards++) {
      StoreSpec raised = ledger(shards).withCopies(3, 0);
      for (int shard = 0; shard < shards; shard++) {
        assertThat(raised.nodesOf(shard)).startsWith(shard);
      }
    }
  }

  /** Copies are on disk where this puts them, so it can never change. */
  @Test
  void thePlacementIsFixed() {
    assertThat(IntStream.range(0, 4).mapToObj(ledger(4).withCopies(3, 0)::nodesOf))
        .containsExactly(List.of(0, 1, 2), List.of(1, 2, 3), List.of(2, 3, 0), List.of(3, 0, 1));
    assertThat(IntStream.range(0, 2).mapToObj(ledger(2).withCopies(3, 6)::nodesOf))
        .containsExactly(List.of(0, 2, 4), List.of(1, 3, 5));
  }

  @Test
  void aStoreThatAnEarlierReleaseWroteWithoutItsCopiesHasOne() throws IOException {
    ObjectNode json = Json.MAPPER.valueToTree(ledger(4));
    json.remove("copies");

    assertThat(Json.MAPPER.treeToValue(json, StoreSpec.class)).isEqualTo(ledger(4));
  }

  @Test
  void copiesAndNodesSurviveJson() throws IOException {
    for (StoreSpec spec :
        List.of(ledger(4), ledger(1).withCopies(3, 0), ledger(4).withCopies(3, 6))) {
      assertThat(Json.parse(Json.MAPPER.writeValueAsBytes(spec), StoreSpec.class)).isEqualTo(spec);
    }
  }

  @Test
  void aReplicaOrAnExternalStoreHasOneCopy() {
    for (StoreSpec spec :
        List.of(
            new StoreSpec("copy", StoreKind.KEY_VALUE, 4, "ledger"),
            new StoreSpec("bank", StoreKind.EXTERNAL, 4, null))) {
      assertThatThrownBy(() -> spec.withCopies(3, 0)).hasMessageContaining("one copy");
    }
  }

  @Test
  void ofThoseOnlyAReplicaMayHaveFewerNodesThanShards() {
    var bank = new StoreSpec("bank", StoreKind.EXTERNAL, 4, null);
    StoreSpec replica = new StoreSpec("copy", StoreKind.KEY_VALUE, 4, "ledger").withCopies(1, 2);

    assertThatThrownBy(() -> bank.withCopies(1, 2)).hasMessageContaining("one node for each");
    assertThat(replica.shardsOn(1)).containsExactly(1, 3);
    assertThat(replica.firstNodeOf(3)).isEqualTo("copy-1");
  }
}
