package dev.cenotaph.store.writable;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.StoreIncarnation;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps a primary's damaged rows from spreading to a copy that the third could rebuild, or to the
 * successor of an only copy.
 */
final class SeedCheck {
  private static final Duration HAND_OVER_PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(100);

  private final CopyContext context;
  private final StoreIncarnation store;
  private final CopyLog log;

  SeedCheck(CopyContext context, StoreIncarnation store, CopyLog log) {
    this.context = context;
    this.store = store;
    this.log = log;
  }

  /** Reads all the rows. It throws DATA_LOSS if they are damaged and are not to be sent. */
  void giveWayIfDamaged() {
    // A purge can fail a reading of sound rows.
    String damage = read() == null ? null : read();
    if (damage == null) {
      return;
    }
    LoggerFactory.getLogger(SeedCheck.class).error("This copy's rows are damaged: {}", damage);
    // The end of an only copy's move deletes the log and backups that could mend its rows.
    if (context.peers().copiesOf(context.identity().shard()).size() < StoreSpec.REPLICATED) {
      throw Status.DATA_LOSS
          .withDescription("Its rows are damaged, so its shard does not move. Restore it first")
          .asRuntimeException();
    }
    Stopwatch waited = Stopwatch.createStarted();
    while (context.identity().node().equals(log.primary())) {
      if (waited.elapsed().compareTo(HAND_OVER_PATIENCE) > 0) {
        return;
      }
      log.giveWay("its rows are damaged");
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    throw Status.DATA_LOSS.withDescription("Its rows are damaged").asRuntimeException();
  }

  private @Nullable String read() {
    return CompletableFuture.supplyAsync(store::damage, context.upkeep()).join();
  }
}
