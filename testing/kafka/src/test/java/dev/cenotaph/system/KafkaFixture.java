package dev.cenotaph.system;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** One stage for a class's tests, each of which has stores and subjects of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class KafkaFixture {
  static final int REFUSED = 4;

  KafkaStage stage;
  TestCluster cluster;
  Path dir;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    dir = folder;
    stage = newStage(folder);
    cluster = stage.cluster;
  }

  KafkaStage newStage(Path folder) throws IOException {
    return new KafkaStage(folder);
  }

  /** The last test may have just started a broker. */
  @BeforeEach
  void awaitBrokers() {
    stage.brokers.awaitReady();
  }

  @AfterEach
  void retireStores() {
    cluster.look("/v1/stores").items().stream()
        .filter(store -> store.has("level") && store.get("retired_at").isNull())
        .forEach(store -> stage.retire(store.get("name").asText()));
  }

  @AfterAll
  void stop() {
    stage.close();
  }

  static <T> FutureTask<T> inBackground(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    return task;
  }
}
