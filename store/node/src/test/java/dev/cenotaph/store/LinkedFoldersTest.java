package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.Backups;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.LeftShard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing counts as deleted or purged while a symbolic link leads to it. */
class LinkedFoldersTest {
  @TempDir Path dir;
  @TempDir Path otherDisk;
  private TestNode node;

  @BeforeEach
  void start() throws Exception {
    node = new TestNode(dir, StoreKind.KEY_VALUE);
    node.replicas = List.of();
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 5);
    node.store().backup().get();
  }

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @Test
  void aNodeStartsOnlyOnceTheLinkedFolderIsBack() throws Exception {
    node.close();
    Path writes = node.layout().writes();
    Path moved = link(writes);

    assertRefused(() -> node.start(NO_TRIMMING));

    Files.delete(writes);
    Files.move(moved, writes);
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void aLinkThatIsMadeWhileItRunsStopsAPurgeAndADeletion() throws Exception {
    link(node.layout().writes());

    assertRefused(() -> node.purgeSwept(() -> {}));
    assertThat(node.store().whyIrreplaceable()).contains("symbolic link");
    node.close();
    assertRefused(new LeftShard(node.config(), 0)::delete);
    assertThat(new LeftShard(node.config(), 0).isMarked()).isFalse();
  }

  @Test
  void aRestoreDoesNotLeaveTheOldDataBehindALink() throws Exception {
    node.close();
    link(new DataFolder(node.layout().data()).current());

    assertRefused(() -> Restore.newest(node.config(), "test"));
  }

  @Test
  void aBackupStaysListedWhileALinkLeadsToItsRows() throws Exception {
    node.close();
    Backups backups = node.backups();
    link(backups.newest().orElseThrow().data());

    assertRefused(() -> backups.drop(backups.all()));
    assertThat(backups.backups()).hasSize(1);
  }

  @Test
  void aWholeFolderMayBeALinkAndIsEmptiedThroughIt() throws Exception {
    node.close();
    Path data = link(node.layout().data());
    Path log = link(node.layout().log());
    Path backups = link(node.layout().backups());
    node.serve(NO_TRIMMING);
    node.purgeSwept(() -> {});
    node.close();

    new LeftShard(node.config(), 0).delete();

    assertThat(data).isEmptyDirectory();
    assertThat(backups).isEmptyDirectory();
    assertThat(log.resolve("writes")).doesNotExist();
  }

  @Test
  void emptyingAFolderSparesTheOthersThatLinksHavePutInsideIt() throws Exception {
    node.close();
    Path backups = link(node.layout().backups());
    Path log = link(node.layout().log(), backups.resolve("log"));
    link(node.layout().auditSpool(), backups.resolve("spool"));
    Path otherShard = Files.createDirectories(log.resolve("shard-1/writes"));

    new LeftShard(node.config(), 0).delete();

    assertThat(otherShard).exists();
    assertThat(log.resolve("writes")).doesNotExist();
    assertThat(backups.toFile().list()).containsExactlyInAnyOrder("log", "spool");
  }

  @Test
  void aCopyThatLeavesDeletesOnlyWhatItWrote() throws Exception {
    node.close();
    List<Path> foreign = new ArrayList<>();
    for (Path folder :
        List.of(node.layout().data(), node.layout().log(), node.layout().backups())) {
      foreign.add(Files.writeString(folder.resolve("authority.zip"), "the only one"));
      foreign.add(Files.createDirectories(folder.resolve("payroll/2026")));
    }

    new LeftShard(node.config(), 0).delete();

    assertThat(foreign).allMatch(Files::exists);
    assertThat(LiveFiles.holding(node.home(), "00001")).isEmpty();
  }

  @Test
  void aStartDoesNotEmptyAnotherProgramsTrash() throws Exception {
    node.close();
    Path foreign = Files.createDirectories(node.layout().backups().resolve("trash/payroll"));

    assertThatThrownBy(() -> node.start(NO_TRIMMING)).hasMessageContaining("did not write");

    assertThat(foreign).exists();
  }

  @Test
  void aLinkMayNotPutTheLogWhereARestoreDeletes() throws Exception {
    node.close();
    Path log =
        link(node.layout().log(), new DataFolder(node.layout().data()).current().resolve("log"));

    assertThatThrownBy(() -> Restore.newest(node.config(), "test"))
        .hasMessageContaining("lies inside");
    assertThatThrownBy(() -> node.start(NO_TRIMMING)).hasMessageContaining("lies inside");

    assertThat(log.resolve("writes")).exists();
  }

  private Path link(Path folder) throws IOException {
    return link(folder, otherDisk.resolve(folder.getFileName()));
  }

  private static Path link(Path folder, Path target) throws IOException {
    Path moved = Files.move(folder, target);
    Files.createSymbolicLink(folder, moved);
    return moved;
  }

  private void assertRefused(ThrowingCallable call) {
    assertThatThrownBy(call).hasMessageContaining("is a symbolic link to " + otherDisk);
  }
}
