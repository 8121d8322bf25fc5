package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaStage.GROUP;
import static dev.cenotaph.system.KafkaStage.POLL;
import static dev.cenotaph.system.KafkaStage.job;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import dev.cenotaph.gate.GateException;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.kafka.KafkaGate;
import dev.cenotaph.kafka.Outcome;
import dev.cenotaph.kafka.SendException;
import dev.cenotaph.kafka.UnlabelledRecordException;
import dev.cenotaph.protocol.Json;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Producers and consumers that use the gate, on three real brokers. */
class KafkaTest extends KafkaFixture {
  @Test
  void aBacklogIsHiddenAtOnceAndAJobThatComesAfterTheSweepNeverLands() throws Exception {
    KafkaGate gate = stage.join("jobs", 3, GROUP);
    stage.send("jobs", 1, "ann", "bo", "ann", "cy");
    try (var producer = stage.producer(Map.of())) {
      var late = List.of(job("jobs", "ann", 1, "stalled ann"), job("jobs", "bo", 1, "late bo"));
      var stalled = inBackground(() -> gate.send(producer, late).await());
      producer.judged.await();

      String id = cluster.erase("ann");
      assertThat(stage.send("jobs", 1, "ann")).containsExactly(new Outcome.Refused("erased", 2));
      stage.awaitClosed("jobs", id);
      stage.awaitPending(id, "jobs", "waiting_for", "once their consumers have committed");
      stage.assertStaysPending(id, "jobs");
      assertThat(stage.command(0, "status", "ann")).contains("waiting for the records");
      assertThat(stage.raw("jobs")).containsExactlyInAnyOrder("ann", "ann", "bo", "cy");

      assertThat(stage.work("jobs")).containsExactlyInAnyOrder("bo", "cy");
      cluster.awaitComplete(id);
      assertThat(stage.raw("jobs")).isEmpty();

      producer.resume.countDown();
      assertThat(stalled.get())
          .satisfiesExactly(
              ann -> assertThat(ann).isEqualTo(new Outcome.Refused("erased", 2)),
              bo -> assertThat(bo).isInstanceOf(Outcome.Sent.class));
    }
    assertThat(stage.raw("jobs")).containsExactly("late bo");
    assertThat(cluster.audit("ann", "write_refused")).hasSize(2);
    assertThat(verified("ann"))
        .contains("Rule delete in jobs", "What jobs proved: The topics' oldest records")
        .doesNotContain("NOT complete", "nothing was removed");
  }

  @Test
  void batchesThatWereAskedAheadGoInTheCallersOrderAndOneThatIsTooOldIsJudgedAgain()
      throws Exception {
    KafkaGate gate = stage.join("eager", 1, GROUP);
    try (var producer = stage.producer(Map.of())) {
      var first = gate.ask(List.of(job("eager", "uma", 1, "first")));
      var second = gate.ask(List.of(job("eager", "uma", 1, "second")));
      var late = gate.ask(List.of(job("eager", "val", 1, "val"), job("eager", "uma", 1, "late")));
      second.send(producer).await();
      first.send(producer).await();
      assertThatThrownBy(() -> first.send(producer)).hasMessageContaining("have been sent");
      assertThat(stage.work("eager")).containsExactly("second", "first");

      cluster.awaitComplete(cluster.erase("val"));
      assertThat(words(late.send(producer).await()))
          .containsExactly("" + new Outcome.Refused("erased", 2), "sent");
      assertThat(stage.raw("eager")).containsExactly("late");
      var misdirected = stage.gate("unknown").ask(List.of(job("eager", "uma", 1, "never")));
      assertThatThrownBy(() -> misdirected.send(producer)).isInstanceOf(GateException.class);
    }
  }

  @Test
  void aTopicThatIsNeverEmptyIsCleanOnceItsOldestRecordsAreNewEnough() throws Exception {
    stage.join("busy", 1);
    stage.send("busy", 1, "di", "ed");
    String id = cluster.erase("di");
    stage.send("busy", 1, "ed");
    stage.awaitClosed("busy", id);
    stage.send("busy", 1, "ed");

    // Her record has left, but the oldest cannot vouch that no other follows.
    stage.trim("busy", 2);
    stage.assertStaysPending(id, "busy");
    stage.trim("busy", 3);
    cluster.awaitComplete(id);
    assertThat(stage.raw("busy")).containsExactly("ed");
    assertThat(stage.command(3, "recheck", "di")).contains("cannot count one subject's rows");
  }

  @Test
  void retentionAloneSettlesASealedStoreWhichCanThenBeRaised() throws Exception {
    stage.createTopic("events", 2, "retention.ms", "4000");
    stage.add(0, "events", "sealed");
    stage.send("events", 1, "fay", "gus");
    String id = cluster.erase("fay");
    stage.command(0, "store", "round", "events", "--wait");

    JsonNode erasure =
        soon().until(() -> cluster.erasure(id), now -> now.get("pending_stores").isEmpty());
    assertThat(erasure.get("state").asText()).isEqualTo("settled");
    assertThat(stage.raw("events")).isEmpty();
    assertThat(stage.command(0, "status", "fay")).contains("counted with only writes fenced");
    assertThat(verified("fay")).contains("NOT complete: events counted zero", "showed the rows");

    stage.command(0, "store", "level", "events", "fenced", "--yes");
    cluster.awaitComplete(id);
  }

