package dev.cenotaph.store.writable;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.log.JsonFiles;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Confirmed writes that a shard has gone on without, in a file beside the spool. The members forget
 * a loss once it is on record, and a restart must not end the stop.
 */
record KnownLoss(Path spool, int shard) {
  private static final int FORMAT = 1;

  record Saved(int format, long epochId, long epoch, long offset) {
    Saved {
      Formats.check(format, FORMAT);
    }
  }

  Optional<LogMark> read() {
    return JsonFiles.read(folder(), name(), Saved.class)
        .map(
            saved ->
                LogMark.newBuilder()
                    .setEpochId(saved.epochId)
                    .setEpoch(saved.epoch)
                    .setOffset(saved.offset)
                    .build());
  }

  void write(LogMark lost) {
    JsonFiles.write(
        folder(), name(), new Saved(FORMAT, lost.getEpochId(), lost.getEpoch(), lost.getOffset()));
  }

  private Disk folder() {
    return new FolderDisk(spool);
  }

  private String name() {
    return "shard-" + shard + "-lost.json";
  }
}
