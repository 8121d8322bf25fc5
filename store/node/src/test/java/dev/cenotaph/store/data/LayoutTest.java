package dev.cenotaph.store.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Roster;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutTest {
  @Test
  void anAddedNodeHoldsNothingThoughAShardHasItsNumber(@TempDir Path dir) throws IOException {
    StoreSpec store =
        new StoreSpec("kv", StoreKind.KEY_VALUE, 6, null)
            .withCopies(3, 3)
            .withRoster(Roster::withOneMore);
    String data = Files.createDirectory(dir.resolve("data")).toString();
    var cluster =
        new ClusterMap(
            "test",
            List.of(store),
            List.of(new NodeSpec("kv-3", "kv", 3, "", "", List.of(), data, "")));
    var folders = new NodeConfig.Folders(dir + "/log", dir + "/backups", dir + "/spool");
    var config = new NodeConfig(1, "kv-3", cluster, "127.0.0.1", "", List.of(), null, folders);
    assertThat(Layout.shardsOf(config)).isEmpty();

    FolderOwner.claim(Layout.of(config, 3), new Identity("test", store, 3, "kv-3"));
    assertThat(Layout.shardsOf(config)).containsExactly(3);
  }
}
