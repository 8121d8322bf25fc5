package dev.cenotaph.engines;

import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.format.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;

/** How much of the write log and of the sweep journal an engine's own files are known to hold. */
record ResumePoint(LogMarker marker, SweepJournal.Cut cut, long flush) {
  static final ResumePoint NONE =
      new ResumePoint(LogMarker.NONE, new SweepJournal.Cut(1, Positions.NONE), 0);

  private static final int VERSION = 1;

  static ResumePoint read(Path folder) throws IOException {
    byte[] bytes = cell(folder).read();
    if (bytes == null) {
      return NONE;
    }
    Checkpoint saved = Checkpoint.parseFrom(bytes);
    return new ResumePoint(
        new LogMarker(saved.getLogId(), saved.getLogOffset()),
        new SweepJournal.Cut(saved.getFirstJournal(), Positions.from(saved.getProgress())),
        saved.getFlush());
  }

  FlushStamp stamp() {
    return new FlushStamp(marker.offset(), flush);
  }

  /** Replaces the folder's checkpoint; a crash leaves the old one or the new. */
  void write(Path folder) throws IOException {
    cell(folder)
        .write(
            Checkpoint.newBuilder()
                .setLogId(marker.logId())
                .setLogOffset(marker.offset())
                .setFlush(flush)
                .setFirstJournal(cut.nextFile())
                .setProgress(cut.progress().toMessage())
                .build()
                .toByteArray());
  }

  private static RecordCell cell(Path folder) {
    return new RecordCell(folder, "checkpoint", VERSION);
  }
}
