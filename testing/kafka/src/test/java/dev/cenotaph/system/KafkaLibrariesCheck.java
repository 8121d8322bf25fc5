package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaStage.GROUP;
import static dev.cenotaph.system.KafkaStage.LIMIT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Python and TypeScript libraries, with their real clients, beside the Java one. */
class KafkaLibrariesCheck extends KafkaFixture {
  private static final Path APPS =
      Path.of(Objects.requireNonNull(System.getProperty("apps"), "Use testing/kafka/libraries"));

  @ParameterizedTest
  @ValueSource(strings = {"python", "typescript"})
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aBacklogIsHiddenAndALateJobNeverLands(String topic) throws Exception {
    String ann = "ann-" + topic;
    stage.join(topic, 1, GROUP);
    changeLeaderUnderPython(topic);
    assertThat(linesOf(start(topic, "send", ann, "bo"))).containsExactly("sent", "sent");
    stage.sendUngated(topic, ann, "old");
    stage.sendUngated(topic, "cy", "old");
    stage.send(topic, 1, ann, "di");
    Process stalled = start(topic, "stall", ann, "late");
    BufferedReader said = stalled.inputReader(UTF_8);
    assertThat(said.readLine()).isEqualTo("judged");

    String id = cluster.erase(ann);
    assertThat(linesOf(start(topic, "work", "di")))
        .containsExactly("bo 1", "unlabelled 2", "cy 1", "di 1");
    cluster.awaitComplete(id);

    try (var in = stalled.outputWriter(UTF_8)) {
      in.write("go\n");
    }
    assertThat(linesOf(stalled)).containsExactly("erased", "sent");
    assertThat(stage.raw(topic)).containsExactly("late");
    assertThat(stage.work(topic)).containsExactly("late");
    assertThat(cluster.audit(ann, "write_refused")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"python-atomic", "typescript-atomic"})
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aTransactionThatStallsFailsWholeAndAbortedJobsHoldNoErasureUp(String topic)
      throws Exception {
    String ann = "ann-" + topic;
    String cy = "cy-" + topic;
    String di = "di-" + topic;
    stage.join(topic, 1, topic);
    changeLeaderUnderPython(topic);
    Process stalled = start(topic, "transact", ann, "bo");
    assertThat(stalled.inputReader(UTF_8).readLine()).isEqualTo("judged");
    cluster.awaitComplete(cluster.erase(ann));
    try (var in = stalled.outputWriter(UTF_8)) {
      in.write("go\n");
    }
    assertThat(linesOf(stalled)).containsExactly("failed", "erased", "sent");
    // One is of the stalled send, and the rest are of its repeats.
    assertThat(cluster.audit(ann, "write_refused")).hasSizeGreaterThan(1);
    assertThat(linesOf(start(topic, "abort", cy))).containsExactly("sent");
    assertThat(stage.raw(topic)).containsExactly("bo", cy);

    Process worker = start(topic, "follow");
    try {
      assertThat(worker.inputReader(UTF_8).readLine()).isEqualTo("bo 1");
      cluster.awaitComplete(cluster.erase(cy));
      assertThat(stage.raw(topic)).isEmpty();

      // The worker has caught up, so these come to it with no job beside them.
      assertThat(linesOf(start(topic, "abort", di))).containsExactly("sent");
      cluster.awaitComplete(cluster.erase(di));
      assertThat(stage.raw(topic)).isEmpty();
    } finally {
      worker.destroyForcibly();
    }
  }

  /** A batch of this size is screened, and only its doubtful records are judged. */
  @ParameterizedTest
  @ValueSource(strings = {"python-bulk", "typescript-bulk"})
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLargeBatchIsRefusedAndHiddenAsASmallOneIs(String topic) throws Exception {
    stage.join(topic, 1, GROUP);
    String back = "back-" + topic;
    String gone = "gone-" + topic;
    String leaving = "leaving-" + topic;
    cluster.awaitComplete(cluster.erase(back));
    cluster.operate("POST", "/v1/subjects/" + back + "/reopen", Map.of()).expect(200);
    cluster.erase(gone);
    stage.send(topic, 3, back);
    List<String> words = new ArrayList<>(List.of("send", back, leaving));
    IntStream.range(0, 10_100).forEach(n -> words.add("p" + n));
    words.addAll(List.of(gone, "\"last\\"));
    assertThat(linesOf(start(topic, words.toArray(String[]::new))))
        .startsWith("stale_generation", "sent")
        .endsWith("erased", "sent")
        .filteredOn("sent"::equals)
        .hasSize(10_102);
    assertThat(cluster.audit(gone, "write_refused")).hasSize(1);

    cluster.erase(leaving);
    assertThat(linesOf(start(topic, "work", "\"last\\")))
        .startsWith(back + " 3", "p0 1")
        .hasSize(10_102);
  }

