package dev.cenotaph.engines;

import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.PositionSet;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Records which erasures have had their bytes purged from a folder. It is stored in that folder, so
 * restoring an older copy also restores an older mark.
 */
public record PurgeMark(Path folder) {
  private static final int VERSION = 1;

  public Positions read() throws IOException {
    byte[] saved = cell().read();
    return saved == null ? Positions.NONE : Positions.from(PositionSet.parseFrom(saved));
  }

  public void write(Positions purged) throws IOException {
    if (!purged.equals(read())) {
      cell().write(purged.toMessage().toByteArray());
    }
  }

  private RecordCell cell() {
    return new RecordCell(folder, "purged", VERSION);
  }
}
