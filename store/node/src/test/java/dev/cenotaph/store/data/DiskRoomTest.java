package dev.cenotaph.store.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskRoomTest {
  @TempDir Path dir;

  @Test
  void whatOtherShardsHaveYetToFlushCountsAsUsed() {
    var layout = new Layout(dir, dir, dir, dir);
    var room = new DiskRoom();
    assertThat(room.full(layout)).isNull();

    room.owe(0, dir.toFile().getTotalSpace());

    assertThat(room.full(layout)).isEqualTo(dir);
  }
}
