package dev.cenotaph.engines;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Positions;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.engines.format.Checkpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How much of the write log and of the sweep journal an engine's own files are known to hold. */
record ResumePoint(LogMarker marker, SweepJournal.Cut cut) {
  static final ResumePoint NONE =
      new ResumePoint(LogMarker.NONE, new SweepJournal.Cut(1, Positions.NONE));

  private static final String FILE = "checkpoint";
  private static final String DRAFT = FILE + ".new";
  private static final int VERSION = 1;

  static ResumePoint read(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(FILE))) {
      return NONE;
    }
    try (Disk.File file = new FolderDisk(folder).open(FILE)) {
      RecordFile records = new RecordFile(file, FILE, VERSION);
      byte[] bytes = records.read(records.start());
      if (bytes == null) {
        throw new IOException(folder + " has a damaged checkpoint; empty it or restore a backup");
      }
      Checkpoint saved = Checkpoint.parseFrom(bytes);
      return new ResumePoint(
          new LogMarker(saved.getLogId(), saved.getLogOffset()),
          new SweepJournal.Cut(saved.getFirstJournal(), Positions.from(saved.getProgress())));
    }
  }

  /** Replaces the folder's checkpoint; a crash leaves the old one or the new. */
  void write(Path folder) throws IOException {
    Files.deleteIfExists(folder.resolve(DRAFT));
    try (Disk.File draft = new FolderDisk(folder).open(DRAFT)) {
      new RecordFile(draft, FILE, VERSION)
          .appendDurably(
              Checkpoint.newBuilder()
                  .setLogId(marker.logId())
                  .setLogOffset(marker.offset())
                  .setFirstJournal(cut.nextFile())
                  .setProgress(cut.progress().toMessage())
                  .build()
                  .toByteArray());
    }
    DurableFiles.rename(folder.resolve(DRAFT), folder.resolve(FILE));
  }
}
