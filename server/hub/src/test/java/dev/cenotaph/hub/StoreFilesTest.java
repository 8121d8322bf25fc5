package dev.cenotaph.hub;

import static com.google.common.base.Preconditions.checkArgument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.hub.connector.Connector;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Hosting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreFilesTest {
  /** A plug-in whose settings are any text that is not empty. */
  private static final class Plugin implements Connector {
    @Override
    public String kind() {
      return "tape";
    }

    @Override
    public Capabilities capabilities() {
      return new Capabilities(Set.of("fenced"), false, 7);
    }

    @Override
    public GuardedStore open(byte[] settings, StoreLevel level) {
      checkArgument(settings.length > 0, "the secret is missing");
      return new FakeStore();
    }
  }

  @TempDir Path folder;

  private static Hosting hosting(String kind, String level) {
    return Hosting.newBuilder().setKind(kind).setLevel(level).build();
  }

  @Test
  void aPlugInServesItsKindAtItsLevelsByTheFileAsItIsNow() throws IOException {
    try (StoreFiles files = new StoreFiles("hub-0", folder, List.of(new Plugin()))) {
      Hosting tape = hosting("tape", "fenced");
      assertThatThrownBy(() -> files.open("vault", tape))
          .hasMessageContaining("cannot read vault.json");
      Files.writeString(folder.resolve("vault.json"), "");
      assertThatThrownBy(() -> files.open("vault", tape))
          .hasMessageContaining("invalid")
          .hasMessageNotContaining("secret");

      Files.writeString(folder.resolve("vault.json"), "one");
      StoreFiles.Opened first = files.open("vault", tape);
      assertThat(first.can().batch()).isEqualTo(7);
      assertThat(files.open("vault", tape)).isSameAs(first);
      Files.writeString(folder.resolve("vault.json"), "two");
      assertThat(files.open("vault", tape)).isNotSameAs(first);

      for (Hosting other : List.of(hosting("tape", "counted"), hosting("service", "fenced"))) {
        assertThatThrownBy(() -> files.open("vault", other)).hasMessageContaining("no connector");
      }
    }
  }
}
