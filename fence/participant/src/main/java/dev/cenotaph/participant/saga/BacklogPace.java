package dev.cenotaph.participant.saga;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gives the backlogs of many sagas turns, in the order in which they ask. Gate loop only.
 *
 * <p>The turns share a rate of fences, and only a few are under way at once. So when the host is
 * short of time and passes take longer, fewer begin. A turn stops counting after a while, so that
 * slow stores cannot hold the others up.
 */
public final class BacklogPace {
  /** Small, since hundreds of sagas may have a backlog at once. */
  static final int BATCH = 2048;

  private static final int FENCES_PER_S = 100_000;
  private static final long NANOS_PER_FENCE = TimeUnit.SECONDS.toNanos(1) / FENCES_PER_S;
  private static final int TURNS_AT_ONCE = 4;
  private static final Duration LONGEST_TURN = Duration.ofMillis(400);

  private record Waiter(long fences, Consumer<Runnable> turn) {}

  private final Loop loop;
  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private final Set<Long> underWay = new HashSet<>();
  private long turns;
  private boolean resting;

  public BacklogPace(Loop loop) {
    this.loop = loop;
  }

  /** Later runs {@code turn}, and gives it what to run when its pass has ended. */
  void awaitTurn(long fences, Consumer<Runnable> turn) {
    waiting.add(new Waiter(fences, turn));
    giveTurn();
  }

  private void giveTurn() {
    if (resting || waiting.isEmpty() || underWay.size() >= TURNS_AT_ONCE) {
      return;
    }
    Waiter next = waiting.remove();
    long number = ++turns;
    Runnable end =
        () -> {
          underWay.remove(number);
          giveTurn();
        };
    underWay.add(number);
    loop.schedule(LONGEST_TURN, end);
    resting = true;
    loop.schedule(
        Duration.ofNanos(next.fences * NANOS_PER_FENCE),
        () -> {
          resting = false;
          giveTurn();
        });
    loop.execute(() -> next.turn.accept(end));
  }
}
