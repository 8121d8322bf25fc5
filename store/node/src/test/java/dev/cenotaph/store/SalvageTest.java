package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.StoreShards;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  @Test
  void aFormerNodeKeepsALogThatContinuesNoDataOfItsOwnAndARepairAddsIt() throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, TestNode.EAGER_TRIMMING)) {
      TestNode holder = shard.nodes.get(0);
      TestNode former = shard.nodes.get(1);
      shard.primary().put("ann", 0, 100);
      former.store().backup().get();
      former.store().backup().get();
      until(() -> former.store().status().logStartOffset() > 0);
      holder.awaitCaughtUpWith(shard.primary());
      holder.close();
      shard.primary().put("ann", 100, 101);
      former.awaitCaughtUpWith(shard.primary());
      shard.close();
      TestNode.delete(holder.layout().writes());
      holder.record.shard = null;
      holder.alone = true;
      TestNode.delete(former.layout().data());
      TestNode.delete(former.layout().backups());
      former.record.shard = null;
      former.record.reachable = false;
      StoreShards.Builder map = StoreShards.newBuilder().setStore("main");
      map.addNodesBuilder().setName(former.name());
      map.addShardsBuilder().setMoved(true).addCopiesBuilder().setNode(holder.name());
      TestNode.copy(holder.layout().data(), dir.resolve("data"));
      shard.start(holder, former);
      holder.host().learn(map.build());
      former.host().learn(map.build());

      holder.repair(new RepairOptions(holder.name(), List.of()));
      assertThat(former.store().whyIrreplaceable()).contains("lacks some of its rows");

      holder.loseDisk();
      Files.createDirectories(holder.home());
      TestNode.copy(dir.resolve("data"), holder.layout().data());
      shard.start(holder);
      holder.host().learn(map.build());
      holder.repair(RepairOptions.NONE);
      assertThat(holder.keysOf("ann")).isEqualTo(keys(0, 101));
      assertThat(former.store().whyIrreplaceable()).isNull();
    }
  }

  @Test
  void aChildTakesItsRowsFromAParentThatAFormerNodeHasKept() throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING)) {
      TestNode holder = shard.nodes.get(0);
      TestNode former = shard.nodes.get(1);
      shard.primary().put("ann", 0, 5);
      former.awaitCaughtUpWith(shard.primary());
      shard.close();
      holder.loseDisk();
      holder.record.shard = null;
      holder.record.reachable = false;
      holder.alone = true;
      holder.childRecord.log = Optional.of(LogMark.newBuilder().setEpochId(9).setOffset(5).build());
      former.record.shard = null;
      former.record.reachable = false;
      // Since the former node's files were written, ann's half was split off and both have moved.
      StoreShards.Builder map = StoreShards.newBuilder().setStore("main");
      map.addNodesBuilder().setName(former.name());
      for (int half = 0; half < 2; half++) {
        String node = half == 0 ? shard.nodes.get(2).name() : holder.name();
        map.addShardsBuilder()
            .setShard(half)
            .setVersion(9)
            .setModulus(2)
            .setMoved(true)
            .addCopiesBuilder()
            .setNode(node);
        map.getTableBuilder().addRowsBuilder().setModulus(2);
      }
      shard.start(holder, former);
      holder
          .host()
          .reportTo(
              report ->
                  PlaceRuling.newBuilder().setKind(PlaceRuling.Kind.HOLD).setShards(2).build());
      holder.host().learn(map.build());
      until(() -> holder.host().copy(1) != null);
      Store child = holder.host().copy(1);
      until(() -> String.valueOf(child.status().notServing()).contains("may be lost"));

      var options = new RepairOptions(null, List.of(shard.nodes.get(2).name()));
      assertThat(child.acceptLoss(options).get().kept().node()).isEqualTo(former.name());

      until(() -> child.status().notServing() == null);
      assertThat(child.count(List.of("ann"), () -> true).get()).containsExactly(5);
    }
  }
}
