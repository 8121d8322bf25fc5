package dev.cenotaph.store.split;

import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.DiskId;
import dev.cenotaph.store.data.Folders;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.Peers;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.Lineage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;

/**
 * Fills the folders of a child's copy from its parent's on the same node. They count as a copy only
 * once they have been opened, so after a crash they are simply filled again.
 */
public final class ChildFolders {
  private final CopyContext parent;
  private final Layout layout;
  private final DataFolder data;

  /** Whether the child has run, and lost only its data. Its log and fences then stay. */
  private final boolean refill;

  ChildFolders(CopyContext parent, int shard) throws IOException {
    this.parent = parent;
    layout = Layout.of(parent.config(), shard);
    data = new DataFolder(layout.data());
    refill = layout.wasOpened();
    discard();
  }

  /** For a node's start. The split may have been abandoned, and otherwise copies them again. */
  public static void dropUnusedFences(NodeConfig config) throws IOException {
    int highest = Layout.highestShardOnDisk(config);
    for (int shard = Peers.storeOf(config).shards(); shard <= highest; shard++) {
      Layout child = Layout.of(config, shard);
      if (!child.wasOpened()) {
        Folders.delete(child.fences());
      }
    }
  }

  /** Does beforehand what needs no row, since the child's writes wait for the rest. */
  void prepare() throws IOException {
    DurableFiles.createFolder(layout.data());
    DurableFiles.createFolder(layout.backups());
    DurableFiles.createFolder(layout.staging());
    DiskId.of(layout);
    copyFences();
  }

  /** Takes a snapshot of the parent's rows, under this marker. */
  void takeRows(StoreIncarnation from, LogMarker marker) throws IOException {
    discardRows();
    if (refill) {
      from.snapshot(data.prepare(), marker);
      return;
    }
    from.snapshot(data.current(), marker);
    // The fences come second, so that they include all that the rows were judged by.
    copyFences();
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

  void discard() throws IOException {
    discardRows();
    if (!layout.wasOpened()) {
      Folders.delete(layout.fences());
    }
  }

  /** The files only grow, and a fence log opens up to its first torn entry. */
  private void copyFences() throws IOException {
    Path folder = layout.fences();
    DurableFiles.createFolder(folder);
    Disk source = new FolderDisk(parent.layout().fences());
    for (String name : source.list()) {
      Path copy = folder.resolve(name);
      if (!Files.exists(copy) || Files.size(copy) != source.size(name)) {
        Files.deleteIfExists(copy);
        BulkFiles.copy(parent.layout().fences().resolve(name), copy);
      }
    }
    DurableFiles.sync(folder);
  }
}
