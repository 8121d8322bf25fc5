package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.protocol.config.StoreKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OnlyCopysBackupsTest {
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXTERNAL")
  void shareNoFileWithTheDataOrWithEachOther(StoreKind kind, @TempDir Path dir) throws Exception {
    try (var node = new TestNode(dir, kind)) {
      node.replicas = List.of();
      node.serve(NO_TRIMMING);
      node.put("ann", 0, 5);
      node.store().backup().get();
      node.store().backup().get();
      node.close();

      for (Path file : FileTrees.walk(node.layout().backups())) {
        if (Files.isRegularFile(file)) {
          assertThat(Files.getAttribute(file, "unix:nlink")).as("%s", file).isEqualTo(1);
        }
      }
      Restore.newest(node.config(), "test");
      node.serve(NO_TRIMMING);
      assertThat(node.keysOf("ann")).isEqualTo(keys(0, 5));
    }
  }
}
