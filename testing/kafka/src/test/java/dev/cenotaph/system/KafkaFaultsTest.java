package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaStage.AGE;
import static dev.cenotaph.system.KafkaStage.GROUP;
import static dev.cenotaph.system.KafkaStage.LIMIT;
import static dev.cenotaph.system.KafkaStage.job;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.kafka.KafkaGate;
import dev.cenotaph.kafka.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Brokers that fail, lag, tell the wrong time or go back. */
class KafkaFaultsTest extends KafkaFixture {
  /** By the hubs' clocks alone, the erasure would complete and the late job would then land. */
  @Test
  void aLeaderWhoseClockIsBehindKeepsTheErasurePartialUntilAnotherLeads() throws Exception {
    KafkaGate gate = stage.join("skewed", 1, GROUP);
    stage.brokers.stop(2);
    stage.brokers.start(
        2,
        "env",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "faketime",
        "-m",
        "-f",
        "-10m");
    try (var producer = stage.producer(Map.of())) {
      stage.lead("skewed", 2);
      var late = List.of(job("skewed", "ann", 1, "stalled ann"));
      var stalled = inBackground(() -> gate.send(producer, late).await());
      producer.judged.await();
      String id = cluster.erase("ann");
      Thread.sleep(AGE.multipliedBy(2).toMillis());
      stage.assertStaysPending(id, "skewed");

      producer.resume.countDown();
      assertThat(stalled.get().get(0)).isInstanceOf(Outcome.Sent.class);
      stage.lead("skewed", 0);
      stage.awaitClosed("skewed", id);
      stage.assertStaysPending(id, "skewed");
      assertThat(stage.raw("skewed")).containsExactly("stalled ann");
      assertThat(stage.work("skewed")).isEmpty();
      assertThat(cluster.awaitComplete(id).at("/stores/skewed/lapses").asInt()).isZero();
    } finally {
      stage.brokers.stop(2);
      stage.brokers.start(2);
    }
  }

  @Test
  void aRecordThatOnlyTheLeaderHasKeepsAPartitionFromCountingAsEmpty() throws Exception {
    stage.createTopic("thin", 1, "min.insync.replicas", "3");
    stage.add(0, "thin", "fenced", GROUP);
    stage.lead("thin", 0);
    stage.brokers.stop(1);
    String id;
    try (var producer = stage.producer(Map.of("acks", "1"))) {
      stage.gate("thin").send(producer, List.of(job("thin", "bo", 1, "bo"))).await();
      assertThat(stage.offsets("thin", OffsetSpec.latest()).values()).containsExactly(0L);
      id = cluster.erase("bo");
      stage.awaitClosed("thin", id);
      stage.assertStaysPending(id, "thin");
    } finally {
      stage.brokers.start(1);
    }
    soon().until(() -> stage.raw("thin").equals(List.of("bo")));
    assertThat(stage.work("thin")).isEmpty();
    assertThat(cluster.awaitComplete(id).at("/stores/thin/lapses").asInt()).isZero();
  }

  @Test
  void aLeadersDeathLosesNoJobAndOnlyDelaysAnErasure() throws Exception {
    stage.join("led", 3, GROUP);
    stage.send("led", 1, "cy", "di", "ed");
    String id = cluster.erase("cy");
    int leader = stage.leaderOf("led");
    stage.brokers.kill(leader);
    try {
      stage.send("led", 1, "fay", "gus");
      assertThat(stage.work("led")).containsExactlyInAnyOrder("di", "ed", "fay", "gus");
      cluster.awaitComplete(id);
      assertThat(stage.raw("led")).isEmpty();
    } finally {
      stage.brokers.start(leader);
    }
  }

