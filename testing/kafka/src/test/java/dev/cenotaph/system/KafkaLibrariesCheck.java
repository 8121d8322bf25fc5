package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaStage.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerRecord;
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
    assertThat(linesOf(start(topic, "send", ann, "bo"))).containsExactly("sent", "sent");
    try (var producer = stage.producer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, ann, "old")).get();
      producer.send(new ProducerRecord<>(topic, "cy", "old")).get();
    }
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

  private Process start(String topic, String... words) throws IOException {
    List<String> command =
        new ArrayList<>(
            topic.equals("python")
                ? List.of(System.getProperty("apps.python"), "app.py")
                : List.of("node", "--no-warnings", "app.js"));
    command.add(cluster.layout.dir().resolve("cluster.json").toString());
    command.addAll(List.of(stage.brokers.addresses(), topic));
    command.addAll(List.of(words));
    return new ProcessBuilder(command).directory(APPS.toFile()).redirectErrorStream(true).start();
  }

  private static List<String> linesOf(Process app) throws InterruptedException {
    List<String> lines = app.inputReader(UTF_8).lines().toList();
    assertThat(app.waitFor()).as(String.join("\n", lines)).isZero();
    return lines;
  }
}
