package dev.cenotaph.kafka.connector;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the hub's own clients of one cluster, and words their failures. */
record Clients(Map<String, String> given) {
  static final Duration PATIENCE = Duration.ofSeconds(4);
  static final int PROBE_BATCH_BYTES = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(Clients.class);
  private static final int PATIENCE_MS = (int) PATIENCE.toMillis();

  Admin admin() {
    return Admin.create(with(Map.of("default.api.timeout.ms", PATIENCE_MS)));
  }

  /** The same, but they first ask one of these brokers. */
  Clients through(Set<Node> brokers) {
    Map<String, String> settings = new HashMap<>(given);
    settings.put(
        "bootstrap.servers",
        brokers.stream()
            .map(broker -> HostAndPort.fromParts(broker.host(), broker.port()).toString())
            .collect(joining(",")));
    // A broker's own name must not be replaced by another, which its certificate may lack.
    settings.remove("client.dns.lookup");
    return new Clients(settings);
  }

  /** Its records have nothing but the gate's headers. */
  Consumer<Void, Void> reader(int bytesPerPartition, IsolationLevel isolation) {
    return new KafkaConsumer<>(
        with(
            Map.of(
                "isolation.level",
                isolation.toString(),
                "auto.offset.reset",
                "none",
                "allow.auto.create.topics",
                false,
                "default.api.timeout.ms",
                PATIENCE_MS,
                "fetch.max.wait.ms",
                100,
                "fetch.max.bytes",
                8 << 20,
                "max.partition.fetch.bytes",
                bytesPerPartition,
                "receive.buffer.bytes",
                -1,
                "max.poll.records",
                500)),
        new LabelOnly(),
        new LabelOnly());
  }

  /** It sends nothing before a flush, so that one partition's records share one batch. */
  Producer<byte[], byte[]> prober() {
    int lingerMs = (int) Duration.ofHours(1).toMillis();
    return new KafkaProducer<>(
        with(
            Map.of(
                "enable.idempotence",
                false,
                "acks",
                "1",
                "retries",
                0,
                "batch.size",
                PROBE_BATCH_BYTES,
                "linger.ms",
                lingerMs,
                "delivery.timeout.ms",
                lingerMs + PATIENCE_MS,
                "max.block.ms",
                PATIENCE_MS)),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  private Map<String, Object> with(Map<String, Object> own) {
    Map<String, Object> all = new HashMap<>(given);
    all.put("request.timeout.ms", PATIENCE_MS / 2);
    all.put("socket.connection.setup.timeout.ms", PATIENCE_MS / 2);
    all.put("enable.metrics.push", false);
    all.put("metric.reporters", "");
    all.putAll(own);
    return all;
  }

  static Map<TopicPartition, Long> offsets(
      Admin admin, Set<TopicPartition> partitions, OffsetSpec which)
      throws StoreFailure, InterruptedException {
    return Map.copyOf(
        Maps.transformValues(places(admin, partitions, which), ListOffsetsResultInfo::offset));
  }

  static Map<TopicPartition, ListOffsetsResultInfo> places(
      Admin admin, Set<TopicPartition> partitions, OffsetSpec which)
      throws StoreFailure, InterruptedException {
    var listed = admin.listOffsets(Maps.asMap(partitions, partition -> which)).all();
    return await(listed, "list the topics' offsets");
  }

  static <T> T await(Future<T> answer, String doing) throws StoreFailure, InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw failure(doing, e);
    }
  }

  /**
   * Only the broker's own refusals are quoted. Any other message could hold a secret. A refusal
   * that passes by itself, as during a change of leader, counts as no answer.
   */
  static StoreFailure failure(String doing, Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof TimeoutException) {
        return new StoreFailure("Kafka did not answer when the hub tried to " + doing, true);
      } else if (String.valueOf(cause.getMessage()).contains("JAAS")) {
        // Its parser quotes words, which may be parts of a password.
        return new StoreFailure("the store's sasl.jaas.config is missing or malformed");
      } else if (cause instanceof ApiException) {
        return new StoreFailure(
            "the hub cannot " + doing + ": " + cause.getMessage(),
            /* timedOut= */ cause instanceof RetriableException);
      }
    }
    LOG.warn("Cannot {}: {}", doing, Throwables.getRootCause(failure).toString());
    return new StoreFailure("the hub cannot " + doing + "; see its log");
  }
}
