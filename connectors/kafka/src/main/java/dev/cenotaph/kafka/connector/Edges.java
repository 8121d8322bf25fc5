package dev.cenotaph.kafka.connector;

import dev.cenotaph.kafka.Label;
import dev.cenotaph.kafka.Receipt.Mark;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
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

  /** The rest waits for the next look, so that reports go on. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(20).toNanos();

  /**
   * @param closed what the record's header calls closed, or nothing if it has no header
   */
  record Edge(Mark record, String closed) {}

  /**
   * @param passed how far a partition was read with no such record
   * @param outOfRange the partitions whose leader's log does not reach the offset, or begins later
   */
  record Seen(
      Map<TopicPartition, Edge> next,
      Map<TopicPartition, Long> passed,
      Set<TopicPartition> outOfRange) {}

  Seen at(Map<TopicPartition, Long> offsets) {
    return between(offsets, Map.of(), record -> true);
  }

  /** It stops looking in a partition that has no such record before its offset in {@code ends}. */
  Seen between(
      Map<TopicPartition, Long> offsets,
      Map<TopicPartition, Long> ends,
      Predicate<ConsumerRecord<?, ?>> wanted) {
    Seen seen = new Seen(new HashMap<>(), new HashMap<>(), new HashSet<>());
    Set<TopicPartition> left = new HashSet<>(offsets.keySet());
    consumer.assign(left);
    offsets.forEach(consumer::seek);
    long began = System.nanoTime();
    long heardAt = began;
    while (!left.isEmpty()
        && System.nanoTime() - heardAt < QUIET_NANOS
        && heardAt - began < LONGEST_NANOS) {
      int asked = left.size();
      try {
        ConsumerRecords<Void, Void> records = consumer.poll(POLL);
        for (var next : records.nextOffsets().entrySet()) {
          TopicPartition partition = next.getKey();
          long passed = next.getValue().offset();
          var found = records.records(partition).stream().filter(wanted).findFirst();
          found.ifPresentOrElse(
              record -> seen.next.put(partition, edgeOf(record)),
              () -> seen.passed.put(partition, passed));
          if (found.isPresent() || passed >= ends.getOrDefault(partition, Long.MAX_VALUE)) {
            left.remove(partition);
          }
          heardAt = System.nanoTime();
        }
      } catch (LogTruncationException e) {
        left.removeAll(e.partitions());
      } catch (OffsetOutOfRangeException e) {
        seen.outOfRange.addAll(e.partitions());
        left.removeAll(e.partitions());
      }
      if (left.size() < asked) {
        // A partition that was only paused would keep its half-unpacked batch.
        consumer.assign(left);
        heardAt = System.nanoTime();
      }
    }
    consumer.assign(List.of());
    return seen;
  }

  private static Edge edgeOf(ConsumerRecord<?, ?> record) {
    Label label = Label.of(record.headers());
    return new Edge(
        new Mark(record.offset(), record.timestamp()), label == null ? "" : label.closed());
  }
}
