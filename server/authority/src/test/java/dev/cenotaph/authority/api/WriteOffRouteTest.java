package dev.cenotaph.authority.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.ShardState;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteOffRouteTest {
  @Test
  void copiesThatAreNotInSyncDoNotStandInForTheOneThatIs() {
    ShardState.Builder shard = ShardState.newBuilder();
    List.of("kv-0", "kv-1", "kv-2").forEach(node -> shard.addCopiesBuilder().setNode(node));
    shard.addInSyncBuilder().setNode("kv-0");
    assertThat(WriteOffRoute.holdsAlone(shard.build(), "kv-0")).isTrue();
    assertThat(WriteOffRoute.holdsAlone(shard.build(), "kv-1")).isFalse();

    shard.addInSyncBuilder().setNode("kv-1");
    assertThat(WriteOffRoute.holdsAlone(shard.build(), "kv-0")).isFalse();

    shard.getCopiesBuilder(1).setWrittenOff(true);
    assertThat(WriteOffRoute.holdsAlone(shard.build(), "kv-0")).isTrue();
  }
}
