package dev.cenotaph.engines;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Records the modulus whose other shards' rows have been dropped from a folder after a split. It is
 * stored in that folder, so restoring an older copy also restores the duty to sweep those rows.
 */
public record HeldModulus(Path folder) {
  private static final int VERSION = 1;

  /** 0 if the folder may hold any subject of the shard that the store was laid out with. */
  public int read() throws IOException {
    byte[] saved = cell().read();
    return saved == null ? 0 : Ints.fromByteArray(saved);
  }

  void write(int modulus) throws IOException {
    if (modulus != 0) {
      cell().write(Ints.toByteArray(modulus));
    }
  }

  private RecordCell cell() {
    return new RecordCell(folder, "modulus", VERSION);
  }
}
