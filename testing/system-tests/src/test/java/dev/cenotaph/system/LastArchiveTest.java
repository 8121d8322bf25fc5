package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.launcher.ArchiveFile;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.ArchiveSettings;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only the archives have witnessed an erasure, and the authority's disks are from before it. */
class LastArchiveTest {
  private static final List<String> MEMBERS = List.of("authority-0", "authority-1", "authority-2");
  private static final String STORE = "ledger-0";
  private static final int REFUSED = 4;

  @TempDir Path dir;
  private TestCluster cluster;

  @BeforeEach
  void eraseAndPutBack() throws IOException {
    var ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null);
    cluster = TestCluster.upWithArchive(dir, new Topology(3, List.of(ledger)));
    // A store with no fences would not vouch for a recovery in any case.
    soon().untilAsserted(() -> cluster.awaitComplete(cluster.erase("al")));
    cluster.node(STORE).kill();
    // With the store down, this shows that most archives count.
    soon().untilAsserted(() -> cluster.erase("bo"));
    MEMBERS.forEach(member -> cluster.node(member).pause());
    copyDisks("old");
    MEMBERS.forEach(member -> cluster.node(member).resume());
    soon().untilAsserted(() -> cluster.erase("ann"));
    MEMBERS.forEach(member -> cluster.node(member).kill());
    copyDisks("current");
    putBack("old");
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void anArchiveThatWasUnsetIsStillRead() throws IOException {
    ArchiveFile.write(dir, null);
    assertThatTheArchiveObjects();

    putBack("current");
    startMembers();
    soon()
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(lookUp().expect(200).json().get("erased").asBoolean()).isTrue());
  }

  @Test
  void anEmptiedOneDoesNotVouch() throws IOException {
    for (String member : MEMBERS) {
      String id = cluster.layout.config(member).cluster().id();
      FileTrees.delete(dir.resolve("off-site").resolve(id).resolve(member));
    }
    assertThatTheArchiveObjects();
  }

  @Test
  void aRecoveryAsksForTheFormerArchiveAndFindsTheErasureThere() throws IOException {
    String former = dir.resolve("off-site").toString();
    Path next = Files.createDirectory(dir.resolve("elsewhere"));
    ArchiveFile.write(dir, new ArchiveSettings(next.toString(), ArchiveSettings.DAILY_S));
    assertThat(recover(REFUSED)).contains("--archive " + former);

    ArchiveFile.write(dir, null);
    startAllButTheFirstMember();
    assertThat(recover(REFUSED)).contains("--archive " + former);

    recover(0, "--archive", former);
    soon()
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(lookUp().expect(200).json().get("erased").asBoolean()).isTrue());
  }

  @Test
  void aRecoveryOnAnEmptyDiskAsksForItToo() throws IOException {
    String former = dir.resolve("off-site").toString();
    ArchiveFile.write(dir, null);
    cluster.swapDisk(MEMBERS.get(0), Files.createDirectory(dir.resolve("empty")));
    startAllButTheFirstMember();
    assertThat(recover(REFUSED)).contains("--archive " + former);

    recover(0, "--archive", former);
    soon()
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(lookUp().expect(200).json().get("erased").asBoolean()).isTrue());
  }

  @Test
  void aRecoveryWithoutTheFormerArchiveKeepsTheStoresClosed() throws IOException {
    ArchiveFile.write(dir, null);
    startAllButTheFirstMember();

    recover(0, "--no-archive");

    assertThat(cluster.look("/v1/holds/counts").json().hasNonNull("stores_closed")).isTrue();
  }

  private void startAllButTheFirstMember() throws IOException {
    List<String> others = List.of(MEMBERS.get(1), MEMBERS.get(2), STORE);
    for (String node : others) {
      cluster.node(node).start();
    }
    for (String node : others) {
      soon()
          .ignoreExceptions()
          .until(() -> cluster.send(node, "", "GET", "/readyz", "").status() > 0);
    }
  }

  private String recover(int status, String... options) throws IOException {
    String[] command = {"recover", MEMBERS.get(0), "--yes"};
    return Hosts.command(
        Map.of(), status, dir, ObjectArrays.concat(command, options, String.class));
  }

  private void assertThatTheArchiveObjects() throws IOException {
    startMembers();
    soon().ignoreExceptions().until(() -> lookUp().body().contains("The whole authority has"));
    cluster.node(STORE).start();
    soon()
        .ignoreExceptions()
        .until(() -> cluster.send(STORE, "", "GET", "/readyz", "").status() > 0);

    // Each look-up waits for some seconds before it is refused.
    for (int round = 0; round < 2; round++) {
      assertThat(lookUp().expect(503).body()).contains("its archive");
    }
  }

  private TestCluster.Answer lookUp() {
    return cluster.send(MEMBERS.get(0), cluster.tokens.operator(), "GET", "/v1/subjects/ann", "");
  }

  private void startMembers() throws IOException {
    for (String member : MEMBERS) {
      cluster.node(member).start();
    }
  }

  private void copyDisks(String name) throws IOException {
    for (String member : MEMBERS) {
      Path data = cluster.node(member).folder().data();
      Path copy = dir.resolve(name + "-" + member);
      for (Path path : FileTrees.walk(data)) {
        Files.copy(path, copy.resolve(data.relativize(path)));
      }
    }
  }

  private void putBack(String name) throws IOException {
    for (String member : MEMBERS) {
      cluster.swapDisk(member, dir.resolve(name + "-" + member));
    }
  }
}
