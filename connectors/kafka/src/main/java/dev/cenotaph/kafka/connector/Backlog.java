package dev.cenotaph.kafka.connector;

import com.google.common.collect.Sets;
import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;

/** The partitions that the hub has yet to read up to some ends, however slowly that goes. */
final class Backlog {
  private static final long STALLED_NANOS = Duration.ofSeconds(30).toNanos();

  private final Map<TopicPartition, Long> ends;
  private final ToLongFunction<TopicPartition> read;
  private final LongSupplier nanos;
  private long movedAt;

  Backlog(Map<TopicPartition, Long> ends, ToLongFunction<TopicPartition> read, LongSupplier nanos) {
    this.ends = new HashMap<>(ends);
    this.read = read;
    this.nanos = nanos;
    movedAt = nanos.getAsLong();
    dropFinished(ends.keySet());
  }

  boolean isEmpty() {
    return ends.isEmpty();
  }

  /**
   * Under a quota a partition may wait long for its turn, so it throws only if all have stalled.
   */
  void moved(Set<TopicPartition> partitions) throws StoreFailure {
    if (dropFinished(partitions)) {
      movedAt = nanos.getAsLong();
    } else if (nanos.getAsLong() - movedAt > STALLED_NANOS) {
      throw new StoreFailure(
          "Kafka gives no records of " + ends.keySet().iterator().next(), /* timedOut= */ true);
    }
  }

  /** False if none of these was awaited. */
  private boolean dropFinished(Set<TopicPartition> partitions) {
    List<TopicPartition> awaited = List.copyOf(Sets.intersection(partitions, ends.keySet()));
    for (TopicPartition one : awaited) {
      ends.computeIfPresent(one, (same, end) -> read.applyAsLong(one) < end ? end : null);
    }
    return !awaited.isEmpty();
  }
}
