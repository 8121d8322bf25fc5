package dev.cenotaph.engines;

import dev.cenotaph.core.Contents;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.RecordFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file that holds one checksummed record, and is replaced whole. */
record RecordCell(Path folder, String name, int version) {
  interface Reader<T> {
    T read(InputStream record) throws IOException;
  }

  /** Null if there is no such file. */
  byte @Nullable [] read() throws IOException {
    if (!exists()) {
      return null;
    }
    try (Disk.File file = new FolderDisk(folder).open(name)) {
      byte[] bytes = RecordFile.readOne(file, name, version);
      if (bytes == null) {
        throw damaged();
      }
      return bytes;
    }
  }

  boolean exists() {
    return Files.exists(folder.resolve(name));
  }

  /** Reads a record that may be too large to hold, of this version or the one before. */
  <T> T stream(Reader<T> reader) throws IOException {
    try (Disk.File file = new FolderDisk(folder).open(name)) {
      int found = RecordFile.hasVersion(file, name, version - 1) ? version - 1 : version;
      InputStream record = RecordFile.streamOne(file, name, found);
      if (record == null) {
        throw damaged();
      }
      return reader.read(record);
    }
  }

  private IOException damaged() {
    return new IOException(folder + " has a damaged " + name + "; empty it or restore a backup");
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
