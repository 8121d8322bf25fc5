package dev.cenotaph.kafka;

import dev.cenotaph.gate.HubGate;
import dev.cenotaph.gate.HubGate.Reading;
import dev.cenotaph.gate.StreamGate;
import dev.cenotaph.kafka.KafkaGate.Incoming;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One gated poll. The gate is asked afterwards, since the consumer fetches records early. */
final class Screening<K, V> {
  /** {@code subject} is an index among those that are asked about, or -1 if nobody can tell. */
  private record Seen<K, V>(ConsumerRecord<K, V> record, int subject, @Nullable Label label) {}

  private final StreamGate gate;
  private final Consumer<K, V> consumer;
  private final Function<ConsumerRecord<K, V>, @Nullable String> subjectOf;
  private final List<String> subjects = new ArrayList<>();
  private final List<Reading> readings = new ArrayList<>();

  Screening(
      StreamGate gate,
      Consumer<K, V> consumer,
      Function<ConsumerRecord<K, V>, @Nullable String> subjectOf) {
    this.gate = gate;
    this.consumer = consumer;
    this.subjectOf = subjectOf;
  }

  Polled<K, V> poll(Duration timeout) {
    ConsumerRecords<K, V> polled = consumer.poll(timeout);
    try {
      return screen(polled);
    } catch (RuntimeException | Error e) {
      for (TopicPartition partition : polled.partitions()) {
        consumer.seek(partition, at(polled.records(partition).get(0)));
      }
      throw e;
    }
  }

  private Polled<K, V> screen(ConsumerRecords<K, V> polled) {
    Map<TopicPartition, List<Seen<K, V>>> seen = new HashMap<>();
    for (TopicPartition partition : polled.partitions()) {
      seen.put(partition, owners(polled.records(partition)));
    }
    while (readings.size() < subjects.size()) {
      int end = Math.min(subjects.size(), readings.size() + HubGate.MOST_PER_CALL);
      readings.addAll(gate.read(subjects.subList(readings.size(), end)));
    }
    List<Incoming<K, V>> live = new ArrayList<>(polled.count());
    Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>(polled.nextOffsets());
    seen.forEach(
        (partition, records) -> {
          Seen<K, V> stop = keepLive(records, live);
          if (stop == null) {
            return;
          }
          long offset = stop.record.offset();
          if (offset == polled.records(partition).get(0).offset()) {
            throw new UnlabelledRecordException(
                partition, offset, stop.subject < 0 ? "" : ", and its subject has been reopened");
          }
          consumer.seek(partition, at(stop.record));
          next.put(partition, at(stop.record));
        });
    return new Polled<>(live, next);
  }

  private List<Seen<K, V>> owners(List<ConsumerRecord<K, V>> records) {
    List<Seen<K, V>> seen = new ArrayList<>(records.size());
    for (ConsumerRecord<K, V> record : records) {
      Label label = Label.of(record.headers());
      if (label != null || record.headers().lastHeader(Label.PROBE_HEADER) == null) {
        String subject = label != null ? label.subject() : subjectOf.apply(record);
        if (subject != null && (label != null || HubGate.isSubject(subject))) {
          seen.add(new Seen<>(record, subjects.size(), label));
          subjects.add(subject);
        } else {
          seen.add(new Seen<>(record, -1, null));
        }
      }
    }
    return seen;
  }

  /** Gives the first record that cannot be judged, and keeps none that follows it. */
  private @Nullable Seen<K, V> keepLive(List<Seen<K, V>> records, List<Incoming<K, V>> live) {
    for (Seen<K, V> one : records) {
      if (one.subject < 0) {
        return one;
      }
      Reading now = readings.get(one.subject);
      long generation = one.label == null ? 1 : one.label.generation();
      if (!now.erased() && generation >= now.generation()) {
        live.add(new Incoming<>(subjects.get(one.subject), generation, one.record));
      } else if (!now.erased() && one.label == null) {
        return one;
      }
    }
    return null;
  }

  private static OffsetAndMetadata at(ConsumerRecord<?, ?> record) {
    return new OffsetAndMetadata(record.offset(), record.leaderEpoch(), "");
  }
}
