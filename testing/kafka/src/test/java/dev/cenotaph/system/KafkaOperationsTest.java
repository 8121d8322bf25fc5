package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaStage.AGE;
import static dev.cenotaph.system.KafkaStage.GROUP;
import static dev.cenotaph.system.KafkaStage.LIMIT;
import static dev.cenotaph.system.KafkaStage.job;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.kafka.KafkaGate;
import dev.cenotaph.kafka.Outcome;
import dev.cenotaph.launcher.HubFiles;
import dev.cenotaph.protocol.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** What operators do to the topics and to the cluster. */
class KafkaOperationsTest extends KafkaFixture {
  @Test
  void aTopicThatCannotBeCoveredIsRefusedByNameAndLeavesNoFile() throws Exception {
    stage.createTopic("keyed", 1, "cleanup.policy", "compact");
    stage.createTopic("endless", 1, "retention.ms", "-1");
    stage.createTopic("appended", 1, "message.timestamp.type", "LogAppendTime");
    stage.createTopic("patient", 1, LIMIT, Long.toString(Long.MAX_VALUE));
    Map<String, Object> none = Map.of();
    var topics =
        Map.of("keyed", none, "endless", none, "appended", none, "patient", none, "absent", none);
    var client = Map.of("bootstrap.servers", stage.brokers.addresses());

    assertThat(refusal(Map.of("client", client, "topics", topics)))
        .contains(
            "keyed is compacted",
            "endless keeps records for ever",
            "appended ignores producers' timestamps",
            "patient has no usable limit",
            "absent does not exist");
    assertThat(refusal(Map.of("client", client, "topics", Map.of("keyed", Map.of("trim", 1)))))
        .contains("settings are invalid", "trim");
    assertThat(refusal(Map.of("client", Map.of("bootstrap.servers", "no port"), "topics", topics)))
        .contains("cannot connect to Kafka");
    Map<String, String> login = new HashMap<>(client);
    login.put("security.protocol", "SASL_PLAINTEXT");
    login.put("sasl.jaas.config", "Module required password=two words;");
    assertThat(refusal(Map.of("client", login, "topics", topics)))
        .contains("sasl.jaas.config is missing or malformed");
    assertThat(stage.add(REFUSED, "keyed", "counted")).contains("no connector for a counted kafka");
    assertThat(HubFiles.first(cluster.layout, "odd")).doesNotExist();
    cluster
        .look("/v1/stores")
        .items()
        .forEach(store -> assertThat(store.get("name").asText()).isNotIn("odd", "keyed"));
    assertThat(stage.raw("patient")).isEmpty();
  }

  private String refusal(Object settings) throws Exception {
    return stage.add(REFUSED, "odd", "fenced", Json.MAPPER.valueToTree(settings));
  }

  @Test
  void aLimitThatIsTurnedOffStopsErasuresAndALateJobTakesItsConfirmationBack() throws Exception {
    KafkaGate gate = stage.join("lax", 1, GROUP);
    try (var producer = stage.producer(Map.of())) {
      var late = List.of(job("lax", "ann", 1, "stalled ann"));
      var stalled = inBackground(() -> gate.send(producer, late).await());
      producer.judged.await();
      String ann = cluster.erase("ann");
      cluster.awaitComplete(ann);

      stage.configure("lax", "message.timestamp.type", "LogAppendTime");
      String bo = cluster.erase("bo");
      stage.awaitPending(bo, "lax", "last_error", "lax ignores producers' timestamps");
      assertThat(cluster.erasure(ann).get("state").asText()).isEqualTo("complete");
      producer.resume.countDown();
      assertThat(stalled.get().get(0)).isInstanceOf(Outcome.Sent.class);
      stage.awaitPending(ann, "lax", "last_error", "lax ignores producers' timestamps");

      stage.configure("lax", "message.timestamp.type", "CreateTime");
      stage.awaitClosed("lax", bo);
      stage.assertStaysPending(ann, "lax");
      assertThat(stage.work("lax")).isEmpty();
      cluster.awaitComplete(ann);
      cluster.awaitComplete(bo);
    }
  }

  @Test
  void aTopicIsFollowedWhenItIsWidenedAndWhenItIsMadeAgain() throws Exception {
    KafkaGate gate = stage.join("wide", 1, GROUP);
    stage.brokers.admin.createPartitions(Map.of("wide", NewPartitions.increaseTo(2))).all().get();
    stage.brokers.awaitReady();
    try (var producer = stage.producer(Map.of())) {
      var record = new ProducerRecord<>("wide", 1, "cy", "cy");
      gate.send(producer, List.of(new KafkaGate.Outgoing<>("cy", 1, record))).await();
    }
    String cy = cluster.erase("cy");
    stage.awaitClosed("wide", cy);
    stage.assertStaysPending(cy, "wide");

    stage.brokers.admin.deleteTopics(List.of("wide")).all().get();
    stage.awaitPending(cy, "wide", "last_error", "wide does not exist");
    stage.createTopic("wide", 1);
    cluster.awaitComplete(cy);
    stage.send("wide", 1, "di");
    String di = cluster.erase("di");
    stage.awaitClosed("wide", di);
    stage.assertStaysPending(di, "wide");
    assertThat(stage.work("wide")).isEmpty();
    cluster.awaitComplete(di);
  }

