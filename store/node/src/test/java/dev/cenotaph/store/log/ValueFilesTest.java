package dev.cenotaph.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.store.data.ValueFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValueFilesTest {
  @TempDir Path dir;

  @Test
  void aPurgeFindsWhatAFailedWriteLeft() {
    Disk real = new FolderDisk(dir);
    Disk full =
        Reflection.newProxy(
            Disk.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("openUnsynced")) {
                Files.writeString(dir.resolve((String) arguments[0]), "the part that fitted");
                throw new UncheckedIOException(new IOException("No space left on device"));
              }
              return method.invoke(real, arguments);
            });
    var files = new ValueFiles(full, new ValueFolder(dir, true));
    assertThatThrownBy(() -> files.receive(2, ByteString.copyFromUtf8("blob")))
        .hasMessageContaining("No space");

    files.purge(0, 2, Set.of());

    assertThat(dir).isEmptyDirectory();
  }
}