  /** The polls that raise come first after an assignment, after a seek, and after a record. */
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void pythonLosesNoJobToAPollThatRaisesAndNoneThatItSkipsIsTrimmed() throws Exception {
    String topic = "python-account";
    stage.join(topic, 1, GROUP);
    stage.send(topic, 1, "a", "b", "c");
    assertThat(linesOf(start(topic, "stumble", "c"))).containsExactly("a b c");
    stage.pause(topic);
    stage.send(topic, 1, "d", "e", "f");
    assertThat(linesOf(start(topic, "skip", "f"))).containsExactly("d f");
    stage.send(topic, 1, "g");
    assertThat(linesOf(start(topic, "stumble", "g"))).containsExactly("g");
    stage.command(0, "store", "resume", topic);
    stage.awaitPending(cluster.erase("g"), topic, "waiting_for", "has skipped records");
    assertThat(stage.raw(topic)).containsExactly("e", "f", "g");

    assertThat(linesOf(start(topic, "older"))).singleElement(STRING).contains("2.13.2 or later");
    assertThat(linesOf(start(topic, "mute", "h")))
        .singleElement(STRING)
        .contains("delivery.report.only.error");
  }

  /** The new leader has the other partition too, and so answers KafkaJS's first try. */
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void typeScriptSendsEachRecordOnceWhenALeaderHasChanged() throws Exception {
    String topic = "typescript-moved";
    var replicas = Map.of(0, List.of(0, 1, 2), 1, List.of(1, 2, 0));
    stage.createTopic(new NewTopic(topic, replicas).configs(Map.of(LIMIT, "3600000")), 2);
    stage.add(0, topic, "fenced");
    List<String> subjects = IntStream.range(0, 12).mapToObj(n -> "keyed-" + n).toList();
    Process app =
        start(topic, Stream.concat(Stream.of("twice"), subjects.stream()).toArray(String[]::new));
    BufferedReader said = app.inputReader(UTF_8);
    for (String line = said.readLine(); !"judged".equals(line); line = said.readLine()) {
      assertThat(line).isEqualTo("sent");
    }
    stage.lead(topic, 1);
    try (var in = app.outputWriter(UTF_8)) {
      in.write("go\n");
    }
    assertThat(linesOf(app)).hasSameSizeAs(subjects).containsOnly("sent");
    assertThat(stage.raw(topic))
        .containsExactlyInAnyOrderElementsOf(Iterables.concat(subjects, subjects));
  }

  /** The hub then trims only by commits that name their epoch, which those of KafkaJS do not. */
  private void changeLeaderUnderPython(String topic) throws Exception {
    if (topic.startsWith("python")) {
      stage.lead(topic, (stage.leaderOf(topic) + 1) % Brokers.COUNT);
    }
  }

  /** A topic's name begins with its app's language. */
  private Process start(String topic, String... words) throws IOException {
    return start(stage, topic.split("-", 2)[0], "app", Lists.asList(topic, words));
  }

  static Process start(KafkaStage stage, String language, String app, List<String> words)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            language.equals("python")
                ? List.of(System.getProperty("apps.python"), app + ".py")
                : List.of("node", "--no-warnings", app + ".js"));
    command.add(stage.cluster.layout.dir().resolve("cluster.json").toString());
    command.add(stage.brokers.addresses());
    command.addAll(words);
    return new ProcessBuilder(command).directory(APPS.toFile()).redirectErrorStream(true).start();
  }

  static List<String> linesOf(Process app) throws InterruptedException {
    List<String> lines = app.inputReader(UTF_8).lines().toList();
    assertThat(app.waitFor()).as(String.join("\n", lines)).isZero();
    return lines;
  }
}
