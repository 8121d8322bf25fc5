package dev.cenotaph.store.split;

import com.google.common.base.Stopwatch;
import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.StoreIncarnation;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the copies of its children that a parent's node lacks. One thread calls. */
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
      folders.discard();
    }
  }

  /** The parent's data must have reached the cut. */
  void makeMissing(Portion portion, StoreIncarnation store) throws IOException {
    for (int from = store.heldModulus(); from < portion.modulus(); from *= 2) {
      int child = portion.shard() + from;
      Stopwatch watch = Stopwatch.createStarted();
      if (portion.shard() < from && host.makeIfMissing(child, () -> fill(child, portion, store))) {
        LOG.info(
            "Made and opened the copy of shard {} in {} ms", child, watch.elapsed().toMillis());
      }
    }
  }

  private void fill(int child, Portion portion, StoreIncarnation store) throws IOException {
    ChildFolders folders = folders(child);
    Cut cut = portion.cut();
    ChildStart start = cut == null ? null : new ChildStart(cut);
    if (start != null && child == portion.otherHalf() && portion.split() == SplitPhase.CUTTING) {
      folders.takeRows(store, start.marker());
      if (start.isHeldBy(parent.data().lineage(), store.applied()) && isStillWhole(portion)) {
        folders.begin(start);
        LOG.info("Filled the folders of shard {}", child);
        return;
      }
    }
    // The child's first files are lost. Other copies rebuild it, unless these rows may be the last.
    boolean hasOthers = parent.peers().copiesOf(child).size() > 1;
    boolean lostWrites = start != null && !start.isIn(parent.data().lineage());
    if (parent.identity().store().primary() == null
        && (!hasOthers || lostWrites || portion.split() == SplitPhase.CUTTING)) {
      // Rows under a marker that the child's lineage lacks would be set aside by a rebuild.
      folders.takeRows(store, start == null || lostWrites ? store.applied() : start.inParent());
      folders.orphan();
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
