package dev.cenotaph.kafka.connector;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * The partitions that have lost records which this hub had read. It outlasts a {@link Cleaner},
 * since the outage before an unclean election ends one. Thread-safe.
 */
final class Cuts {
  private record Log(Uuid topicId, TopicPartition partition) {}

  private final Map<Log, OffsetAndMetadata> read = new HashMap<>();
  private final Map<Log, Long> formerEnds = new HashMap<>();

  /** The log must have been read through {@code end}. */
  synchronized void compare(TopicPartition partition, PartitionLog log, long end) {
    Log key = new Log(log.topicId, partition);
    OffsetAndMetadata before = read.get(key);
    if (before != null && Math.min(end, log.reachOf(before)) < before.offset()) {
      formerEnds.merge(key, before.offset(), Math::max);
      read.remove(key);
    }
    log.afterLastRecord().ifPresent(place -> read.put(key, place));
  }

  /** Whether an offset that the log has, or will give out, once belonged to another record. */
  synchronized boolean reusesOffsets(TopicPartition partition, PartitionLog log) {
    return formerEnds.getOrDefault(new Log(log.topicId, partition), 0L) > log.first();
  }
}
