package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.DiskId;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node notices the files that it has left behind. */
class NodeHomeTest {
  @TempDir Path dir;
  private TestNode node;
  private long diskId;

  @BeforeEach
  void fill() throws Exception {
    node = new TestNode(dir, StoreKind.APPEND_LOG);
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 5);
    node.store().backup().get();
    node.close();
    diskId = DiskId.of(node.layout()).id();
  }

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @Test
  void itStartsOnANewBackupFolderOnlyOnceTheOldIsEmpty() throws Exception {
    Path old = node.layout().backups();
    node.backupsFolder = "elsewhere";

    assertThatThrownBy(() -> node.start(NO_TRIMMING))
        .hasMessageStartingWith(old + " still has files");

    TestNode.copy(old, node.layout().backups());
    TestNode.delete(old);
    node.serve(NO_TRIMMING);
    assertThat(DiskId.of(node.layout()).id()).isEqualTo(diskId);
  }

  @Test
  void foldersThatAreCopiedToAnotherHostAreAnotherDisk() throws Exception {
    node.address = "localhost";

    node.serve(NO_TRIMMING);

    assertThat(DiskId.of(node.layout()).id()).isNotEqualTo(diskId);
    assertThat(node.backups().all())
        .extracting(backup -> backup.entry().id())
        .containsExactly("0000000002");
    assertThat(node.count("ann")).isEqualTo(5);
  }
}
