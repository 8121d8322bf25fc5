package dev.cenotaph.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.store.data.FolderOwner;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.LeftShard;
import dev.cenotaph.store.data.NodeFences;
import dev.cenotaph.store.data.Peers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The one fence log of a node, and the folders in which 0.5.0 kept one for each copy. */
class NodeFencesTest {
  @TempDir Path dir;
  private TestNode node;
  private NodeConfig config;
  private NodeFences fences;

  @BeforeEach
  void start() throws Exception {
    node = new TestNode(dir, StoreKind.APPEND_LOG);
    node.start(TestNode.NO_TRIMMING);
    config = node.config();
    fences = new NodeFences(config);
  }

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @Test
  void theLongestOfTheCopiesLogsBecomesTheNodes() throws Exception {
    write(fences.folder(), "ann");
    List<Path> old = List.of(ofCopy(1, "ann", "bo", "cy"), ofCopy(2, "ann", "bo"));

    fences.gather();

    assertThat(held()).containsExactly("ann", "bo", "cy");
    assertThat(old).noneMatch(Files::exists);
  }

  @Test
  void logsOfTwoHistoriesAreBothKept() throws Exception {
    write(fences.folder(), "ann", "bo");
    Path other = ofCopy(1, "cy");

    assertThatThrownBy(fences::gather).hasMessageContainingAll("histories", other.toString());

    assertThat(held()).containsExactly("ann", "bo");
    assertThat(other).isNotEmptyDirectory();
  }

  @Test
  void aStartDeletesTheFencesThatWereCopiedForAChildWhichNeverOpened() throws Exception {
    node.close();
    Path copied = Layout.of(config, 1).log().resolve("fences");
    write(copied, "ann");

    node.start(TestNode.NO_TRIMMING);

    assertThat(copied).doesNotExist();
    assertThat(held()).isEmpty();
  }

  @Test
  void theCopyInTheNodesOwnFoldersLeavesWithoutThem() throws Exception {
    node.close();
    write(fences.folder(), "ann");

    new LeftShard(config, 0).delete();

    assertThat(held()).containsExactly("ann");
  }

  @Test
  void theLastCopyTakesThemAlong() throws Exception {
    write(fences.folder(), "ann");

    node.host().delete(0);

    assertThat(fences.folder()).doesNotExist();
  }

  private Path ofCopy(int shard, String... erased) throws IOException {
    Layout copy = Layout.of(config, shard);
    FolderOwner.claim(copy, new Identity("test", Peers.storeOf(config), shard, config.name()));
    write(copy.log().resolve("fences"), erased);
    return copy.log().resolve("fences");
  }

  private void write(Path folder, String... erased) {
    try (FenceLog log = new FenceLog(new FolderDisk(folder), config.cluster().id())) {
      log.append(
          Stream.of(erased)
              .map(subject -> Fence.newBuilder().setSubject(subject).setGeneration(2).build())
              .toList());
    }
  }

  private List<String> held() {
    try (FenceLog log = new FenceLog(new FolderDisk(fences.folder()), config.cluster().id())) {
      return log.read(1, log.position()).stream().map(Fence::getSubject).toList();
    }
  }
}
