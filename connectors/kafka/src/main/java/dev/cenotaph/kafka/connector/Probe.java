package dev.cenotaph.kafka.connector;

import com.google.common.util.concurrent.Futures;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.kafka.Label;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTimestampException;

/**
 * Asks each partition's leader which of some stamps it refuses, and writes nothing. A broker takes
 * a batch whole or not at all, and names each record that is at fault. So every batch begins with a
 * record of 1970, which the topic's limit always refuses.
 */
final class Probe {
  private static final long ANCIENT_MS = 1;

  private Probe() {}

  /** For each partition, whether its leader refused each stamp. */
  static Map<TopicPartition, List<Boolean>> refusals(
      Clients clients, Collection<TopicPartition> partitions, List<Long> stamps)
      throws StoreFailure {
    Map<TopicPartition, List<Future<RecordMetadata>>> sent = new LinkedHashMap<>();
    // A new producer knows the present leaders. Closing it sends the batches, and bounds the wait.
    Producer<byte[], byte[]> producer = clients.prober();
    try {
      for (TopicPartition partition : partitions) {
        producer.partitionsFor(partition.topic());
        Future<RecordMetadata> ancient = producer.send(record(partition, ANCIENT_MS));
        List<Future<RecordMetadata>> batch = new ArrayList<>(List.of(ancient));
        sent.put(partition, batch);
        // If the first is in no batch, the others must not go without it.
        if (ancient.isDone()) {
          break;
        }
        stamps.forEach(stamp -> batch.add(producer.send(record(partition, stamp))));
      }
    } catch (KafkaException e) {
      throw Clients.failure("try the topics' time limit", e);
    } finally {
      producer.close(Clients.PATIENCE);
    }
    Map<TopicPartition, List<Boolean>> refusals = new LinkedHashMap<>();
    for (var batch : sent.entrySet()) {
      refusals.put(batch.getKey(), read(batch.getKey(), batch.getValue()));
    }
    if (refusals.size() < partitions.size()) {
      throw new StoreFailure("the hub could not try every partition's time limit");
    }
    return refusals;
  }

  private static List<Boolean> read(TopicPartition partition, List<Future<RecordMetadata>> batch)
      throws StoreFailure {
    List<Boolean> refused = new ArrayList<>();
    for (Future<RecordMetadata> record : batch) {
      try {
        if (!record.isDone()) {
          throw unanswered(partition);
        }
        Futures.getDone(record);
        throw new StoreFailure(
            "the leader of " + partition + " took a probe, so " + Topics.LIMIT + " does not hold");
      } catch (ExecutionException e) {
        boolean atFault =
            e.getCause() instanceof InvalidTimestampException
                || e.getCause() instanceof InvalidRecordException;
        if (refused.isEmpty() && !atFault) {
          // Kafka's client has no class for a record that it still held when it was closed.
          throw String.valueOf(e.getMessage()).contains("closed forcefully")
              ? unanswered(partition)
              : Clients.failure("try the time limit of " + partition, e);
        }
        refused.add(atFault);
      }
    }
    return refused.subList(1, refused.size());
  }

  private static StoreFailure unanswered(TopicPartition partition) {
    return new StoreFailure("the leader of " + partition + " did not answer a probe", true);
  }

  private static ProducerRecord<byte[], byte[]> record(TopicPartition partition, long stamp) {
    var record =
        new ProducerRecord<byte[], byte[]>(
            partition.topic(), partition.partition(), stamp, null, null);
    record.headers().add(Label.PROBE_HEADER, new byte[0]);
    return record;
  }
}
