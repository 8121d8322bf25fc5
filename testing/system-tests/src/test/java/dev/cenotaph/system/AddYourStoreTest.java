package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.notes.NotesMain;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The guide's small store, in a real cluster. */
class AddYourStoreTest {
  private static final String NODE = "notes-0";

  @Test
  void itIsErasedRefusesAStaleWriteAndSurvivesARestore(@TempDir Path dir) throws Exception {
    Topology topology =
        new Topology(3, List.of(new StoreSpec("notes", StoreKind.EXTERNAL, 1, null)));
    try (TestCluster cluster = TestCluster.up(dir, topology);
        AgentProcess notes = new AgentProcess(cluster, NODE, NotesMain.class)) {
      notes.awaitReady();
      cluster.put(NODE, "ann", 1, "diary").expect(200);
      cluster.put(NODE, "bo", 1, "diary").expect(200);
      cluster.put(NODE, "bo", -1, "diary").expect(400);
      assertThat(cluster.look("/v1/subjects/ann/export").expect(200).body()).contains("diary");
      Path file = cluster.layout.folder(NODE).data().resolve("notes.json");
      String backup = Files.readString(file);

      cluster.awaitComplete(cluster.erase("ann"));

      assertThat(Files.readString(file)).doesNotContain("\"ann\"");
      assertThat(cluster.put(NODE, "ann", 1, "diary").expect(409).text("reason"))
          .isEqualTo("erased");
      assertThat(cluster.audit("ann", "write_refused")).hasSize(1);

      notes.kill();
      Files.writeString(file, backup);
      notes.start();

      assertThat(cluster.firstCount(NODE, "ann")).isZero();
      assertThat(cluster.rows(NODE, "ann").items()).isEmpty();
      assertThat(cluster.rows(NODE, "bo").items()).hasSize(1);
    }
  }
}
