package dev.cenotaph.store.split;

import com.google.common.base.Stopwatch;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.StoreIncarnation;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a parent's child on its node. One thread calls. */
final class Births {
  private static final Logger LOG = LoggerFactory.getLogger(Births.class);

  private final CopyContext parent;
  private final SplitHost host;
  private final Supplier<PlaceRuling> authority;
  private final Map<Integer, ChildFolders> begun = new HashMap<>();

  Births(CopyContext parent, SplitHost host, Supplier<PlaceRuling> authority) {
    this.parent = parent;
    this.host = host;
    this.authority = authority;
  }

  void prepare(int child) throws IOException {
    if (!Layout.hasChild(parent.config(), child)) {
      folders(child).prepare();
    }
  }

  /** Deletes what was prepared for a split that has been abandoned. */
  void abandon(int child) throws IOException {
    ChildFolders folders = begun.remove(child);
    if (folders != null && !Layout.hasChild(parent.config(), child)) {
      folders.discardRows();
    }
  }

  /** The parent's data must have reached the cut. */
  void makeIfMissing(Portion portion, StoreIncarnation store) throws IOException {
    Stopwatch watch = Stopwatch.createStarted();
    if (host.makeIfMissing(portion.otherHalf(), () -> fill(portion, store))) {
      LOG.info(
          "Made and opened the copy of shard {} in {} ms",
          portion.otherHalf(),
          watch.elapsed().toMillis());
    }
  }

  /** A child that is left empty is rebuilt from its other copies, or else waits for a repair. */
  private void fill(Portion portion, StoreIncarnation store) throws IOException {
    ChildFolders folders = folders(portion.otherHalf());
    var start = new ChildStart(Objects.requireNonNull(portion.cut()));
    folders.takeRows(store, start.marker());
    LogMarker applied = store.applied();
    if (start.isHeldBy(parent.data().lineage(), applied) && isStillWhole(portion)) {
      folders.begin(start);
      LOG.info("Filled the folders of shard {}", portion.otherHalf());
    } else {
      folders.discardRows();
    }
  }

  /**
   * Once any copy has begun to clean, this one may have been fed or seeded without the child's
   * rows. The shard map may be behind, so only a committed answer from after the snapshot rules
   * that out.
   */
  private boolean isStillWhole(Portion portion) {
    PlaceRuling ruling = authority.get();
    return ruling.getSplit() == SplitPhase.CUTTING && ruling.getShards() == portion.modulus();
  }

  private ChildFolders folders(int child) throws IOException {
    ChildFolders folders = begun.get(child);
    if (folders == null) {
      folders = new ChildFolders(parent, child);
      begun.put(child, folders);
    }
    return folders;
  }
}
