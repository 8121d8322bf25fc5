package dev.cenotaph.kafka;

import org.apache.kafka.clients.producer.RecordMetadata;

/** What became of one record that was given to {@link KafkaGate#send}. */
public sealed interface Outcome {
  /** The brokers have it. */
  record Sent(RecordMetadata metadata) implements Outcome {}

  /**
   * The gate refused it for good, and audited that. Drop the work, and never send it again under
   * another generation.
   *
   * @param reason {@code erased}, {@code stale_generation}, {@code future_generation} or {@code
   *     missing_generation}
   */
  record Refused(String reason, long expectedGeneration) implements Outcome {}

  /** The gate could not tell, or Kafka failed, perhaps after taking it. It may be sent again. */
  record Failed(Throwable cause) implements Outcome {}
}
