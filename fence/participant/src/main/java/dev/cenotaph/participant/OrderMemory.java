package dev.cenotaph.participant;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.KnownDisks;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.HostedStore;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The last pause, limit and lease that a node has heard of, its store's disks, and a hub's stores,
 * for a recovery of the authority.
 */
public final class OrderMemory {
  static final Remembered.Kind<Directives> KIND =
      new Remembered.Kind<>("orders", 1, Directives.parser());

  private final Remembered<Directives> orders;

  private final Executor handOver;

  /** For a node with one copy, which calls on the same loop. It reads the disk. */
  OrderMemory(Loop loop, Identity identity, Environment env) {
    orders = new Remembered<>(KIND, loop, identity, env.spoolDisk(), env.loops());
    handOver = Runnable::run;
  }

  /** For copies on any loops. Its file is that of the copy at home, whether or not there is one. */
  OrderMemory(Loop loop, Identity home, Disk spool, Loop saver) {
    orders = new Remembered<>(KIND, loop, home, spool, name -> saver);
    handOver = loop;
  }

  /** Any thread may call. */
  Directives known() {
    return orders.get();
  }

  void heard(Directives now) {
    if (now.getVersion() > known().getVersion()) {
      handOver.execute(() -> take(now));
    }
  }

  private void take(Directives now) {
    Directives old = orders.get();
    if (now.getVersion() > old.getVersion()) {

      List<HostedStore> hosted =
          now.getHostedList().stream()
              .map(
                  store ->
                      store.toBuilder()
                          .setDirectives(steering(store.getDirectives()))
                          .clearJoining()
                          .build())
              .toList();
      Directives.Builder kept =
          steering(now)
              .setVersion(old.getVersion())
              .setLongestLeaseMs(Math.max(old.getLongestLeaseMs(), now.getLongestLeaseMs()))
              .addAllHosted(hosted)
              .addAllRetiredHosted(now.getRetiredHostedList());
      // An authority on old disks must not make the copy forget any.
      KnownDisks.add(KnownDisks.add(kept, old, Levels.NEWEST), now, Levels.NEWEST);
      if (now.hasLease()) {
        kept.setLease(now.getLease());
      }
      boolean changed = !kept.build().equals(old);
      orders.set(kept.setVersion(now.getVersion()).build(), changed);
    }
  }

  private static Directives.Builder steering(Directives all) {
    Directives.Builder kept = Directives.newBuilder();
    if (all.hasLocalFence()) {
      kept.setLocalFence(all.getLocalFence());
    }
    return kept.setPaused(all.getPaused())
        .setRowsPerS(all.getRowsPerS())
        .setPauseChangedAtMs(all.getPauseChangedAtMs())
        .setLimitChangedAtMs(all.getLimitChangedAtMs());
  }
}
