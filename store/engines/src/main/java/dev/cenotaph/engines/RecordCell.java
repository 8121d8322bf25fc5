package dev.cenotaph.engines;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file that holds one checksummed record, and is replaced whole. */
record RecordCell(Path folder, String name, int version) {
  /** Null if there is no such file. */
  byte @Nullable [] read() throws IOException {
    if (!Files.exists(folder.resolve(name))) {
      return null;
    }
    try (Disk.File file = new FolderDisk(folder).open(name)) {
      RecordFile records = new RecordFile(file, name, version);
      byte[] bytes = records.read(records.start());
      if (bytes == null) {
        throw new IOException(folder + " has a damaged " + name + "; empty it or restore a backup");
      }
      return bytes;
    }
  }

  /** A crash leaves the old record or the new. */
  void write(byte[] record) throws IOException {
    String draftName = name + ".new";
    Files.deleteIfExists(folder.resolve(draftName));
    try (Disk.File draft = new FolderDisk(folder).open(draftName)) {
      new RecordFile(draft, name, version).appendDurably(record);
    }
    DurableFiles.rename(folder.resolve(draftName), folder.resolve(name));
  }
}
