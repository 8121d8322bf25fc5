package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.v1.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The tables that a service has not accounted for. Such a table may hold a copy of erased rows, so
 * it withdraws every confirmation. Only a count shows it, so an idle service is asked for one now
 * and then. Thread-safe.
 */
final class TableWatch {
  private static final long EVERY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long WHILE_UNLISTED_NANOS = Duration.ofSeconds(1).toNanos();

  private final Sweeper.Setting setting;
  private volatile List<String> unlisted = List.of();
  private volatile long countedAt = System.nanoTime();
  private boolean looking;

  TableWatch(Sweeper.Setting setting) {
    this.setting = setting;
  }

  List<ReadableStore.Count> count(List<String> subjects) throws StoreFailure {
    countedAt = System.nanoTime();
    try {
      List<ReadableStore.Count> counts = setting.opener().open().store().count(subjects);
      unlisted = List.of();
      return counts;
    } catch (StoreFailure e) {
      if (!e.unlisted().isEmpty()) {
        unlisted = e.unlisted();
      }
      throw e;
    }
  }

  /** What the last count showed. It never blocks, and begins another on the executor if due. */
  synchronized List<StoreFault> faults(Executor executor) {
    long every = unlisted.isEmpty() ? EVERY_NANOS : WHILE_UNLISTED_NANOS;
    long newest = setting.horizon().getAsLong();
    if (!looking && newest > 0 && System.nanoTime() - countedAt >= every) {
      looking = true;
      executor.execute(() -> look(newest));
    }
    return unlisted.stream().map(TableWatch::fault).toList();
  }

  private void look(long position) {
    try {
      var unused = count(List.of(setting.fences().get(position).getSubject()));
    } catch (StoreFailure e) {
      // The tables are noted, and the poll of the mark reports a service that is down.
    } finally {
      synchronized (this) {
        looking = false;
      }
    }
  }

  private static StoreFault fault(String table) {
    return StoreFault.newBuilder()
        .setKind(StoreFault.Kind.UNCLASSIFIED_TABLE)
        .setName(table)
        .setDetail(
            "The service must add this table to its delete and count, or list it as kept or impersonal.")
        .setMayHoldErasedRows(true)
        .setSweepsGoOn(true)
        .build();
  }
}
