package dev.cenotaph.store.split;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.DiskId;
import dev.cenotaph.store.data.Folders;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.Lineage;
import java.io.IOException;
import java.security.SecureRandom;

/**
 * Fills the folders of a child's copy from its parent's on the same node. They count as a copy only
 * once they have been opened, so after a crash they are simply filled again.
 */
public final class ChildFolders {
  private final CopyContext parent;
  private final Layout layout;
  private final DataFolder data;

  /** Whether the child has run, and lost only its data. Its log then stays. */
  private final boolean refill;

  ChildFolders(CopyContext parent, int shard) throws IOException {
    this.parent = parent;
    layout = Layout.of(parent.config(), shard);
    data = new DataFolder(layout.data());
    refill = layout.wasOpened();
    discardRows();
  }

  /** Does beforehand what needs no row, since the child's writes wait for the rest. */
  void prepare() throws IOException {
    DurableFiles.createFolder(layout.data());
    DurableFiles.createFolder(layout.backups());
    DurableFiles.createFolder(layout.staging());
    DiskId.of(layout);
  }

  /** Takes a snapshot of the parent's rows, under this marker. */
  void takeRows(StoreIncarnation from, LogMarker marker) throws IOException {
    discardRows();
    from.snapshot(refill ? data.prepare() : data.current(), marker);
  }

  /** Lets the rows serve, as the child's at its start. */
  void begin(ChildStart start) throws IOException {
    Lineage lineage = parent.data().lineage();
    if (refill) {
      data.swapIn();
    } else if (parent.identity().store().primary() == null) {
      start.createLog(layout.writeLog(), lineage, new SecureRandom());
    } else {
      data.keep(start.inherit(lineage).thenEmptyAt(start.marker()));
    }
  }

  void discardRows() throws IOException {
    if (layout.wasOpened()) {
      data.tidy();
    } else {
      Folders.delete(layout.writes());
      Folders.delete(data.current());
    }
  }
}