  @Test
  void aPausedStoreTrimsNothingAndOtherGroupsAreWaitedFor() throws Exception {
    String id = cluster.erase("early");
    stage.createTopic("shared", 1);
    stage.add(0, "shared", "fenced", GROUP, "idle");
    stage.send("shared", 1, "ed");
    assertThat(stage.work("shared")).containsExactly("ed");
    stage.awaitClosed("shared", id);
    assertThat(stage.raw("shared")).containsExactly("ed");

    stage.pause("shared");
    var settings =
        Map.of(
            "client", Map.of("bootstrap.servers", stage.brokers.addresses()),
            "topics", Map.of("shared", Map.of("trim_after", List.of(GROUP))));
    HubFiles.write(cluster.layout, "shared", settings);
    String ed = cluster.erase("ed");
    Thread.sleep(AGE.toMillis());
    assertThat(stage.raw("shared")).containsExactly("ed");
    stage.command(0, "store", "resume", "shared");
    cluster.awaitComplete(ed);
    assertThat(stage.raw("shared")).isEmpty();
  }

  @Test
  void aCommitPastTheEndOfTheLogTrimsNothing() throws Exception {
    stage.join("cut", 1, GROUP);
    var beyond = Map.of(new TopicPartition("cut", 0), new OffsetAndMetadata(1000));
    stage.brokers.admin.alterConsumerGroupOffsets(GROUP, beyond).all().get();
    stage.send("cut", 1, "fay");
    stage.awaitClosed("cut", cluster.erase("anyone"));
    assertThat(stage.raw("cut")).containsExactly("fay");
  }

  /** A consumer that has outlived a restore of the brokers' disks commits such a one. */
  @Test
  void aCommitOfAnEpochThatThePartitionHasNotReachedTrimsNothing() throws Exception {
    stage.join("future", 1, GROUP);
    stage.send("future", 1, "jo", "kim");
    stage.commit(GROUP, "future", new OffsetAndMetadata(1, Optional.of(99), ""));
    stage.awaitPending(cluster.erase("whoever"), "future", "waiting_for", "was ahead of future-0");
    assertThat(stage.raw("future")).containsExactly("jo", "kim");
  }

  @Test
  void aCommitWithNoEpochTrimsUpToAChangeOfLeaderAndTheErasureNamesTheWayOn() throws Exception {
    stage.join("rolled", 1, GROUP);
    stage.send("rolled", 1, "lee");
    stage.lead("rolled", (stage.leaderOf("rolled") + 1) % Brokers.COUNT);
    stage.send("rolled", 1, "max", "ned");
    String id = cluster.erase("ned");
    stage.commit(GROUP, "rolled", 3);
    stage.awaitPending(id, "rolled", "waiting_for", "kafka-delete-records.sh");
    assertThat(stage.raw("rolled")).containsExactly("max", "ned");

    stage.trim("rolled", 3);
    cluster.awaitComplete(id);
  }

  /** The group's consumers have been told that it is out of range, and have started again. */
  @Test
  void aCommitThatWasPastTheEndStillTrimsNothingOnceTheLogHasGrownPastIt() throws Exception {
    stage.join("regrown", 1, GROUP);
    stage.send("regrown", 1, "gus");
    stage.commit(GROUP, "regrown", 2);
    stage.awaitPending(
        cluster.erase("someone"), "regrown", "waiting_for", "was ahead of regrown-0");
    stage.send("regrown", 1, "hal", "ida");
    stage.awaitClosed("regrown", cluster.erase("someone-else"));
    assertThat(stage.raw("regrown")).containsExactly("gus", "hal", "ida");

    stage.commit(GROUP, "regrown", 1);
    soon().until(() -> stage.raw("regrown").equals(List.of("hal", "ida")));
  }

  @Test
  void aGroupIsNotBlamedForATopicThatDoesNotNameIt() throws Exception {
    stage.createTopic("named", 1);
    stage.createTopic("unnamed", 1);
    stage.lead("named", (stage.leaderOf("named") + 1) % Brokers.COUNT);
    stage.commit(GROUP, "unnamed", 1000);
    var topics = Map.of("named", Map.of("trim_after", List.of(GROUP)), "unnamed", Map.of());
    stage.add(0, "named", "fenced", Json.MAPPER.valueToTree(settingsOf(topics)));
    stage.send("named", 1, "oz");
    stage.commit(GROUP, "named", 1);
    stage.awaitPending(cluster.erase("oz"), "named", "waiting_for", "records of named-0");
  }

