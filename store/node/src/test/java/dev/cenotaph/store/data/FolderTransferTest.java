package dev.cenotaph.store.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.store.v1.BackupPiece;
import java.io.IOException;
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
    var receiver = new FolderTransfer.Receiver(folder, drawn::add);
    var piece =
        BackupPiece.newBuilder()
            .setPath("rows")
            .setBytes(ByteString.copyFrom(new byte[DiskBudget.STEP_BYTES]));

    receiver.receive(piece.build());
    assertThat(drawn).isEmpty();

    receiver.receive(piece.setMayWait(true).build());
    assertThat(drawn).containsExactly((long) DiskBudget.STEP_BYTES);
    assertThat(folder.resolve("rows")).hasSize(2L * DiskBudget.STEP_BYTES);
  }
}
