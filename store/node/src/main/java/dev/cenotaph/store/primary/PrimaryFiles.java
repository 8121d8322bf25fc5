package dev.cenotaph.store.primary;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.PurgeMark;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DiskId;
import dev.cenotaph.store.data.Folders;
import dev.cenotaph.store.data.InboundFiles;
import dev.cenotaph.store.log.WriteLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/** A primary's log, its uploads, and the remains of any log whose loss was accepted. */
record PrimaryFiles(CopyContext context, CopyLog copyLog) implements InboundFiles {
  @Override
  public void awaitApplied(Throttle throttle) {
    BooleanSupplier applied = copyLog.tailApplied();
    while (!applied.getAsBoolean() || context.data().isBeingReplaced()) {
      throttle.pause();
    }
  }

  @Override
  public void purge(long through, Positions swept, Tombstones tombstones, Throttle throttle)
      throws IOException {
    WriteLog log = copyLog.log();
    if (log == null) {
      throw new IOException("The node has no sound log, so it cannot purge");
    }
    context.staging().purge(tombstones, throttle);
    log.purge(through, tombstones, throttle);
    deleteLostLogs(context);
    mark().write(swept);
  }

  /** Deletes every file of a closed copy that holds a row, and then gives its disk a new id. */
  static void wipe(CopyContext context) throws IOException {
    Folders.retire(context.layout().writes());
    deleteLostLogs(context);
    context.backups().drop(context.backups().all());
    context.data().prepare();
    context.data().swapIn();
    DiskId.wiped(context.layout());
  }

  private static void deleteLostLogs(CopyContext context) throws IOException {
    for (Path folder : MoreFiles.listFiles(context.layout().log())) {
      if (folder.getFileName().toString().startsWith(Repair.LOST_PREFIX)) {
        FileTrees.delete(folder);
      }
    }
    DurableFiles.sync(context.layout().log());
  }

  @Override
  public Positions purgedOf(Positions inData) throws IOException {
    return context.data().isBeingReplaced() ? Positions.NONE : inData.intersect(mark().read());
  }

  private PurgeMark mark() {
    return new PurgeMark(context.layout().writes());
  }
}