  /**
   * Trimming begins only at the end, so the hub has seen no more than one that has just started.
   */
  @Test
  void aCommitOfAReplacedLogSparesWhatItsConsumerWentBackFor() throws Exception {
    String topic = topicWhoseConsumerWentBack("anew");
    List<String> sent = stage.raw(topic);
    assertThat(sent).contains("pia", "quin", "rex");
    var topics = Map.of(topic, Map.of("trim_after", List.of(GROUP)));
    HubFiles.write(cluster.layout, topic, settingsOf(topics));
    String id = cluster.erase("some-other");

    record Look(boolean declined, List<String> left) {}
    Look judged =
        soon()
            .until(
                () -> new Look(stage.declinesCommit(id, topic), stage.raw(topic)),
                look -> look.declined() || !look.left().equals(sent));
    assertThat(judged.left()).isEqualTo(sent);
  }

  /** The commit is that of a consumer which has outlived an earlier topic of this name. */
  private String topicWhoseConsumerWentBack(String topic) throws Exception {
    KafkaGate gate = stage.join(topic, 1);
    stage.commit(GROUP, topic, new OffsetAndMetadata(2, Optional.of(0), ""));
    TopicPartition first = new TopicPartition(topic, 0);
    try (var consumer = stage.consumer(Map.of("group.id", GROUP))) {
      consumer.assign(List.of(first));
      do {
        consumer.commitSync(gate.poll(consumer, KafkaStage.POLL).nextOffsets());
      } while (consumer.position(first) != 0);
    }
    stage.send(topic, 1, "pia", "quin", "rex");
    var end = stage.brokers.admin.listOffsets(Map.of(first, OffsetSpec.latest()));
    // The case needs the commit's epoch, and a busy machine can cost a leader its place.
    boolean firstLeader = end.partitionResult(first).get().leaderEpoch().orElseThrow() == 0;
    return firstLeader ? topic : topicWhoseConsumerWentBack(topic + "-again");
  }

  private Object settingsOf(Object topics) {
    return Map.of(
        "client", Map.of("bootstrap.servers", stage.brokers.addresses()), "topics", topics);
  }

  @Test
  void proceduresInSequenceLoseNoLiveJobAndShowNoErasedOne() throws Exception {
    stage.join("daily", 2, GROUP);
    List<String> members = List.of("authority-0", "authority-1", "authority-2");
    String backup =
        Json.MAPPER
            .readTree(stage.command(0, "backup", "authority-1", "--json"))
            .get("path")
            .asText();
    List<Procedure> procedures =
        List.of(
            () -> {
              cluster.node("hub-0").kill();
              cluster.restart("hub-0");
              cluster.processes.stop("hub-1");
              cluster.restart("hub-1");
            },
            () -> {
              cluster.processes.killAll();
              cluster.processes.up();
            },
            () -> rebuild(members, "restore", "authority-0", "--from", backup, "--yes"),
            () -> rebuild(members.subList(1, 3), "recover", "authority-0", "--yes"));
    List<String> erasures = new ArrayList<>();
    for (Procedure procedure : procedures) {
      String gone = "gone-" + erasures.size();
      String kept = "kept-" + erasures.size();
      stage.send("daily", 1, gone, kept);
      erasures.add(cluster.erase(gone));
      procedure.run();

      assertThat(stage.send("daily", 1, gone)).containsExactly(new Outcome.Refused("erased", 2));
      stage.assertStaysPending(erasures.get(erasures.size() - 1), "daily");
      assertThat(stage.work("daily")).containsExactly(kept);
      erasures.forEach(cluster::awaitComplete);
      assertThat(stage.raw("daily")).isEmpty();
    }
    cluster.operate("POST", "/v1/subjects/gone-0/reopen", Map.of()).expect(200);
    stage.send("daily", 3, "gone-0");
    assertThat(stage.work("daily")).containsExactly("gone-0");
    soon()
        .untilAsserted(() -> assertThat(cluster.look("/v1/alerts").body()).doesNotContain("daily"));
  }

  private interface Procedure {
    void run() throws Exception;
  }

  private void rebuild(List<String> lost, String... command) throws Exception {
    cluster.node("authority-0").kill();
    for (String node : lost) {
      cluster.wipe(node);
    }
    for (String node : List.of("authority-1", "authority-2")) {
      cluster.node(node).start();
      soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() != 0);
    }
    stage.command(0, command);
    stage.command(0, "hold", "confirm", "--yes");
  }
}
