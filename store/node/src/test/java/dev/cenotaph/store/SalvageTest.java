package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.StoreShards;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repair takes the rows from a node that the shard has left. */
class SalvageTest {
  @TempDir Path dir;

  @Test
  void aShardStartsEmptyOnlyOnceItsFormerNodeHasAnsweredAndElseGetsThatNodesLog() throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.BLOB, NO_TRIMMING)) {
      TestNode holder = shard.nodes.get(0);
      TestNode former = shard.nodes.get(1);
      shard.primary().put("ann", 0, 5);
      shard.primary().upload("bob", "scan", "large");
      shard.primary().put("gone", 0, 5);
      former.awaitCaughtUpWith(shard.primary());
      shard.close();
      shard.erased.add("gone");
      holder.loseDisk();
      holder.record.shard = null;
      holder.alone = true;
      holder.record.log = Optional.of(LogMark.newBuilder().setEpochId(9).setOffset(11).build());
      TestNode.delete(former.layout().data());
      former.record.shard = null;
      former.record.reachable = false;
      StoreShards.Builder map = StoreShards.newBuilder().setStore("main");
      map.addNodesBuilder().setName(former.name());
      map.addShardsBuilder().setMoved(true).addCopiesBuilder().setNode(holder.name());

      shard.start(holder);
      holder.host().learn(map.build());
      assertThatThrownBy(() -> holder.repair(RepairOptions.NONE))
          .hasMessageContaining("No answer from " + former.name());

      shard.start(former);
      former.host().learn(map.build());
      assertThat(holder.repair(RepairOptions.NONE).kept().node()).isEqualTo(former.name());
      assertThat(holder.keysOf("ann")).isEqualTo(keys(0, 5));
      assertThat(holder.keysOf("bob")).containsExactly("scan");
      assertThat(holder.count("gone")).isZero();
    }
  }
}
