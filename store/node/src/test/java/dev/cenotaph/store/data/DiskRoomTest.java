package dev.cenotaph.store.writable;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.store.data.Layout;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskRoomTest {
  @TempDir Path dir;

  @Test
  void whatOtherShardsHaveYetToFlushCountsAsUsed() {
    var layout = new Layout(dir, dir, dir, dir);
    var room = new DiskRoom();
    assertThat(room.full(0, layout, 1)).isNull();

    room.owe(0, dir.toFile().getTotalSpace());

    assertThat(room.full(1, layout, 1)).isEqualTo(dir);
    assertThat(room.full(1, layout, 3)).as("another copy can take over").isNull();
  }
}
