package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaStage.GROUP;
import static dev.cenotaph.system.KafkaStage.POLL;
import static dev.cenotaph.system.KafkaStage.job;
import static dev.cenotaph.system.TestCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.gate.GateException;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.kafka.KafkaGate;
import dev.cenotaph.kafka.KafkaGate.Outgoing;
import dev.cenotaph.kafka.Outcome;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Java's polls and sends that fail half way. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaAccountTest extends KafkaFixture {
  /** Its first poll lasts until it has come to these offsets, and then does one more thing. */
  private static final class Gathering extends KafkaConsumer<String, String> {
    private Map<TopicPartition, Long> ends;
    private final Runnable then;

    Gathering(Map<String, Object> settings, Map<TopicPartition, Long> ends, Runnable then) {
      super(settings, new StringDeserializer(), new StringDeserializer());
      this.ends = ends;
      this.then = then;
      assign(ends.keySet());
    }

    @Override
    public ConsumerRecords<String, String> poll(Duration timeout) {
      if (ends.isEmpty()) {
        return super.poll(timeout);
      }
      Map<TopicPartition, List<ConsumerRecord<String, String>>> records = new HashMap<>();
      Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
      while (ends.keySet().stream().anyMatch(one -> position(one) < ends.get(one))) {
        var some = super.poll(timeout);
        some.partitions()
            .forEach(
                one ->
                    records
                        .computeIfAbsent(one, no -> new ArrayList<>())
                        .addAll(some.records(one)));
        next.putAll(some.nextOffsets());
      }
      ends = Map.of();
      then.run();
      return new ConsumerRecords<>(records, next);
    }
  }

  private static Outgoing<String, String> jobIn(TopicPartition partition, String subject) {
    var record = new ProducerRecord<>(partition.topic(), partition.partition(), subject, subject);
    return new Outgoing<>(subject, 1, record);
  }

  /** The authority has no gate, and so turns the call down. */
  private KafkaGate lostGate(String store) {
    var elsewhere = URI.create(cluster.layout.spec("authority-0").http());
    return new KafkaGate(new HubGate(store, List.of(elsewhere), cluster.tokens.writer()));
  }

  @Test
  void anInterruptedPollGoesBackInEveryPartition() throws Exception {
    KafkaGate gate = stage.join("stopped", 3);
    Map<TopicPartition, Long> ends = new HashMap<>();
    try (var producer = stage.producer(Map.of())) {
      for (int n = 0; n < 3; n++) {
        TopicPartition partition = new TopicPartition("stopped", n);
        ends.put(partition, stage.sendOne(gate, producer, jobIn(partition, "ann")) + 1);
      }
    }
    var settings = stage.consumerSettings(Map.of("group.id", "new", "group.protocol", "consumer"));
    try (var consumer = new Gathering(settings, ends, Thread.currentThread()::interrupt)) {
      assertThatThrownBy(() -> gate.poll(consumer, POLL))
          .satisfies(failure -> assertThat(Thread.interrupted()).isTrue());
      assertThat(ends.keySet()).map(consumer::position).containsOnly(0L);
    }
  }

  @Test
  void abortedJobsThatAFailedPollPassedAreInALaterPollsOffsets() throws Exception {
    KafkaGate gate = stage.join("stranded", 2, GROUP);
    TopicPartition live = new TopicPartition("stranded", 0);
    TopicPartition aborted = new TopicPartition("stranded", 1);
    try (var producer = stage.producer(Map.of())) {
      stage.sendOne(gate, producer, jobIn(live, "bo"));
    }
    long marker = stage.transact(gate, jobIn(aborted, "cy"), /* commit= */ false);
    var settings =
        stage.consumerSettings(Map.of("group.id", GROUP, "isolation.level", "read_committed"));
    try (var consumer = new Gathering(settings, Map.of(live, 1L, aborted, marker + 1), () -> {})) {
      assertThatThrownBy(() -> lostGate("stranded").poll(consumer, POLL))
          .isInstanceOf(GateException.class);
      assertThat(stage.workUntil(gate, consumer, "bo")).containsExactly("bo");
    }
    cluster.awaitComplete(cluster.erase("cy"));
    assertThat(stage.raw("stranded")).isEmpty();
  }

  @Test
  void aRecordThatCannotBeParsedIsThrownOnlyIfItsSubjectIsLive() throws Exception {
    KafkaGate gate = stage.join("garbled", 1, GROUP);
    stage.send("garbled", 1, "first", "bad-erased", "bad-live", "last");
    String id = cluster.erase("bad-erased");
    Deserializer<String> strict =
        (topic, bytes) -> {
          String text = new String(bytes, UTF_8);
          return text.startsWith("bad") ? "" + Integer.parseInt(text) : text;
        };
    List<String> shown = new ArrayList<>();
    var settings = stage.consumerSettings(Map.of("group.id", GROUP));
    try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), strict)) {
      consumer.assign(List.of(new TopicPartition("garbled", 0)));
      while (!shown.contains("last")) {
        try {
          var polled = gate.poll(consumer, POLL);
          polled.forEach(job -> shown.add(job.record().value()));
          consumer.commitSync(polled.nextOffsets());
        } catch (RecordDeserializationException e) {
          shown.add("thrown " + UTF_8.decode(e.valueBuffer()));
          consumer.seek(e.topicPartition(), e.offset() + 1);
        }
      }
    }
    assertThat(shown).containsExactly("first", "thrown bad-live", "last");
    cluster.awaitComplete(id);
    soon().until(() -> stage.raw("garbled").isEmpty());
  }

  @Test
  void aRecordThatIsTurnedAwayAtItsLastTryIsStillJudged() throws Exception {
    KafkaGate gate = stage.join("tardy", 1);
    var late =
        new MockProducer<String, String>() {
          int tries;

          @Override
          public synchronized Future<RecordMetadata> send(ProducerRecord<String, String> record) {
            if (++tries == 4) {
              cluster.erase("di");
            }
            return CompletableFuture.failedFuture(new InvalidTimestampException("Too old"));
          }
        };
    assertThat(gate.send(late, List.of(job("tardy", "di", 1, "di"))).await())
        .containsExactly(new Outcome.Refused("erased", 2));
    assertThat(cluster.audit("di", "write_refused")).hasSize(1);
  }
}
