package dev.cenotaph.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.bench.Fixtures;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.bench.workload.Stores;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthTest {
  private final Stores stores = new Stores(Fixtures.cluster(5, 3));
  private final RunClock clock = new RunClock();
  private final Health health = new Health(stores, clock);

  @Test
  void onlyAShardWithFewerThanTwoCopiesIsExcused() {
    int first = stores.nodeNumber("ledger-0");
    int second = stores.nodeNumber("ledger-2");
    health.begin(first);
    health.begin(first);
    health.begin(stores.nodeNumber("authority-0"));
    assertThat(excusedSince(0)).isEmpty();

    health.begin(second);
    List<String> both =
        List.of("shard 0 of ledger", "shard 0 of ledger-replica-a", "shard 0 of ledger-replica-b");
    health.end(first);
    assertThat(excusedSince(clock.nowUs())).containsExactlyInAnyOrderElementsOf(both);

    health.end(second);
    assertThat(excusedSince(0)).containsExactlyInAnyOrderElementsOf(both);
    assertThat(excusedSince(clock.nowUs())).isEmpty();
  }

  @Test
  void faultsOneAfterTheOtherExcuseNothing() {
    for (int node : stores.shards(stores.number("search")).get(0).nodes()) {
      health.begin(node);
      health.end(node);
    }
    assertThat(excusedSince(0)).isEmpty();
    assertThat(health.disturbances()).hasSize(3);
  }

  @Test
  void aReplicaHasOneCopy() {
    health.begin(stores.nodeNumber("warehouse-replica-0"));
    assertThat(excusedSince(0)).containsExactly("shard 0 of warehouse-replica");
  }

  private List<String> excusedSince(long timeUs) {
    return stores.shards().stream()
        .filter(shard -> health.excusedSince(shard, timeUs))
        .map((Shard shard) -> stores.name(shard))
        .toList();
  }
}
