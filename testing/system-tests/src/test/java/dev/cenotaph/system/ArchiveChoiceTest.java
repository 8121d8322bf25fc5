package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.launcher.ArchiveFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveChoiceTest {
  private static final String TOPOLOGY =
      """
      {"stores": [{"name": "ledger", "kind": "key-value"}],
       "hosts": [{"address": "127.0.0.1", "backup_dir": "/mnt/backups"}]}""";

  @Test
  void aClusterWhoseBackupsOutliveItMustChooseAnArchiveOrNone(@TempDir Path root)
      throws IOException {
    String file = Files.writeString(root.resolve("topology.json"), TOPOLOGY).toString();
    Path dir = root.resolve("ops");

    assertThat(Hosts.command(Map.of(), 2, dir, "init", "--topology", file))
        .contains("--no-archive");
    Hosts.command(Map.of(), 0, dir, "init", "--topology", file, "--archive", "/mnt/archive");
    Hosts.command(Map.of(), 0, dir, "init", "--topology", file);

    assertThat(dir.resolve("hosts/127.0.0.1/nodes/authority-0/node.json"))
        .content()
        .contains("/mnt/archive");

    Hosts.command(Map.of(), 0, dir, "archive", "off");
    Path bundle = dir.resolve("hosts/127.0.0.1");
    assertThat(ArchiveFile.former(bundle)).contains(Path.of("/mnt/archive"));
    FileTrees.delete(bundle);
    Hosts.command(Map.of(), 0, dir, "init", "--topology", file);
    assertThat(ArchiveFile.former(bundle)).contains(Path.of("/mnt/archive"));
  }
}
