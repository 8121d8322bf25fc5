package dev.cenotaph.participant.saga;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Gives the passes of many sagas turns, as many at once as the machine has time for. Only for the
 * sagas' loop.
 *
 * <p>The measure is how late a timer runs, since that is how long a write would wait for a core.
 * While timers are on time the number of turns grows, which is what slow stores need. A late one
 * cuts it. A turn stops counting after a while, so a machine that is always late still gets on.
 */
public final class PassPace {
  /** The most that a backlog takes in a turn. It is small, since hundreds may wait for theirs. */
  static final int BATCH = 2048;

  private static final int FEWEST_AT_ONCE = 2;
  private static final Duration PROBE = Duration.ofMillis(4);
  private static final long LATE_NANOS = Duration.ofMillis(1).toNanos();
  private static final Duration SHORTEST_TURN = Duration.ofMillis(5);
  private static final Duration TURN_PER_FENCE = Duration.ofNanos(100_000);

  private record Waiter(long fences, Consumer<Runnable> turn) {}

  /** Each has the whole number of turns to itself, so that neither waits behind the other. */
  final Turns newest = new Turns();

  final Turns backlogs = new Turns();

  private final Loop loop;
  private int atOnce = FEWEST_AT_ONCE;
  private boolean probing;

  public PassPace(Loop loop) {
    this.loop = loop;
  }

  /** See {@link Turns#await}. */
  public void awaitAsBacklog(long fences, Consumer<Runnable> turn) {
    backlogs.await(fences, turn);
  }

  private void keepProbing() {
    if (probing || (newest.idle() && backlogs.idle())) {
      return;
    }
    probing = true;
    long dueAt = loop.nanos() + PROBE.toNanos();
    loop.schedule(
        PROBE,
        () -> {
          if (loop.nanos() - dueAt > LATE_NANOS) {
            atOnce = Math.max(FEWEST_AT_ONCE, atOnce * 3 / 4);
          } else if (!newest.waiting.isEmpty() || !backlogs.waiting.isEmpty()) {
            atOnce++;
          }
          probing = false;
          newest.give();
          backlogs.give();
        });
  }

  /** Those who wait for one kind of pass, in the order in which they asked. */
  final class Turns {
    private final Queue<Waiter> waiting = new ArrayDeque<>();
    private final Set<Long> underWay = new HashSet<>();
    private long given;

    /** Later runs {@code turn}, and gives it what to run when its pass has ended. */
    void await(long fences, Consumer<Runnable> turn) {
      waiting.add(new Waiter(fences, turn));
      give();
    }

    private boolean idle() {
      return waiting.isEmpty() && underWay.isEmpty();
    }

    private void give() {
      while (!waiting.isEmpty() && underWay.size() < atOnce) {
        Waiter next = waiting.remove();
        long number = ++given;
        Runnable end =
            () -> {
              if (underWay.remove(number)) {
                give();
              }
            };
        underWay.add(number);
        loop.schedule(SHORTEST_TURN.plus(TURN_PER_FENCE.multipliedBy(next.fences)), end);
        loop.execute(() -> next.turn.accept(end));
      }
      keepProbing();
    }
  }
}
