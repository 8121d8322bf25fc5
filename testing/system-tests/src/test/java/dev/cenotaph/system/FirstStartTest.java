package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstStartTest {
  @Test
  void aHostThatWaitsSaysWhichNodesAreMissing(@TempDir Path root) throws Exception {
    try (Hosts hosts = new Hosts(root)) {
      hosts.init(List.of("ledger", "notes"));
      hosts.install(2);
      hosts.copyBundle(0);
      Path said = root.resolve("said");
      List<String> command =
          Run.cenotaphCommand(List.of("up", "--wait"), "--dir", hosts.home(0).toString());
      Process up =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(said.toFile())
              .start();
      try {
        soon()
            .atMost(Duration.ofMinutes(4))
            .until(() -> Files.readString(said).contains("do not answer: authority-1, notes-0."));

        hosts.install(1);
        assertThat(Files.readString(said)).contains("cenotaph hold confirm");
        assertThat(hosts.run(5, hosts.office(), "hold", "list")).contains("disks are empty");
        hosts.found();

        assertThat(up.waitFor()).as(Files.readString(said)).isZero();
      } finally {
        up.destroyForcibly();
      }
    }
  }
}