  @Test
  void aTransactionThatStallsFailsWholeAndItsLiveRecordsCanBeSentAgain() throws Exception {
    KafkaGate gate = stage.join("atomic", 1, GROUP);
    var jobs = List.of(job("atomic", "hal", 1, "stalled hal"), job("atomic", "ida", 1, "ida"));
    try (var producer = stage.producer(Map.of("transactional.id", "atomic"))) {
      producer.initTransactions();
      producer.beginTransaction();
      var stalled = inBackground(() -> gate.send(producer, jobs).await());
      producer.judged.await();
      String id = cluster.erase("hal");
      cluster.awaitComplete(id);

      producer.resume.countDown();
      assertThatThrownBy(stalled::get).hasCauseInstanceOf(SendException.class);
      producer.abortTransaction();
      producer.beginTransaction();
      assertThat(gate.send(producer, jobs).await().get(0)).isInstanceOf(Outcome.Refused.class);
      producer.commitTransaction();
    }
    assertThat(stage.raw("atomic")).containsExactly("ida");

    // The commit's marker, which is written after the commit returns, is all that stays.
    try (var reader = stage.consumer(Map.of("isolation.level", "read_committed"))) {
      reader.assign(List.of(new TopicPartition("atomic", 0)));
      soon().pollInSameThread().until(() -> !reader.poll(POLL).isEmpty());
    }
    String id = cluster.erase("ida");
    stage.trim(
        "atomic", stage.offsets("atomic", OffsetSpec.latest()).values().iterator().next() - 1);
    cluster.awaitComplete(id);
  }

  @Test
  void prefetchedRecordsAreJudgedWhenTheyAreHandedOutAlsoAfterARebalance() throws Exception {
    KafkaGate gate = stage.join("ahead", 1);
    stage.send("ahead", 1, "jo", "kim", "lee", "jo", "max");
    Map<String, Object> settings = Map.of("group.id", "pair", "max.poll.records", 1);
    List<String> shown = new ArrayList<>();
    try (var first = stage.consumer(settings)) {
      first.subscribe(List.of("ahead"));
      while (shown.isEmpty()) {
        gate.poll(first, POLL).forEach(job -> shown.add(job.subject()));
      }
      cluster.erase("kim");
      var polled = gate.poll(first, POLL);
      assertThat(polled.records()).isEmpty();
      assertThat(polled.nextOffsets().get(new TopicPartition("ahead", 0)).offset()).isEqualTo(2);
      first.commitSync(polled.nextOffsets());
    }
    cluster.erase("jo");
    try (var second = stage.consumer(settings)) {
      second.subscribe(List.of("ahead"));
      while (!shown.contains("max")) {
        gate.poll(second, POLL).forEach(job -> shown.add(job.subject()));
      }
    }
    assertThat(shown).containsExactly("jo", "lee", "max");
  }

  @Test
  void autoCommitPassesOverNothingWhileTheGateIsLost() throws Exception {
    stage.join("auto", 1);
    stage.send("auto", 1, "ned", "ola");
    // The authority has no gate, and so turns the call down.
    var elsewhere = URI.create(cluster.layout.spec("authority-0").http());
    var lost = new KafkaGate(new HubGate("auto", List.of(elsewhere), cluster.tokens.writer()));
    for (String protocol : List.of("classic", "consumer")) {
      Map<String, Object> settings =
          Map.of(
              "group.id",
              protocol,
              "group.protocol",
              protocol,
              "enable.auto.commit",
              true,
              "auto.commit.interval.ms",
              1);
      try (var consumer = stage.consumer(settings)) {
        consumer.subscribe(List.of("auto"));
        for (int failures = 0; failures < 5; ) {
          try {
            assertThat(lost.poll(consumer, POLL).records()).isEmpty();
          } catch (GateException e) {
            failures++;
          }
        }
      }
      var committed =
          stage.brokers.admin.listConsumerGroupOffsets(protocol).partitionsToOffsetAndMetadata();
      assertThat(committed.get().values()).allMatch(commit -> commit.offset() == 0);
    }
  }

  @Test
  void aRecordWithNoHeaderIsNeitherShownNorDroppedAndHoldsErasuresBack() throws Exception {
    KafkaGate gate = stage.join("mixed", 1);
    stage.send("mixed", 1, "pat");
    stage.sendUngated("mixed", "quin", "quin");
    stage.sendUngated("mixed", "pat", "pat again");
    String id = cluster.erase("quin");
    stage.awaitClosed("mixed", id);
    stage.send("mixed", 1, "rae");
    stage.awaitPending(id, "mixed", "last_error", "mixed has records that were not sent through");

    try (var consumer = stage.consumer(Map.of())) {
      consumer.assign(List.of(new TopicPartition("mixed", 0)));
      assertThat(gate.poll(consumer, Duration.ofSeconds(30)))
          .map(job -> job.subject())
          .containsExactly("pat");
      assertThatThrownBy(() -> gate.poll(consumer, Duration.ofSeconds(30)))
          .isInstanceOfSatisfying(
              UnlabelledRecordException.class, e -> assertThat(e.offset()).isEqualTo(1));
      assertThat(gate.poll(consumer, Duration.ofSeconds(30), record -> record.key()))
          .map(job -> job.record().value())
          .containsExactly("pat again", "rae");
    }
    stage.trim("mixed", 3);
    cluster.awaitComplete(id);
  }

