package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaStage.GROUP;
import static dev.cenotaph.system.KafkaStage.LIMIT;
import static dev.cenotaph.system.KafkaStage.POLL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.kafka.Asking;
import dev.cenotaph.kafka.KafkaGate;
import dev.cenotaph.kafka.KafkaGate.Outgoing;
import dev.cenotaph.kafka.Outcome;
import dev.cenotaph.kafka.Sending;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/**
 * One thread's rates with and without the gate, what they cost the hubs, and how soon an erasure
 * follows the trimming. Its figures go to this module's {@code target/surefire-reports}.
 *
 * <pre>mvn -Dquick -pl testing/kafka -am test -Dtest=KafkaBenchmark -Dbrokers.tier=4</pre>
 */
class KafkaBenchmark extends KafkaFixture {
  private static final int RECORDS = Integer.getInteger("records", 1_000_000);
  private static final int ROUNDS = Integer.getInteger("rounds", 3);
  private static final long LIMIT_MS = Long.getLong("limit_ms", 300_000);
  private static final int UNAWAITED_RECORDS = 50_000;
  private static final int RECORDS_AHEAD = 8_000;
  private static final String VALUE = "x".repeat(100);

  private final Random random = new Random(1);

  /** The first round only warms the JVMs up. */
  @Test
  void rates() throws Exception {
    stage.createTopic("plain", 6, LIMIT, Long.toString(LIMIT_MS));
    stage.createTopic("gated", 6, LIMIT, Long.toString(LIMIT_MS));
    stage.add(0, "gated", "fenced", GROUP);
    KafkaGate gate = stage.gate("gated");
    for (int round = 0; round <= ROUNDS; round++) {
      time(round, "send, no gate", this::sendPlain);
      time(round, "poll, no gate", () -> poll("plain", null, 5000));
      for (int batch : List.of(500, 5000)) {
        for (int ahead : List.of(0, Math.max(2, RECORDS_AHEAD / batch))) {
          time(
              round,
              "send " + batch + ", " + ahead + " ahead",
              () -> sendGated(gate, batch, ahead));
          time(round, "poll " + batch, () -> poll("gated", gate, batch));
        }
      }
    }
  }

  /** Jobs keep coming, so no partition is ever empty. */
  @Test
  void completion() throws Exception {
    stage.createTopic("steady", 6, LIMIT, Long.toString(LIMIT_MS));
    stage.add(0, "steady", "fenced", GROUP);
    stage.send("steady", 1, "ann");
    long erasedAt = System.nanoTime();
    String id = cluster.erase("ann");
    String[] others = IntStream.range(0, 60).mapToObj(i -> "other-" + i).toArray(String[]::new);
    while (stage.hubs().stream().anyMatch(hub -> stage.closedOn(hub, "steady") == 0)) {
      stage.send("steady", 1, others);
      Thread.sleep(LIMIT_MS / 300);
    }
    long closedAt = System.nanoTime();
    assertThat(stage.work("steady")).doesNotContain("ann");
    long committedAt = System.nanoTime();
    stage.send("steady", 1, others);
    cluster.awaitComplete(id);
    System.out.printf(
        "FIGURE closed %.1f s after the erasure, and complete %.1f s after the last commit%n",
        (closedAt - erasedAt) / 1e9, (System.nanoTime() - committedAt) / 1e9);
  }

  private ProducerRecord<String, String> next(String topic) {
    // A few customers have many jobs.
    String subject = "cus-" + (long) (110e6 * Math.pow(random.nextDouble(), 4));
    return new ProducerRecord<>(topic, subject, VALUE);
  }

  private long sendPlain() {
    try (var producer = stage.producer(Map.of("batch.size", 256 << 10))) {
      for (int i = 0; i < RECORDS; i++) {
        producer.send(next("plain"));
      }
    }
    return RECORDS;
  }

  private long sendGated(KafkaGate gate, int batch, int ahead) throws InterruptedException {
    long sent = 0;
    Deque<Asking<String, String>> asked = new ArrayDeque<>();
    Deque<Sending<String, String>> unawaited = new ArrayDeque<>();
    try (var producer = stage.producer(Map.of("batch.size", 256 << 10))) {
      for (int left = RECORDS / batch; left > 0 || asked.size() + unawaited.size() > 0; left--) {
        if (left > 0) {
          List<Outgoing<String, String>> jobs = new ArrayList<>(batch);
          Stream.generate(() -> next("gated"))
              .limit(batch)
              .forEach(record -> jobs.add(new Outgoing<>(record.key(), 1, record)));
          if (ahead == 0) {
            unawaited.add(gate.send(producer, jobs));
          } else {
            asked.add(gate.ask(jobs));
          }
        }
        if (asked.size() > (left > 0 ? ahead : 0)) {
          unawaited.add(asked.remove().send(producer));
        }
        if ((left <= 0 && asked.isEmpty()) || unawaited.size() * batch > UNAWAITED_RECORDS) {
          sent +=
              unawaited.remove().await().stream().filter(Outcome.Sent.class::isInstance).count();
        }
      }
    }
    return sent;
  }

  private long poll(String topic, KafkaGate gate, int batch) throws Exception {
    var ends = stage.offsets(topic, OffsetSpec.latest());
    long shown = 0;
    try (var consumer = stage.consumer(Map.of("group.id", GROUP, "max.poll.records", batch))) {
      consumer.assign(ends.keySet());
      while (ends.keySet().stream().anyMatch(one -> consumer.position(one) < ends.get(one))) {
        shown +=
            gate == null ? consumer.poll(POLL).count() : gate.poll(consumer, POLL).records().size();
      }
      consumer.commitSync();
    }
    return shown;
  }

  /** The hubs' time includes their reading of the headers, which may lag by a second or two. */
  private void time(int round, String what, Callable<Long> work) throws Exception {
    var threads = ManagementFactory.getThreadMXBean();
    long hubs = hubsNanos();
    long own = threads.getCurrentThreadCpuTime();
    long began = System.nanoTime();
    assertThat(work.call()).isEqualTo(RECORDS);
    double seconds = (System.nanoTime() - began) / 1e9;
    own = threads.getCurrentThreadCpuTime() - own;
    Thread.sleep(2000);
    System.out.printf(
        "FIGURE round %d, %-22s %,9.0f a second; CPU for a record: caller %.2f us, hubs %.2f us%n",
        round, what, RECORDS / seconds, own / 1e3 / RECORDS, (hubsNanos() - hubs) / 1e3 / RECORDS);
  }

  private long hubsNanos() {
    return Stream.of("hub-0", "hub-1")
        .map(hub -> ProcessHandle.of(cluster.node(hub).pid().orElseThrow()).orElseThrow())
        .map(process -> process.info().totalCpuDuration().orElseThrow())
        .mapToLong(Duration::toNanos)
        .sum();
  }
}
