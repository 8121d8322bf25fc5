package dev.cenotaph.kafka.connector;

import dev.cenotaph.kafka.Label;
import dev.cenotaph.kafka.Receipt.Mark;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Looks for partitions' next records from one offset each. */
record Edges(Consumer<Void, Void> consumer) {
  static final int BYTES_PER_FETCH = 16 << 10;

  private static final Duration POLL = Duration.ofMillis(100);

  /** It gives up on the rest once no partition has answered for this long. */
  private static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * @param closed what the record's header calls closed, or nothing if it has no header
   */
  record Edge(Mark record, String closed) {}

  /**
   * @param passed how far a partition was read with no record
   * @param outOfRange the partitions whose leader's log does not reach the offset, or begins later
   */
  record Seen(
      Map<TopicPartition, Edge> next,
      Map<TopicPartition, Long> passed,
      Set<TopicPartition> outOfRange) {}

  Seen at(Map<TopicPartition, Long> offsets) {
    return between(offsets, Map.of());
  }

  /** It stops looking in a partition that has no record before its offset in {@code ends}. */
  Seen between(Map<TopicPartition, Long> offsets, Map<TopicPartition, Long> ends) {
    Seen seen = new Seen(new HashMap<>(), new HashMap<>(), new HashSet<>());
    Set<TopicPartition> left = new HashSet<>(offsets.keySet());
    consumer.assign(left);
    offsets.forEach(consumer::seek);
    long heardAt = System.nanoTime();
    while (!left.isEmpty() && System.nanoTime() - heardAt < QUIET_NANOS) {
      Set<TopicPartition> answered = poll(seen);
      if (!answered.isEmpty()) {
        for (TopicPartition one : answered) {
          Long passed = seen.passed.get(one);
          if (seen.next.containsKey(one)
              || seen.outOfRange.contains(one)
              || passed == null
              || passed >= ends.getOrDefault(one, Long.MAX_VALUE)) {
            left.remove(one);
          }
        }
        // A partition that was only paused would keep its half-unpacked batch.
        consumer.assign(left);
        heardAt = System.nanoTime();
      }
    }
    consumer.assign(List.of());
    return seen;
  }

  private Set<TopicPartition> poll(Seen seen) {
    try {
      ConsumerRecords<Void, Void> records = consumer.poll(POLL);
      records
          .nextOffsets()
          .forEach(
              (partition, next) -> {
                if (records.records(partition).isEmpty()) {
                  seen.passed.put(partition, next.offset());
                } else {
                  seen.next.put(partition, edgeOf(records.records(partition).get(0)));
                }
              });
      return records.nextOffsets().keySet();
    } catch (LogTruncationException e) {
      return e.partitions();
    } catch (OffsetOutOfRangeException e) {
      seen.outOfRange.addAll(e.partitions());
      return e.partitions();
    }
  }

  private static Edge edgeOf(ConsumerRecord<?, ?> record) {
    Label label = Label.of(record.headers());
    return new Edge(
        new Mark(record.offset(), record.timestamp()), label == null ? "" : label.closed());
  }
}