  @Test
  void aReopenedSubjectsNewJobsPassAndItsOldOnesNever() throws Exception {
    stage.join("again", 1, GROUP);
    stage.send("again", 1, "sam");
    String id = cluster.erase("sam");
    cluster.operate("POST", "/v1/subjects/sam/reopen", Map.of()).expect(409);
    assertThat(stage.work("again")).isEmpty();
    cluster.awaitComplete(id);
    cluster.operate("POST", "/v1/subjects/sam/reopen", Map.of()).expect(200);

    assertThat(stage.send("again", 1, "sam"))
        .containsExactly(new Outcome.Refused("stale_generation", 3));
    assertThat(stage.send("again", 3, "sam").get(0)).isInstanceOf(Outcome.Sent.class);
    // A store that joins now has yet to confirm the old erasure, and must not hold her up.
    stage.join("newer", 1);
    assertThat(stage.send("newer", 3, "sam").get(0)).isInstanceOf(Outcome.Sent.class);
    assertThat(stage.work("again")).containsExactly("sam");
    assertThat(cluster.erasure(id).at("/stores/again/lapses").asInt()).isZero();
  }

  @Test
  void aLargeBatchGetsTheSameVerdictsAsSmallOnes() throws Exception {
    KafkaGate gate = stage.join("bulk", 1);
    cluster.awaitComplete(cluster.erase("back"));
    cluster.operate("POST", "/v1/subjects/back/reopen", Map.of()).expect(200);
    cluster.erase("gone");
    List<KafkaGate.Outgoing<String, String>> odd = new ArrayList<>();
    for (String subject : List.of("back", "gone", "\"quoted\\", "leaving")) {
      for (long generation = 0; generation <= 3; generation++) {
        odd.add(job("bulk", subject, generation, subject));
      }
    }
    List<KafkaGate.Outgoing<String, String>> all = new ArrayList<>(odd);
    all.addAll(Collections.nCopies(HubGate.MOST_PER_CALL + 100, job("bulk", "plain", 1, "plain")));
    all.addAll(odd);
    try (var producer = stage.producer(Map.of())) {
      List<String> small = words(gate.send(producer, odd).await());
      List<String> large = words(gate.send(producer, all).await());
      assertThat(small).filteredOn("sent"::equals).hasSize(3);
      assertThat(large)
          .startsWith(small.toArray(String[]::new))
          .endsWith(small.toArray(String[]::new));
    }
    assertThat(cluster.audit("gone", "write_refused")).hasSize(12);

    cluster.erase("leaving");
    assertThat(HashMultiset.create(stage.work("bulk")).entrySet())
        .containsExactlyInAnyOrder(
            Multisets.immutableEntry("back", 3),
            Multisets.immutableEntry("\"quoted\\", 3),
            Multisets.immutableEntry("plain", HubGate.MOST_PER_CALL + 100));
    for (String subjects :
        List.of("", "a  b", "a ", "é", "a ".repeat(HubGate.MOST_PER_CALL) + "a")) {
      String body = Json.MAPPER.writeValueAsString(Map.of("subjects", subjects));
      cluster
          .send("hub-0", cluster.tokens.writer(), "POST", "/v1/stores/bulk/screen", body)
          .expect(400);
    }
  }

  private static List<String> words(List<Outcome> outcomes) {
    return outcomes.stream().map(one -> one instanceof Outcome.Sent ? "sent" : "" + one).toList();
  }

  @Test
  void aHoldKeepsTheSubjectsJobsFlowingUntilItIsLifted() throws Exception {
    stage.join("held", 1, GROUP);
    String hold =
        cluster
            .operate("POST", "/v1/holds", Map.of("subject", "tom", "reason", "Case 7"))
            .text("id");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "tom")).expect(423);
    stage.send("held", 1, "tom");
    assertThat(stage.work("held")).containsExactly("tom");

    stage.send("held", 1, "tom");
    stage.command(0, "hold", "lift", hold, "--yes");
    soon().until(() -> cluster.look("/v1/subjects/tom").json().get("erased").asBoolean());
    assertThat(stage.work("held")).isEmpty();
    cluster.awaitComplete(cluster.erase("tom"));
  }

  private String verified(String subject) throws Exception {
    Path certificate = dir.resolve(subject + "-certificate.json");
    stage.command(0, "certificate", subject, "-o", certificate.toString());
    Path key = Files.writeString(dir.resolve("key.pem"), cluster.look("/v1/public-key").body());
    return Run.cenotaph(dir, List.of("verify", "" + certificate, "--key", "" + key)).output();
  }
}
