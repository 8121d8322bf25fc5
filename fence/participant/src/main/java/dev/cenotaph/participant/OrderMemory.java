package dev.cenotaph.participant;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.KnownDisks;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.HostedStore;
import dev.cenotaph.protocol.v1.KnownDisk;
import java.util.List;

/**
 * The last pause and limit that a copy has heard of, its store's disks, and a hub's stores, for a
 * recovery of the authority.
 */
final class OrderMemory {
  static final Remembered.Kind<Directives> KIND =
      new Remembered.Kind<>("orders", 1, Directives.parser());

  private final Remembered<Directives> orders;

  /** Reads the disk. */
  OrderMemory(Loop loop, Identity identity, Environment env) {
    orders = new Remembered<>(KIND, loop, identity, env);
  }

  /** Any thread may call. */
  Directives known() {
    return orders.get();
  }

  /** Gate loop only. */
  void heard(Directives now) {
    Directives old = orders.get();
    if (now.getVersion() > old.getVersion()) {
      // An authority on old disks must not make the copy forget any.
      List<KnownDisk> disks = KnownDisks.union(old.getDisksList(), now.getDisksList());
      List<HostedStore> hosted =
          now.getHostedList().stream()
              .map(store -> store.toBuilder().clearDirectives().clearJoining().build())
              .toList();
      orders.set(
          Directives.newBuilder()
              .setVersion(now.getVersion())
              .setPaused(now.getPaused())
              .setRowsPerS(now.getRowsPerS())
              .setPauseChangedAtMs(now.getPauseChangedAtMs())
              .setLimitChangedAtMs(now.getLimitChangedAtMs())
              .addAllDisks(disks)
              .addAllHosted(hosted)
              .build(),
          !disks.equals(old.getDisksList())
              || !hosted.equals(old.getHostedList())
              || now.getPaused() != old.getPaused()
              || now.getRowsPerS() != old.getRowsPerS()
              || now.getPauseChangedAtMs() != old.getPauseChangedAtMs()
              || now.getLimitChangedAtMs() != old.getLimitChangedAtMs());
    }
  }
}