  @Test
  void aCommitFromBeforeAnUncleanElectionTrimsNoRecordOfTheNewLeader() throws Exception {
    var settings =
        Map.of(LIMIT, "5000", "min.insync.replicas", "1", "unclean.leader.election.enable", "true");
    stage.createTopic(new NewTopic("forked", Map.of(0, List.of(0, 1))).configs(settings), 1);
    stage.add(0, "forked", "fenced", GROUP, "slow");
    // So the hub never sees the commit lie past the end.
    stage.pause("forked");
    stage.send("forked", 1, "shared");
    stage.brokers.stop(1);
    stage.send("forked", 1, "lost-1", "lost-2");
    assertThat(stage.work("forked")).containsExactly("shared", "lost-1", "lost-2");
    stage.brokers.stop(0);
    stage.brokers.start(1);
    soon().ignoreExceptions().until(() -> stage.leaderOf("forked") == 1);
    stage.brokers.start(0);
    stage.brokers.awaitReady();

    stage.send("forked", 1, "new-1", "new-2", "new-3");
    stage.work("slow", "forked");
    stage.command(0, "store", "resume", "forked");
    soon().until(() -> !stage.raw("forked").contains("shared"));
    assertThat(stage.work("forked")).containsExactly("new-1", "new-2", "new-3");
    soon().until(() -> stage.raw("forked").isEmpty());
  }

  /** Only the first topic allows the election. The hub sees only the second lose its end. */
  @Test
  void norDoesOneThatNamesNoEpoch() throws Exception {
    List<String> topics = List.of("allowed", "forced", "unseen");
    for (String topic : topics) {
      String unclean = Boolean.toString(topic.equals("allowed"));
      var settings =
          Map.of(
              LIMIT, "5000", "min.insync.replicas", "1", "unclean.leader.election.enable", unclean);
      stage.createTopic(new NewTopic(topic, Map.of(0, List.of(0, 1))).configs(settings), 1);
    }
    stage.add(0, "forced", "fenced", GROUP);
    stage.brokers.stop(1);
    for (String topic : topics) {
      stage.sendUngated(topic, null, "lost");
    }
    String erasure = cluster.erase("anyone");
    stage.awaitPending(erasure, "forced", "last_error", "not sent through the gate");
    stage.brokers.stop(0);
    stage.brokers.start(1);
    for (String topic : topics) {
      var first = Set.of(new TopicPartition(topic, 0));
      soon()
          .ignoreExceptions()
          .until(
              () -> {
                stage.brokers.admin.electLeaders(ElectionType.UNCLEAN, first).partitions().get();
                return stage.leaderOf(topic) == 1;
              });
    }
    stage.brokers.start(0);
    stage.brokers.awaitReady();
    stage.add(0, "allowed", "fenced", GROUP);
    stage.add(0, "unseen", "fenced", GROUP);

    for (String topic : topics) {
      stage.send(topic, 1, "new-1", "new-2");
      stage.commit(GROUP, topic, 1);
    }
    String later = cluster.erase("anyone-else");
    for (String topic : topics) {
      assertThat(leftOnceJudged(topic, later)).as(topic).containsExactly("new-1", "new-2");
    }

    stage.work("allowed");
    soon().until(() -> stage.raw("allowed").isEmpty());
  }

  /** Waits until the hub has either trimmed by the commit, or said why it does not. */
  private List<String> leftOnceJudged(String topic, String erasure) throws Exception {
    String waitingFor = "/stores/" + topic + "/waiting_for";
    soon()
        .until(
            () ->
                cluster.erasure(erasure).at(waitingFor).asText().contains("no leader epoch")
                    || !stage.raw(topic).contains("new-1"));
    return stage.raw(topic);
  }

  @Test
  void restoredDisksMakeTheErasureLapseAndTheGateStillHidesItsJobs() throws Exception {
    stage.join("back", 1, GROUP);
    stage.send("back", 1, "hal", "ida");
    String untouched = cluster.erase("nobody");
    for (int id = 0; id < Brokers.COUNT; id++) {
      stage.brokers.signal(id, "STOP");
    }
    stage.brokers.copyDisks();
    for (int id = 0; id < Brokers.COUNT; id++) {
      stage.brokers.signal(id, "CONT");
    }
    String id = cluster.erase("hal");
    assertThat(stage.work("back")).containsExactly("ida");
    cluster.awaitComplete(id);

    stage.brokers.killAll();
    stage.brokers.putDisksBack();
    stage.brokers.startAll();
    stage.brokers.awaitReady();
    soon().until(() -> cluster.erasure(id).at("/stores/back/lapses").asInt() > 0);
    stage.assertStaysPending(id, "back");
    assertThat(cluster.erasure(untouched).get("state").asText()).isEqualTo("complete");
    assertThat(stage.raw("back")).containsExactly("hal", "ida");
    assertThat(stage.work("back")).containsExactly("ida");
    cluster.awaitComplete(id);
  }
}
