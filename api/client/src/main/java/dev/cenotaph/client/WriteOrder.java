package dev.cenotaph.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each subject's writes to a blob store in order. Small ones share a stream, which does that
 * for them. A large one has a call of its own, so it leaves once all before it have ended, and
 * those after it wait for it. The shards' budgets bound what waits. Thread-safe.
 */
final class WriteOrder {
  /** A write whose turn has come. It is called with no lock held, and must not block. */
  interface Start {
    /**
     * Sends it.
     *
     * @param stalled whether the subject's last write got no answer
     * @param ended must be given the write's outcome, once
     */
    void run(boolean stalled, Consumer<Outcome> ended);
  }

  private record Turn(boolean large, Start start) {}

  private final Map<String, Line> lines = new HashMap<>();

  void add(String subject, boolean large, Start start) {
    Line line;
    synchronized (this) {
      line = lines.computeIfAbsent(subject, Line::new);
      line.waiting.add(new Turn(large, start));
    }
    line.advance();
  }

  /** Waits until the subject's writes so far have ended. */
  void awaitEarlier(String subject) throws InterruptedException {
    var turn = new CountDownLatch(1);
    add(
        subject,
        /* large= */ true,
        (stalled, ended) -> {
          ended.accept(Outcomes.ACCEPTED);
          turn.countDown();
        });
    turn.await();
  }

  private final class Line {
    final String subject;
    final Queue<Turn> waiting = new ArrayDeque<>();
    int inFlight;
    boolean largeInFlight;
    volatile boolean stalled;

    /** One thread at a time starts writes, or they could still pass each other. */
    boolean advancing;

    Line(String subject) {
      this.subject = subject;
    }

    void advance() {
      synchronized (WriteOrder.this) {
        if (advancing) {
          return;
        }
        advancing = true;
      }
      for (Turn turn = next(); turn != null; turn = next()) {
        turn.start().run(stalled, this::ended);
      }
    }

    private @Nullable Turn next() {
      synchronized (WriteOrder.this) {
        Turn first = waiting.peek();
        if (first != null && (inFlight == 0 || !(first.large() || largeInFlight))) {
          inFlight++;
          largeInFlight = first.large();
          return waiting.remove();
        }
        advancing = false;
        if (inFlight == 0) {
          lines.remove(subject, this);
        }
        return null;
      }
    }

    private void ended(Outcome outcome) {
      stalled = outcome instanceof Outcome.Unknown || outcome instanceof Outcome.Unreachable;
      synchronized (WriteOrder.this) {
        inFlight--;
      }
      advance();
    }
  }
}
