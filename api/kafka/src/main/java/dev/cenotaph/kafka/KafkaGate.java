package dev.cenotaph.kafka;

import dev.cenotaph.gate.GateException;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.gate.StreamGate;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Sends to and polls from the topics of one Kafka store, through the hubs' gate. Thread-safe.
 *
 * <pre>{@code
 * var gate = new KafkaGate(new HubGate("jobs", hubs, writerToken));
 * gate.send(producer, List.of(new Outgoing<>("cus-1042", 1, record))).await();
 * for (var job : gate.poll(consumer, Duration.ofSeconds(1))) {
 *   store.put(job.subject(), job.generation(), job.record().value());
 * }
 * }</pre>
 */
public final class KafkaGate {
  /**
   * A record of one subject, under the generation that its work began with. The record's timestamp
   * must be null, since the gate's stamp takes that place.
   */
  public record Outgoing<K, V>(String subject, long generation, ProducerRecord<K, V> record) {
    public Outgoing {
      if (record.timestamp() != null) {
        throw new IllegalArgumentException(
            "A gated record's timestamp is the gate's stamp. Put the event's time in its value");
      }
    }
  }

  /** A record whose subject was live after it was polled. Pass its generation to every write. */
  public record Incoming<K, V>(String subject, long generation, ConsumerRecord<K, V> record) {}

  private final StreamGate gate;

  public KafkaGate(HubGate gate) {
    this.gate = gate.forStream();
  }

  /**
   * Asks the gate about the records, and hands those that it accepts to the producer, in order. It
   * does not wait for the brokers. Call {@link Sending#await}, in a transaction before its commit.
   *
   * @throws GateException if no hub answers, in which case none of them has been sent
   */
  public <K, V> Sending<K, V> send(Producer<K, V> producer, List<Outgoing<K, V>> records) {
    List<Outgoing<K, V>> all = List.copyOf(records);
    return new Sending<>(gate, producer, all, Sending.judge(gate, all));
  }

  /**
   * Starts to ask the gate about the records, and returns at once. One thread can so keep several
   * batches at the gate while it sends earlier ones, in the order that it chooses.
   */
  public <K, V> Asking<K, V> ask(List<Outgoing<K, V>> records) {
    return new Asking<>(gate, List.copyOf(records));
  }

  /**
   * Polls, and then leaves out the records of erased subjects and of ended generations. If it
   * throws, the consumer is back where it was, so no commit passes over a record. A record that
   * cannot be deserialized is thrown only if its subject is live.
   *
   * @throws GateException if no hub answers
   * @throws UnlabelledRecordException if a partition's next record was not sent through a gate
   */
  public <K, V> Polled<K, V> poll(Consumer<K, V> consumer, Duration timeout) {
    return poll(consumer, timeout, record -> null);
  }

  /**
   * The same, for a topic that still has records from before its producers used the gate.
   *
   * @param subjectOf says whose such a record is, or gives null. It counts as generation 1.
   */
  public <K, V> Polled<K, V> poll(
      Consumer<K, V> consumer,
      Duration timeout,
      Function<ConsumerRecord<K, V>, @Nullable String> subjectOf) {
    return new Screening<>(gate, consumer, subjectOf).poll(timeout);
  }
}
