package dev.cenotaph.kafka.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final TopicPartition ONE = new TopicPartition("jobs", 0);
  private static final TopicPartition OTHER = new TopicPartition("jobs", 1);

  private final Map<TopicPartition, Long> read = new HashMap<>();
  private long nanos;
  private final Backlog backlog =
      new Backlog(Map.of(ONE, 3L, OTHER, 3L), one -> read.getOrDefault(one, 0L), () -> nanos);

  @Test
  void eachPartitionMayWaitLongForItsTurn() throws StoreFailure {
    for (TopicPartition partition : new TopicPartition[] {ONE, OTHER, OTHER, OTHER, ONE, ONE}) {
      assertThat(backlog.isEmpty()).isFalse();
      readOneSlowly(partition);
    }
    assertThat(backlog.isEmpty()).isTrue();
  }

  @Test
  void newRecordsOfAFinishedPartitionHideNoStall() throws StoreFailure {
    for (int i = 0; i < 4; i++) {
      readOneSlowly(ONE);
    }
    assertThatThrownBy(() -> readOneSlowly(ONE)).hasMessageContaining("no records of jobs-1");
  }

  private void readOneSlowly(TopicPartition partition) throws StoreFailure {
    nanos += Duration.ofSeconds(20).toNanos();
    backlog.moved(Set.of());
    read.merge(partition, 1L, Long::sum);
    backlog.moved(Set.of(partition));
  }
}
