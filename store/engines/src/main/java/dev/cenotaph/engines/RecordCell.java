package dev.cenotaph.engines;

import dev.cenotaph.core.Contents;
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
      byte[] bytes = RecordFile.readOne(file, name, version);
      if (bytes == null) {
        throw new IOException(folder + " has a damaged " + name + "; empty it or restore a backup");
      }
      return bytes;
    }
  }

  /** A crash leaves the old record or the new. */
  void write(byte[] record) throws IOException {
    write(out -> out.write(record));
  }

  void write(Contents record) throws IOException {
    DurableFiles.createFolder(folder);
    DurableFiles.replace(folder.resolve(name), RecordFile.ofOne(name, version, record));
  }
}
