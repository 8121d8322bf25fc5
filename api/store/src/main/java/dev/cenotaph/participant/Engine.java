package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * What the saga needs of a store, apart from its {@link Verifier}.
 *
 * <p>Every call is made on the engine loop, one at a time, and may block. A target is worked out
 * from the fences just before the call. So that a late sweep cannot hit a reopened subject's new
 * rows, the store either applies its writes on that same loop, or checks the fence again inside the
 * transaction that deletes.
 *
 * <p>If another process keeps the rows, implement {@link RemoteEngine}.
 */
public interface Engine {
  /**
   * Removes the targets' rows, wherever they are kept, stopping at about {@code limit} rows for
   * each. It is repeated freely, after failures and crashes too, and need not be durable yet.
   *
   * @return the rows removed for each target; fewer than {@code limit} claims that none is left
   */
  long[] sweep(List<Target> targets, int limit) throws IOException;

  /**
   * Takes back that claim for a target of the sweep that has just returned. It lets an engine end a
   * call that is spending long on other things than removing rows. The target is swept again, and
   * each call must get further.
   */
  default boolean stoppedShort(Target target) {
    return false;
  }

  /**
   * How long to leave a target alone after the sweep has {@link #stoppedShort} of it, because the
   * store is waiting for something. That is no failure, and holds up no other target.
   */
  default Duration pauseFor(Target target) {
    return Duration.ZERO;
  }

  /**
   * Makes every sweep so far durable, and saves the progress in the same durable unit as the rows,
   * so that no crash or restore can bring back a row and keep the progress that covers it.
   */
  void commit(Positions progress) throws IOException;

  /**
   * Whether {@link #commit} may run on a loop of its own, alongside the other calls, so that writes
   * and reads on the engine loop do not wait for its sync.
   */
  default boolean commitsAside() {
    return false;
  }

  /** The progress that belongs to the rows now present; none for a new store. */
  Positions progress() throws IOException;
}
