package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaStage.LIMIT;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The rates of a Python and a TypeScript producer, with and without the gate. Run it as {@link
 * KafkaBenchmark}, with the options that {@code testing/kafka/libraries} prints.
 */
class KafkaLibrariesBenchmark extends KafkaFixture {
  @Test
  void rates() throws Exception {
    stage.createTopic("plain", 6, LIMIT, "300000");
    stage.createTopic("gated", 6, LIMIT, "300000");
    stage.add(0, "gated", "fenced");
    List<String> records = List.of(System.getProperty("records", "200000"));
    for (String language : List.of("python", "typescript")) {
      KafkaLibrariesCheck.linesOf(KafkaLibrariesCheck.start(stage, language, "rate", records))
          .forEach(System.out::println);
    }
  }
}
