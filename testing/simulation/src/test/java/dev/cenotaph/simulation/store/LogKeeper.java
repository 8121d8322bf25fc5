package dev.cenotaph.simulation.store;

import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.log.LogSizes;
import dev.cenotaph.store.replication.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Takes a primary's log away, or swaps in an old one, and plays the operator who puts the right one
 * back. It does that only once the node has noticed.
 */
public final class LogKeeper {
  private record Image(StoreDisks disks, long endOffset) {}

  private final World world;
  private final StoreHost host;
  private final LogSizes sizes;
  private final Retention retention;
  private final List<Image> images = new ArrayList<>();
  private final Set<Row> everLogged = new HashSet<>();
  private StoreDisks goodCopy;
  private long recordedOffset;

  LogKeeper(World world, StoreHost host) {
    this.world = world;
    this.host = host;
    sizes = new LogSizes(world.pick(List.of(256, 1024, 4096)), world.pick(List.of(40, 1000)), 256);
    retention =
        world.chance(0.6)
            ? new Retention(world.random().nextInt(200, 3000), world.pick(List.of(0, 1500)))
            : new Retention(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** Every row that any log of this node has synced, trimmed or purged since or not. */
  public Set<Row> everLogged() {
    return everLogged;
  }

  /**
   * Empties the log's disk, and perhaps the data folder and backups with it, which leaves only the
   * authority to know. Says whether it could.
   */
  public boolean lose(boolean everything, Duration downtime) {
    StoreDisks empty = new StoreDisks();
    empty.data = host.original();
    return swapIn(empty, everything, downtime);
  }

  /**
   * Like {@link #lose}, with an earlier image. The image lacks a write that the authority knows of,
   * since the loss of only later ones is not promised to be noticed.
   */
  public boolean rollBack(boolean everything, Duration downtime) {
    List<Image> old = images.stream().filter(image -> image.endOffset < recordedOffset).toList();
    return !old.isEmpty() && swapIn(world.pick(old).disks, everything, downtime);
  }

  LogSizes sizes() {
    return sizes;
  }

  Retention retention() {
    return retention;
  }

  long recordedOffset() {
    return recordedOffset;
  }

  void recorded(LogMark mark) {
    recordedOffset = Math.max(recordedOffset, mark.getOffset());
  }

  void keepImage(StoreDisks image) {
    if (host.primary() == null && host.process().alive() && goodCopy == null) {
      host.program()
          .asPrimary()
          .log()
          .ifPresent(log -> images.add(new Image(image, log.durableOffset())));
    }
  }

  /** A node that had never served may rightly go on with a new log. */
  void forgetCopy() {
    goodCopy = null;
  }

  /**
   * Restarts a node that stays out on the log that a fault took from it, or else on that of the
   * duplicate which went on writing after its disks were copied.
   *
   * @param recorded the authority's mark, or null if the node has not heard yet
   */
  void repair(String loss, Optional<LogMark> recorded) {
    if (goodCopy == null && recorded != null) {
      goodCopy = takeFromDuplicate(recorded.orElseThrow());
      world.require(
          goodCopy != null, Promise.SOUND_LOG_SERVES, "%s stays out for no cause. %s", host, loss);
    }
    if (goodCopy != null) {
      host.rewind(world.between(5, 300));
      host.disks().log = goodCopy.log;
      host.disks().backups = goodCopy.backups;
      goodCopy = null;
    }
  }

  private StoreDisks takeFromDuplicate(LogMark mark) {
    for (StoreProcess twin : host.abandoned()) {
      if (twin.asPrimary().log().filter(log -> log.epochId() == mark.getEpochId()).isPresent()) {
        world.count("state: duplicate's log is put back");
        twin.inbox().process().kill();
        return twin.disks().afterCrash(world);
      }
    }
    return null;
  }

  private boolean swapIn(StoreDisks other, boolean everything, Duration downtime) {
    if (host.primary() != null || goodCopy != null) {
      return false;
    }
    host.rewind(downtime);
    StoreDisks disks = host.disks();
    goodCopy = disks.afterCrash(world);
    disks.log = other.log.afterCrash(world);
    if (everything) {
      disks.data = other.data;
      disks.backups = other.backups;
    }
    return true;
  }
}
