package dev.cenotaph.store.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Room;
import dev.cenotaph.store.v1.BackupPiece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderTransferTest {
  @Test
  void aBackupThatWritesAreWaitingForDoesNotWaitForTheDisksBudget(@TempDir Path folder)
      throws IOException {
    List<Long> drawn = new ArrayList<>();
    var room = new Room(() -> Long.MAX_VALUE);
    var receiver = new FolderTransfer.Receiver(folder, drawn::add, room);
    var piece =
        BackupPiece.newBuilder()
            .setPath("rows")
            .setBytes(ByteString.copyFrom(new byte[DiskBudget.STEP_BYTES]));

    receiver.receive(piece.build());
    assertThat(drawn).isEmpty();

    receiver.receive(piece.setMayWait(true).build());
    room.release();
    assertThat(drawn).containsExactly((long) DiskBudget.STEP_BYTES);
    assertThat(folder.resolve("rows")).hasSize(2L * DiskBudget.STEP_BYTES);
  }

  @Test
  void aFolderThatCannotFitIsRefusedAtItsFirstPiece(@TempDir Path from, @TempDir Path to)
      throws IOException {
    Files.write(from.resolve("rows"), new byte[2 << 20]);
    var receiver =
        new FolderTransfer.Receiver(to, bytes -> {}, new Room(() -> Room.SPARE_BYTES + (1 << 20)));

    assertThatThrownBy(
            () -> FolderTransfer.send(from, piece -> Io.run(() -> receiver.receive(piece))))
        .hasMessageContaining("No space left to fetch another copy's rows (2 MiB)");

    assertThat(to).isEmptyDirectory();
  }
}
