package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/**
 * An engine that keeps some of an erased subject's rows for a time, hidden from its clients. Its
 * {@link #sweep} removes those that are due and spares the rest, and its {@link RowScan} neither
 * reports nor removes a kept row.
 *
 * <p>Millions of erasures may wait for years, so the node holds nothing for them. It leaves a
 * reminder in the store, and sweeps again when that is due. Reminders are in the same durable unit
 * as the rows, so a restore that brings back a kept row brings back its reminder too.
 *
 * <p>These calls are made on the engine loop, and each change is durable when it returns.
 */
public interface RetainingEngine extends Engine {
  /** Sets or replaces the time, in epoch milliseconds, of each erasure's reminder. */
  void remind(Map<Long, Long> dueAtMsByPosition) throws IOException;

  /** Drops the reminders of these erasures, where they have one. */
  void dropReminders(Positions positions) throws IOException;

  /** The erasures with the earliest {@code limit} reminders that are due by a time. */
  Positions due(long throughMs, int limit) throws IOException;

  /** Whether it asks the authority by itself, so that its node need not. Any thread may call. */
  default boolean asksAboutHolds() {
    return false;
  }

  /**
   * The erasures about whose legal holds the node asks before it sweeps.
   *
   * @param sweeping all that it is about to sweep
   * @param confirmed those of them that the store has confirmed before
   */
  default Positions mayExpire(Positions sweeping, Positions confirmed) throws IOException {
    return confirmed;
  }

  /**
   * Gives the authority's answer about {@link #mayExpire}, by each erasure's position. The kept
   * rows of the {@code held} ones must stay, and an inspection must say that they fall due when the
   * node should ask again. By default the sweep fails instead if any is due within a minute, which
   * saves the rows too.
   *
   * @param nowMs by the store's clock
   */
  default void heedHolds(Map<Long, Fence> asked, Positions held, long nowMs) throws IOException {
    if (!held.isEmpty() && !due(nowMs + 60_000, Integer.MAX_VALUE).intersect(held).isEmpty()) {
      throw new IOException("A legal hold is on its kept rows, which this store cannot spare");
    }
  }

  /**
   * Gives the authority's time, in epoch milliseconds, of some tombstones for which rows are kept.
   * An engine that counts from the erasure may have taken a later time for it, as after a restore.
   * Returns whether it has now moved any time back.
   */
  default boolean backdate(Map<Fence, Long> erasedAtMs) throws IOException {
    return false;
  }

  @Override
  default Optional<RetainingEngine> asRetaining() {
    return Optional.of(this);
  }
}
