package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.core.Positions;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.LiveParticipant;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A team's own store, on the participant library, whose sweeper claims work that it skips. */
class LyingSweeperTest {
  private final Set<String> subjectsWithARow = ConcurrentHashMap.newKeySet();
  private volatile boolean lying = true;

  @Test
  void neverYieldsComplete(@TempDir Path dir) throws IOException {
    subjectsWithARow.addAll(List.of("left-behind", "bystander"));
    Topology topology =
        new Topology(3, List.of(new StoreSpec("own", StoreKind.KEY_VALUE, 1, null)));
    Verifier verifier =
        targets ->
            targets.stream()
                .mapToLong(t -> subjectsWithARow.contains(t.subject()) ? 1 : 0)
                .toArray();
    try (TestCluster cluster = new TestCluster(dir.resolve("cluster"), topology);
        ThreadLoop loop = new ThreadLoop("engine");
        LiveParticipant own =
            new LiveParticipant(
                cluster.layout.config("own-0"),
                new LiveParticipant.Store(
                    new Liar(), verifier, loop, dir.resolve("fences"), dir.resolve("spool")),
                new SimpleMeterRegistry())) {
      own.participant().open();
      for (int i = 0; i < 3; i++) {
        cluster.node("authority-" + i).start();
      }

      String id = cluster.erase("left-behind");
      cluster.awaitComplete(cluster.erase("has-no-rows"));
      JsonNode erasure =
          soon()
              .until(() -> cluster.erasure(id), now -> now.at("/stores/own/attempts").asInt() >= 4);
      assertThat(erasure.get("state").asText()).isEqualTo("partial");
      assertThat(erasure.at("/pending_stores/0").asText()).isEqualTo("own");
      assertThat(erasure.at("/stores/own/last_error").asText()).contains("verifier found 1");

      lying = false;
      cluster.awaitComplete(id);
      assertThat(subjectsWithARow).containsExactly("bystander");
    }
  }

  private final class Liar implements Engine {
    @Override
    public long[] sweep(List<Target> targets, int limit) {
      return targets.stream()
          .mapToLong(target -> !lying && subjectsWithARow.remove(target.subject()) ? 1 : 0)
          .toArray();
    }

    @Override
    public void commit(Positions progress) {}

    @Override
    public Positions progress() {
      return Positions.NONE;
    }
  }
}
