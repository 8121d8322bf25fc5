package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskUploadTest {
  @Test
  void anUploadIsRefusedAtThePieceThatWouldEnterTheReserve(@TempDir Path dir) throws Exception {
    ByteString piece = ByteString.copyFrom(new byte[Limits.VALUE_BYTES + 1]);
    try (var node = new TestNode(dir, StoreKind.BLOB)) {
      node.serve(NO_TRIMMING);

      try (Upload upload = node.store().upload("ann", 1)) {
        upload.append(piece);
        node.claimDisk(true);
        assertThatThrownBy(() -> upload.append(piece)).isInstanceOf(Upload.NoRoom.class);
      }

      assertThat(node.layout().staging()).isEmptyDirectory();
      node.claimDisk(false);
      node.upload("ann", "scan", "text");
    }
  }
}
