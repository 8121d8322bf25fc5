package dev.cenotaph.kafka.connector;

import dev.cenotaph.kafka.Label;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Looks at what partitions have at one offset each. */
record Edges(Consumer<ByteBuffer, ByteBuffer> consumer) {
  static final int BYTES_PER_FETCH = 16 << 10;

  private static final Duration POLL = Duration.ofMillis(100);

  /** It gives up on the rest once no partition has answered for this long. */
  private static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * @param closed what the next record's header calls closed, or nothing if it has no header
   * @param outOfRange the partitions whose leader's log does not reach the offset, or begins later
   */
  record Seen(Map<TopicPartition, String> closed, Set<TopicPartition> outOfRange) {}

  Seen at(Map<TopicPartition, Long> offsets) {
    Seen seen = new Seen(new HashMap<>(), new HashSet<>());
    consumer.assign(offsets.keySet());
    offsets.forEach(consumer::seek);
    long heardAt = System.nanoTime();
    while (seen.closed.size() + seen.outOfRange.size() < offsets.size()
        && System.nanoTime() - heardAt < QUIET_NANOS) {
      Set<TopicPartition> answered = poll(seen);
      if (!answered.isEmpty()) {
        consumer.pause(answered);
        heardAt = System.nanoTime();
      }
    }
    consumer.assign(List.of());
    return seen;
  }

  private Set<TopicPartition> poll(Seen seen) {
    try {
      ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(POLL);
      for (TopicPartition partition : records.partitions()) {
        Label label = Label.of(records.records(partition).get(0).headers());
        seen.closed.put(partition, label == null ? "" : label.closed());
      }
      return records.partitions();
    } catch (LogTruncationException e) {
      return e.partitions();
    } catch (OffsetOutOfRangeException e) {
      seen.outOfRange.addAll(e.partitions());
      return e.partitions();
    }
  }
}
