package dev.cenotaph.authority.replication;

import java.util.function.BooleanSupplier;

/**
 * Whether this process has found that the authority's disks are not old. That finding can go stale:
 * the process may fall behind, and a majority then restart on old disks. So a cleared node reads
 * and commits only through a majority that has made the finding too. Any other node needs none,
 * since it uses its groups only to make the finding or to record the opposite.
 */
final class Clearance {
  private volatile BooleanSupplier cleared = () -> true;
  private volatile BooleanSupplier objects = () -> false;
  private volatile boolean stopped;

  void follow(BooleanSupplier cleared, BooleanSupplier objects) {
    this.cleared = cleared;
    this.objects = objects;
  }

  boolean cleared() {
    return cleared.getAsBoolean();
  }

  /**
   * Turns false shortly after old disks are recorded, so that reads get far enough to say so.
   * Commands must not go by it, since one may have been admitted before the record.
   */
  boolean serves() {
    return cleared() && !stopped;
  }

  /** To be called often. It may wait for the state's lock. */
  void refresh() {
    stopped = cleared() && objects.getAsBoolean();
  }
}
