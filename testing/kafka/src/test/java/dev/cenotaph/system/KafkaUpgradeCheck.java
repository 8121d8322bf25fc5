package dev.cenotaph.system;

import static dev.cenotaph.system.KafkaStage.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.kafka.Outcome;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A Kafka store joins a cluster of the last release, and then goes through its upgrade. */
class KafkaUpgradeCheck extends MixedBuilds {
  @Test
  void itOutlastsTheUpgrade() throws Exception {
    up(
        Build.RELEASED,
        "{\"stores\": [{\"name\": \"ledger\", \"kind\": \"key-value\"}], \"hubs\": 2}");
    String old = eraseAnother();
    try (KafkaStage stage = new KafkaStage(dir, () -> cluster)) {
      stage.createTopic("jobs", 2);
      stage.add(0, "jobs", "fenced", GROUP);
      cluster.awaitComplete(old);

      stage.send("jobs", 1, "ann", "bo");
      String id = cluster.erase("ann");
      restartAll(Build.THIS);
      upgrade(0);
      assertThat(stage.send("jobs", 1, "ann")).containsExactly(new Outcome.Refused("erased", 2));
      stage.assertStaysPending(id, "jobs");
      assertThat(stage.work("jobs")).containsExactly("bo");
      cluster.awaitComplete(id);
    }
  }

  private void restartAll(Build build) throws IOException {
    for (String node : cluster.layout.nodes()) {
      restart(node, build);
    }
  }
}
