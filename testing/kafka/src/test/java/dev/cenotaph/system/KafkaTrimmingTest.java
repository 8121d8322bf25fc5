package dev.cenotaph.system;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.system.KafkaStage.AGE;
import static dev.cenotaph.system.KafkaStage.GROUP;
import static dev.cenotaph.system.KafkaStage.POLL;
import static dev.cenotaph.system.KafkaStage.job;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.kafka.KafkaGate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the hub must not trim, though every group has committed it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaTrimmingTest extends KafkaFixture {
  @Test
  void recordsThatAGroupSkippedStayAlsoOnceAnotherConsumerHasTakenOver() throws Exception {
    KafkaGate gate = stage.join("skipped", 1, GROUP);
    TopicPartition first = new TopicPartition("skipped", 0);
    stage.pause("skipped");
    stage.send("skipped", 1, "read");
    try (var consumer = stage.consumer(Map.of("group.id", GROUP))) {
      consumer.assign(List.of(first));
      stage.workUntil(gate, consumer, "read");
      stage.send("skipped", 1, "unread", "next");
      consumer.seek(first, consumer.endOffsets(List.of(first)).get(first) - 1);
      assertThat(stage.workUntil(gate, consumer, "next")).containsExactly("next");
    }
    stage.send("skipped", 1, "later");
    assertThat(stage.workUntil(gate, first, "later")).containsExactly("later");
    stage.command(0, "store", "resume", "skipped");
    String id = cluster.erase("later");
    stage.awaitPending(id, "skipped", "waiting_for", "has skipped records of skipped-0");
    assertThat(stage.raw("skipped")).containsExactly("unread", "next", "later");

    stage.commit(GROUP, "skipped", 0);
    assertThat(stage.workUntil(gate, first, "next")).startsWith("unread");
    stage.work("skipped");
    cluster.awaitComplete(id);
  }

  @Test
  void soDoThoseThatAListenerSkipsInARebalance() throws Exception {
    KafkaGate gate = stage.join("rejoined", 1, "rejoiners");
    TopicPartition first = new TopicPartition("rejoined", 0);
    stage.pause("rejoined");
    stage.send("rejoined", 1, "read");
    try (var consumer = stage.consumer(Map.of("group.id", "rejoiners"))) {
      var skips = new AtomicBoolean();
      consumer.subscribe(
          List.of("rejoined"),
          new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
              if (skips.get()) {
                consumer.seek(first, consumer.endOffsets(partitions).get(first) - 1);
              }
            }
          });
      stage.workUntil(gate, consumer, "read");
      stage.send("rejoined", 1, "unread", "seen");
      skips.set(true);
      consumer.enforceRebalance();
      var polled = gate.poll(consumer, Duration.ofMinutes(1));
      assertThat(polled.records()).map(job -> job.record().value()).containsExactly("seen");
      consumer.commitSync(polled.nextOffsets());
    }
    stage.command(0, "store", "resume", "rejoined");
    stage.awaitPending(cluster.erase("seen"), "rejoined", "waiting_for", "has skipped records");
    assertThat(stage.raw("rejoined")).containsExactly("unread", "seen");
  }

  @Test
  void aWorkerThatGoesBackAndPausesHasSkippedNothing() throws Exception {
    KafkaGate gate = stage.join("delayed", 1, GROUP);
    TopicPartition first = new TopicPartition("delayed", 0);
    stage.pause("delayed");
    stage.send("delayed", 1, "done", "not-due");
    try (var consumer = stage.consumer(Map.of("group.id", GROUP))) {
      consumer.assign(List.of(first));
      stage.workUntil(gate, consumer, "not-due");
      consumer.seek(first, consumer.position(first) - 1);
      consumer.pause(List.of(first));
      var idle = gate.poll(consumer, POLL).nextOffsets();
      assertThat(idle.get(first).metadata()).as("what confluent-kafka reads up to").endsWith("\0");
      consumer.commitSync(idle);
    }
    stage.command(0, "store", "resume", "delayed");
    soon().until(() -> stage.raw("delayed").equals(List.of("not-due")));
  }

  @Test
  void abortedJobsBetweenTwoConsumersAreNoSkippedRecords() throws Exception {
    KafkaGate gate = stage.join("between", 1, GROUP);
    TopicPartition first = new TopicPartition("between", 0);
    stage.pause("between");
    for (String subject : List.of("one", "two")) {
      stage.transact(gate, job("between", "undone", 1, "undone"), /* commit= */ false);
      stage.transact(gate, job("between", subject, 1, subject), /* commit= */ true);
      assertThat(stage.workUntil(gate, first, subject)).containsExactly(subject);
    }
    stage.command(0, "store", "resume", "between");
    soon().until(() -> stage.raw("between").isEmpty());
  }

  /** Its commit is at the new log's end, and has the new log's epoch. */
  @Test
  void aReceiptOfARecreatedTopicTrimsNothing() throws Exception {
    KafkaGate gate = stage.join("remade", 1, GROUP);
    stage.pause("remade");
    stage.send("remade", 1, "old-1", "old-2");
    TopicPartition first = new TopicPartition("remade", 0);
    stage.workUntil(gate, first, "old-2");
    var commits = stage.brokers.admin.listConsumerGroupOffsets(GROUP);
    OffsetAndMetadata stale = commits.partitionsToOffsetAndMetadata().get().get(first);
    stage.brokers.admin.deleteTopics(List.of("remade")).all().get();
    stage.createTopic("remade", 1);
    stage.send("remade", 1, "new-1", "new-2");
    stage.commit(GROUP, "remade", stale);
    stage.command(0, "store", "resume", "remade");
    stage.awaitPending(cluster.erase("new-1"), "remade", "waiting_for", "of another log");
    assertThat(stage.raw("remade")).containsExactly("new-1", "new-2");
  }

  /** Kafka's own automatic commits say no more than this one. */
  @Test
  void aBareCommitSparesWhatItsConsumerSkipped() throws Exception {
    KafkaGate gate = stage.join("bare", 1, GROUP);
    stage.send("bare", 1, "passed-over", "shown");
    TopicPartition first = new TopicPartition("bare", 0);
    try (var consumer = stage.consumer(Map.of("group.id", GROUP))) {
      consumer.assign(List.of(first));
      consumer.seek(first, 1);
      soon().pollInSameThread().until(() -> !gate.poll(consumer, POLL).records().isEmpty());
      consumer.commitSync();
    }
    String id = cluster.erase("shown");
    soon().until(() -> stage.declinesCommit(id, "bare") || stage.raw("bare").isEmpty());
    List<String> left = stage.raw("bare");
    expectedToFail("kafka-7", () -> assertThat(left).contains("passed-over"));
  }

  /** The first hold is placed after the hub has read the records, and the second before. */
  @Test
  void trimmingStopsBeforeAHeldSubjectsRecordUntilTheHoldEnds() throws Exception {
    stage.join("kept", 1, GROUP);
    stage.send("kept", 1, "free-1", "held-1", "free-2");
    String id = cluster.erase("free-2");
    stage.awaitClosed("kept", id);
    List<String> holds = new ArrayList<>();
    for (String subject : List.of("held-1", "held-2")) {
      var hold = Map.of("subject", subject, "reason", "Case 8");
      holds.add(cluster.operate("POST", "/v1/holds", hold).text("id"));
    }
    stage.work("kept");
    stage.awaitPending(id, "kept", "waiting_for", "kept-0 has a record that may be under a legal");
    assertThat(stage.raw("kept")).containsExactly("held-1", "free-2");

    stage.send("kept", 1, "held-2");
    stage.work("kept");
    stage.command(0, "hold", "lift", holds.get(0), "--yes");
    soon().until(() -> !stage.raw("kept").contains("free-2"));
    assertThat(stage.raw("kept")).containsExactly("held-2");
    stage.command(0, "hold", "lift", holds.get(1), "--yes");
    soon().until(() -> stage.raw("kept").isEmpty());
  }

  @Test
  void aHubThatCannotReachTheAuthorityTrimsNothing() throws Exception {
    stage.join("unasked", 1, GROUP);
    stage.send("unasked", 1, "waits");
    stage.awaitClosed("unasked", cluster.erase("unrelated"));
    List<String> members = List.of("authority-0", "authority-1", "authority-2");
    members.forEach(member -> cluster.node(member).pause());
    try {
      var end = stage.offsets("unasked", OffsetSpec.latest()).values().iterator().next();
      stage.commit(GROUP, "unasked", new OffsetAndMetadata(end, Optional.of(0), ""));
      Thread.sleep(AGE.toMillis());
      assertThat(stage.raw("unasked")).containsExactly("waits");
    } finally {
      members.forEach(member -> cluster.node(member).resume());
    }
    stage.work("unasked");
    soon().until(() -> stage.raw("unasked").isEmpty());
  }
}
