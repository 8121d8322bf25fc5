package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaStage.AGE;
import static dev.cenotaph.system.KafkaStage.GROUP;
import static dev.cenotaph.system.KafkaStage.LIMIT;
import static dev.cenotaph.system.KafkaStage.job;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.gate.HubGate;
import dev.cenotaph.kafka.KafkaGate;
import dev.cenotaph.kafka.KafkaGate.Outgoing;
import dev.cenotaph.launcher.HubFiles;
import dev.cenotaph.launcher.Jvm;
import dev.cenotaph.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Hubs that are shown too little of the topics, or too much at once. */
class KafkaViewsTest extends KafkaFixture {
  private static final int CUT = 2;

  @Override
  KafkaStage newStage(Path folder) throws IOException {
    return new KafkaStage(folder, /* relayed= */ true);
  }

  /** The broker goes on as the leader of both topics, and the hubs have been given no other. */
  @Test
  void aBrokerThatIsCutOffFromTheControllersCompletesNoErasure() throws Exception {
    List<String> topics = List.of("deposed", "widened");
    for (String topic : topics) {
      var limit = Map.of(LIMIT, Long.toString(AGE.toMillis()));
      stage.createTopic(new NewTopic(topic, Map.of(0, List.of(CUT, 0, 1))).configs(limit), 1);
      stage.lead(topic, CUT);
      stage.add(0, topic, "fenced", stage.brokers.address(CUT), List.of(GROUP));
    }
    cluster.awaitComplete(cluster.erase("early"));

    String id;
    Map<String, Object> sound = Map.of("bootstrap.servers", stage.brokers.address(0));
    stage.brokers.links().cutOff(CUT);
    try {
      soon().ignoreExceptions().until(() -> brokersKnownTo(sound) == 2);
      try (Admin admin = Admin.create(sound)) {
        var wider = NewPartitions.increaseTo(2, List.of(List.of(0, 1, CUT)));
        admin.createPartitions(Map.of("widened", wider)).all().get();
      }
      try (var producer = stage.producer(sound)) {
        for (int partition = 0; partition < topics.size(); partition++) {
          String topic = topics.get(partition);
          var record = new ProducerRecord<>(topic, partition, "ann", "ann");
          stage.gate(topic).send(producer, List.of(new Outgoing<>("ann", 1, record))).await();
        }
      }
      id = cluster.erase("ann");
      Thread.sleep(AGE.multipliedBy(2).toMillis());
      topics.forEach(topic -> stage.assertStaysPending(id, topic));
    } finally {
      stage.brokers.links().cutOff(ControllerLinks.NOBODY);
    }
    stage.brokers.awaitReady();
    for (String topic : topics) {
      assertThat(stage.work(topic)).isEmpty();
    }
    assertThat(cluster.awaitComplete(id).get("stores").findValuesAsText("lapses"))
        .containsOnly("0");
  }

  private static int brokersKnownTo(Map<String, Object> client) throws Exception {
    try (Admin admin = Admin.create(client)) {
      return admin.describeCluster().nodes().get().size();
    }
  }

  @Test
  void aRecordWithNoHeaderTakesConfirmationsBackUntilItHasLeft() throws Exception {
    stage.join("bypassed", 1);
    String id = cluster.erase("bo");
    cluster.awaitComplete(id);
    stage.sendUngated("bypassed", "bo", "bo");
    stage.awaitPending(id, "bypassed", "last_error", "not sent through the gate");
    stage.trim("bypassed", 1);
    cluster.awaitComplete(id);
  }

  @Test
  void aHubThatCannotReachTheBrokersIsNamedOnceItsRecordsHoldAnErasureUp() throws Exception {
    stage.join("unseen", 1);
    stage.command(0, "store", "move", "unseen", "--hub", "hub-1");
    Path file = HubFiles.first(cluster.layout, "unseen");
    String unused = "127.0.0.1:" + (PortLane.firstSpare() + 3 * Brokers.COUNT);
    Files.writeString(file, Files.readString(file).replace(stage.brokers.addresses(), unused));
    // So it has closed nothing before it lost the brokers.
    cluster.processes.stop("hub-0");
    cluster.restart("hub-0");
    var blind =
        new KafkaGate(new HubGate("unseen", stage.hubs().subList(0, 1), cluster.tokens.writer()));
    try (var producer = stage.producer(Map.of())) {
      blind.send(producer, List.of(job("unseen", "cy", 1, "cy"))).await();
      String id = cluster.erase("cy");
      soon()
          .pollInterval(KafkaStage.POLL)
          .untilAsserted(
              () -> {
                stage.trim("unseen", stage.sendOne(blind, producer, job("unseen", "di", 1, "di")));
                assertThat(cluster.look("/v1/alerts").body()).contains("cannot probe the brokers");
              });
      stage.trim("unseen", -1);
      cluster.awaitComplete(id);
    }
  }

  /** It unpacks to more than twice a hub's heap, within the records and bytes of one fetch. */
  @Test
  void aBacklogThatIsHighlyCompressedEndsNoHub() throws Exception {
    stage.createTopic("packed", 1, LIMIT, "3600000");
    stage.add(0, "packed", "fenced");
    try (var producer = stage.producer(Map.of("compression.type", "zstd"))) {
      var pages = Collections.nCopies(450, job("packed", "ed", 1, "x".repeat(900_000)));
      stage.gate("packed").send(producer, pages).await();
    }
    stage.sendUngated("packed", null, "the last");
    for (String hub : List.of("hub-0", "hub-1")) {
      cluster.processes.stop(hub);
    }
    List<String> small = List.of("-Xmx160m", "-Xms160m", "-Xmn32m");
    LocalCluster.running(cluster.layout, hub -> Jvm.command(cluster.layout, hub, small)).up();
    stage.awaitPending(cluster.erase("ed"), "packed", "last_error", "not sent through the gate");
    assertThat(List.of("hub-0", "hub-1")).allMatch(hub -> cluster.node(hub).isRunning());
  }
}
