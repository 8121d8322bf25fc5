package dev.cenotaph.kafka;

import dev.cenotaph.gate.HubGate;
import dev.cenotaph.gate.HubGate.Reading;
import dev.cenotaph.gate.StreamGate;
import dev.cenotaph.kafka.Account.Stretch;
import dev.cenotaph.kafka.KafkaGate.Incoming;
import dev.cenotaph.kafka.Receipt.Mark;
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
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.jspecify.annotations.Nullable;

/** One gated poll. The gate is asked afterwards, since the consumer fetches records early. */
final class Screening<K, V> {
  /** {@code subject} is an index among those that are asked about, or -1 if nobody can tell. */
  private record Seen<K, V>(ConsumerRecord<K, V> record, int subject, @Nullable Label label) {}

  private final StreamGate gate;
  private final Consumer<K, V> consumer;
  private final Account account;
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
    account = new Account(consumer);
  }

  Polled<K, V> poll(Duration timeout) {
    ConsumerRecords<K, V> polled;
    try {
      polled = consumer.poll(timeout);
    } catch (RecordDeserializationException e) {
      return screenUnparsed(e);
    } catch (KafkaException e) {
      // Kafka's client throws its own failures only while it has taken no record.
      throw e;
    } catch (RuntimeException | Error e) {
      goBackAfter(e, account.before());
      throw e;
    }
    try {
      return screen(polled);
    } catch (RuntimeException | Error e) {
      Map<TopicPartition, OffsetAndMetadata> firsts = new HashMap<>();
      polled.partitions().forEach(one -> firsts.put(one, at(polled.records(one).get(0))));
      goBackAfter(e, firsts);
      throw e;
    }
  }

  private void goBackAfter(Throwable failure, Map<TopicPartition, OffsetAndMetadata> places) {
    try {
      account.goBack(places);
    } catch (RuntimeException e) {
      failure.addSuppressed(e);
    }
  }

  /** The failure holds the whole record, so it is let out only for a live one. */
  private Polled<K, V> screenUnparsed(RecordDeserializationException failure) {
    TopicPartition partition = failure.topicPartition();
    Label label = Label.of(failure.headers());
    boolean live =
        label != null && isLive(label.generation(), gate.read(List.of(label.subject())).get(0));
    Mark record = new Mark(failure.offset(), failure.timestamp());
    account.enterAlone(partition, record);
    if (label == null) {
      throw new UnlabelledRecordException(partition, record.offset(), ", and cannot be parsed");
    } else if (live) {
      throw failure;
    }
    var next = new OffsetAndMetadata(record.offset() + 1);
    consumer.seek(partition, next);
    return new Polled<>(List.of(), account.close(Map.of(partition, Stretch.of(List.of(), next))));
  }

  private Polled<K, V> screen(ConsumerRecords<K, V> polled) {
    account.hasRead(polled.nextOffsets().keySet());
    Map<TopicPartition, List<Seen<K, V>>> seen = new HashMap<>();
    for (TopicPartition partition : polled.partitions()) {
      seen.put(partition, owners(polled.records(partition)));
    }
    while (readings.size() < subjects.size()) {
      int end = Math.min(subjects.size(), readings.size() + HubGate.MOST_PER_CALL);
      readings.addAll(gate.read(subjects.subList(readings.size(), end)));
    }
    List<Incoming<K, V>> live = new ArrayList<>(polled.count());
    Map<TopicPartition, Stretch> judged = new HashMap<>();
    polled
        .nextOffsets()
        .forEach((one, next) -> judged.put(one, Stretch.of(polled.records(one), next)));
    seen.forEach(
        (partition, records) -> {
          Seen<K, V> stop = keepLive(records, live);
          if (stop != null) {
            judged.put(partition, stopAt(stop, partition, polled.records(partition)));
          }
        });
    return new Polled<>(live, account.close(judged));
  }

  /** The records before one that cannot be judged are given out first. */
  private Stretch stopAt(
      Seen<K, V> stop, TopicPartition partition, List<ConsumerRecord<K, V>> all) {
    long offset = stop.record.offset();
    var earlier = all.stream().takeWhile(record -> record.offset() < offset).toList();
    if (earlier.isEmpty()) {
      account.enterAlone(partition, new Mark(offset, stop.record.timestamp()));
      throw new UnlabelledRecordException(
          partition, offset, stop.subject < 0 ? "" : ", and its subject has been reopened");
    }
    consumer.seek(partition, at(stop.record));
    return Stretch.of(earlier, at(stop.record));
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
      if (isLive(generation, now)) {
        live.add(new Incoming<>(subjects.get(one.subject), generation, one.record));
      } else if (!now.erased() && one.label == null) {
        return one;
      }
    }
    return null;
  }

  private static boolean isLive(long generation, Reading now) {
    return !now.erased() && generation >= now.generation();
  }

  private static OffsetAndMetadata at(ConsumerRecord<?, ?> record) {
    return new OffsetAndMetadata(record.offset(), record.leaderEpoch(), "");
  }
}
