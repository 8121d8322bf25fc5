package dev.cenotaph.participant.saga;

import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.StartReply;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node has verified. It saves that with the store's rows, and only then confirms it,
 * leaving out what is held or distrusted. Gate loop only.
 */
final class Progress {
  private static final Logger LOG = LoggerFactory.getLogger(Progress.class);

  /** How long positions that needed no sweep on this node may wait to share another receipt. */
  private static final long RIDE_ALONG_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * In a store with many shards that wait grows by this much a shard, which limits the store to 5
   * such receipts a second.
   */
  private static final long RIDE_ALONG_NANOS_PER_SHARD = Duration.ofMillis(200).toNanos();

  private final Loop loop;
  private final SweepPass.Tools tools;
  private final Receipts receipts;
  private final long rideAlongNanos;

  /** The verified positions, which the engine saves with its rows. */
  private Positions verified = Positions.NONE;

  /** Positions that are verified, but not yet saved or reported. */
  private Positions unsaved = Positions.NONE;

  /** Lapsed positions, which may not be confirmed until {@link #release}. */
  private Positions held = Positions.NONE;

  /**
   * Positions whose confirmation was withdrawn because of a store fault. A pass that was under way
   * at the time may not confirm them.
   */
  private Positions distrusted = Positions.NONE;

  /** The time of the store's latest repair for which every confirmation has been withdrawn. */
  private long repairedAtMs;

  private int uncommittedWithdrawals;
  private long savedAt;

  /** The era that is still to be marked, or 0, and what must be confirmed in it before then. */
  private long unmarkedEra;

  private Positions doubted = Positions.NONE;

  Progress(SweepPass.Tools tools, Receipts receipts, int shards) {
    this.tools = tools;
    this.receipts = receipts;
    loop = tools.engineWorker().home();
    rideAlongNanos = Math.max(RIDE_ALONG_NANOS, shards * RIDE_ALONG_NANOS_PER_SHARD);
  }

  /** Begins from the progress that came with the data. */
  void resume(Positions own) {
    verified = own;
    repairedAtMs = ProgressMark.REPAIR.in(own);
    savedAt = loop.nanos();
  }

  /** Forgets the positions beyond the node's fence log, which a recovery may give out again. */
  void keepThrough(long position) {
    Positions beyond = ProgressMark.withoutAny(verified).minus(Positions.range(1, position));
    verified = verified.minus(beyond);
  }

  /** Takes in the authority's era. Only a store that can keep rows needs its mark. */
  void noteEra(StartReply record) {
    unmarkedEra = ProgressMark.ERA.in(verified) == record.getEra() ? 0 : record.getEra();
    doubted = Positions.from(record.getCustody().getDoubted());
  }

  /**
   * Marks the era once all that its recovery put in doubt is confirmed again. Each confirmation
   * brings the erasure's kept rows, which the recovery may have lost.
   */
  void markEra() {
    if (unmarkedEra != 0 && receipts.confirmed().containsAll(doubted)) {
      verified = ProgressMark.ERA.with(verified, unmarkedEra);
      unmarkedEra = 0;
      saveAlone("the era");
    }
  }

  /** Tries to save the {@link ProgressMark#OWNER}. Data that lacks it only makes fewer claims. */
  void markOwner(long owner, Runnable then) {
    verified = ProgressMark.OWNER.with(verified, owner);
    Positions marked = verified;
    tools.commitWorker().run(() -> tools.commit(marked), then, error -> then.run());
  }

  Positions positions() {
    return verified;
  }

  Positions held() {
    return held;
  }

  void hold(Positions positions) {
    held = held.plus(positions);
  }

  void release(Positions positions) {
    held = held.minus(positions);
  }

  /** Adds positions that needed no sweep. They wait to be saved with some that did. */
  void addRiders(Positions positions) {
    verified = verified.plus(positions);
    unsaved = unsaved.plus(positions);
  }

  /** Whether such positions have waited long enough to be saved alone. */
  boolean ridersDue() {
    return !unsaved.isEmpty() && loop.nanos() - savedAt >= rideAlongNanos;
  }

  void hurryRiders() {
    savedAt = loop.nanos() - rideAlongNanos;
  }

  /** Saves these positions and the riders, and then adds them to the next receipt. */
  void save(Positions swept, Runnable then, Consumer<Exception> failed) {
    Positions riders = unsaved;
    unsaved = Positions.NONE;
    savedAt = loop.nanos();
    verified = verified.plus(swept);
    Positions saving = verified;
    tools
        .commitWorker()
        .run(
            () -> tools.commit(saving),
            () -> {
              receipts.verified(swept.plus(riders).minus(held).minus(distrusted));
              then.run();
            },
            error -> {
              unsaved = unsaved.plus(riders);
              failed.accept(error);
            });
  }

  /** Run the result once the authority has committed the withdrawal. */
  Runnable distrust(Positions positions) {
    distrusted = distrusted.plus(positions);
    uncommittedWithdrawals++;
    receipts.withdraw(positions);
    forgetDistrusted();
    return () -> uncommittedWithdrawals--;
  }

  /** Says whether the repair is new to this data. */
  boolean noteRepair(long atMs) {
    boolean fresh = atMs > repairedAtMs;
    repairedAtMs = Math.max(repairedAtMs, atMs);
    return fresh;
  }

  /** Whether nothing is distrusted, and the latest repair is marked. */
  boolean trusted() {
    return distrusted.isEmpty() && ProgressMark.REPAIR.in(verified) == repairedAtMs;
  }

  /** Whether the authority has yet to commit the withdrawal of something distrusted. */
  boolean withdrawing() {
    return uncommittedWithdrawals > 0;
  }

  /** Marks the repair, and gives what was distrusted. No pass may be under way. */
  Positions trustAgain() {
    verified = ProgressMark.REPAIR.with(verified, repairedAtMs);
    forgetDistrusted();
    Positions forgotten = distrusted;
    distrusted = Positions.NONE;
    return forgotten;
  }

  private void forgetDistrusted() {
    // Lapsed erasures stay in the progress, because the node would otherwise go into quarantine for
    // them.
    verified = verified.minus(distrusted.minus(held));
    unsaved = unsaved.minus(distrusted);
    saveAlone("the withdrawal");
  }

  private void saveAlone(String what) {
    Positions left = verified;
    tools
        .commitWorker()
        .run(
            () -> tools.commit(left),
            () -> {},
            error -> LOG.warn("Cannot save {}: {}", what, error.toString()));
  }
}
