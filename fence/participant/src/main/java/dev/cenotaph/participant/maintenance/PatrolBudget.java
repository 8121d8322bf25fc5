package dev.cenotaph.participant.maintenance;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.saga.PassPace;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Spaces out the steps of all the patrols on one host, so that their cost does not grow with the
 * number of stores. A pass that an erasure waits for goes as fast as a backlog would. Only for the
 * sagas' loop.
 */
public final class PatrolBudget {
  /** A service's step counts up to 512 subjects. */
  private static final int STEPS_PER_S = 50;

  private static final long GAP_NANOS = Duration.ofSeconds(1).toNanos() / STEPS_PER_S;

  private static final int FENCES_PER_STEP = 512;

  private final Loop loop;
  private final PassPace pace;
  private long freeAt;

  public PatrolBudget(Loop loop, PassPace pace) {
    this.pace = pace;
    this.loop = loop;
    freeAt = loop.nanos();
  }

  /** Later runs {@code step}, and gives it what to run when the store has answered. */
  void awaitTurn(boolean urgent, Consumer<Runnable> step) {
    if (urgent) {
      pace.awaitAsBacklog(FENCES_PER_STEP, step);
      return;
    }
    long now = loop.nanos();
    long waitNanos = Math.max(0, freeAt - now);
    freeAt = now + waitNanos + GAP_NANOS;
    loop.schedule(Duration.ofNanos(waitNanos), () -> step.accept(() -> {}));
  }
}
