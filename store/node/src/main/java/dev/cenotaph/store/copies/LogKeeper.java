package dev.cenotaph.store.copies;

import dev.cenotaph.core.Loop;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.Stance;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * A copy's log, with what fills it as a follower and what empties it into the engine. Thread-safe.
 */
final class LogKeeper {
  final WriteLog log;
  final CopyRole.Context context;
  final LogApplier applier;

  private final Loop writer;
  private final LogReceiver receiver;
  private final Runnable onDamage;
  private volatile boolean damaged;

  /** {@code onDamage} is run on the control loop. */
  LogKeeper(WriteLog log, CopyRole.Context context, LongSupplier epoch, Runnable onDamage) {
    this.log = log;
    this.context = context;
    this.onDamage = onDamage;
    writer = context.loops().log().writer();
    applier = new LogApplier(context.loops().apply(), log, context.target(), this::damaged);
    // Only committed records ever reach the engine.
    log.commit(applier.applied());
    var copy =
        new LogReceiver.Context(
            context.peers(), epoch, context.tombstones(), applier, context.target().host());
    receiver = new LogReceiver(writer, log, copy);
  }

  void offer(CopyMessage fromPrimary) {
    receiver.offer(fromPrimary);
  }

  boolean isReady() {
    return applier.isReady();
  }

  /** A copy whose log is damaged is not heard in a takeover, and seeds from the next primary. */
  boolean isDamaged() {
    return damaged;
  }

  private void damaged(LogDamagedException why) {
    LoggerFactory.getLogger(LogKeeper.class)
        .error("{}. This copy will be rebuilt from another.", why.getMessage());
    damaged = true;
    context.loops().control().execute(onDamage);
  }

  Stance.Builder stance() {
    return context
        .marks()
        .addTo(Stance.newBuilder())
        .setLogEpoch(log.epochNumber())
        .setLogEnd(log.durableOffset())
        .setLostEnd(context.target().host().lostEnd());
  }

  /** The stance after every frame of an earlier epoch that is being logged, on the control loop. */
  CompletableFuture<Stance> settledStance() {
    var settled = new CompletableFuture<Stance>();
    // This may sync, and only a plain task ends the process if that fails.
    writer.execute(
        () -> {
          receiver.dropStaleStream();
          Stance stance = stance().build();
          context.loops().control().execute(() -> settled.complete(stance));
        });
    return settled;
  }

  /**
   * Comes to be true once all that the log now holds has been applied or cut off. A purge waits for
   * that, because it reaches only applied records.
   */
  BooleanSupplier tailApplied() {
    var reach = new AtomicLong(Long.MAX_VALUE);
    return () -> {
      writer.execute(() -> reach.accumulateAndGet(receiver.reach(), Math::min));
      return applier.applied() >= reach.get();
    };
  }

  void stop() {
    writer.execute(log::finishSyncs);
    applier.stop();
  }
}
