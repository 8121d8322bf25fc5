package dev.cenotaph.kafka;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * What one gated poll gives.
 *
 * @param nextOffsets what to commit once the records are dealt with. They are past the records that
 *     were left out, which could otherwise never be trimmed. Their metadata tells the hub what the
 *     group has been given.
 */
public record Polled<K, V>(
    List<KafkaGate.Incoming<K, V>> records, Map<TopicPartition, OffsetAndMetadata> nextOffsets)
    implements Iterable<KafkaGate.Incoming<K, V>> {
  @Override
  public Iterator<KafkaGate.Incoming<K, V>> iterator() {
    return records.iterator();
  }
}
