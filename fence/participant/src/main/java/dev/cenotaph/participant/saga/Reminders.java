package dev.cenotaph.participant.saga;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.RetainingEngine;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.StartReply;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the reminders of a {@link RetainingEngine}, and does nothing for any other. Gate loop only.
 *
 * <p>An erasure's first reminder is set before the progress covers it. It is moved or dropped only
 * once the authority knows what is left, so a crash in between repeats the sweep and its report.
 */
public final class Reminders {
  private static final Logger LOG = LoggerFactory.getLogger(Reminders.class);
  private static final int PER_POLL = 4096;
  private static final int MOST_IN_HAND = 100_000;
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

  private final @Nullable RetainingEngine engine;
  private final Worker worker;

  /** Erasures whose reminders are due, and that the saga has been given already. */
  private Positions inHand = Positions.NONE;

  private Positions overdue = Positions.NONE;

  public Reminders(SweepPass.Tools tools) {
    engine = tools.engine().asRetaining().orElse(null);
    worker = tools.engineWorker();
  }

  boolean supported() {
    return engine != null;
  }

  /** Takes these for due, since the authority waits for them and they may have no reminder. */
  void overdue(Positions positions) {
    // Another shard's erasures are never verified here.
    inHand = inHand.minus(overdue.minus(positions));
    overdue = positions;
  }

  /** See {@link RetainingEngine#backdate}. */
  void backdate(Map<Fence, Long> erasedAtMs, Consumer<Boolean> then, Consumer<Exception> failed) {
    RetainingEngine store = engine;
    if (store == null || erasedAtMs.isEmpty()) {
      then.accept(false);
    } else {
      worker.call(() -> store.backdate(erasedAtMs), then, failed);
    }
  }

  /** Sets the reminders of those erasures that the progress does not cover yet. */
  void setFirst(
      Map<Long, Long> dueAtMs, Positions progress, Runnable then, Consumer<Exception> failed) {
    RetainingEngine store = engine;
    Map<Long, Long> first = Map.copyOf(Maps.filterKeys(dueAtMs, at -> !progress.contains(at)));
    if (store == null || first.isEmpty()) {
      then.run();
    } else {
      worker.run(() -> store.remind(first), then, failed);
    }
  }

  /** Leaves the verified erasures with exactly these reminders. */
  void replace(Positions verified, Map<Long, Long> dueAtMs, Runnable then) {
    RetainingEngine store = engine;
    if (store == null || verified.isEmpty()) {
      then.run();
      return;
    }
    Positions ended = verified.minus(Positions.of(Longs.toArray(dueAtMs.keySet())));
    Runnable done =
        () -> {
          inHand = inHand.minus(verified);
          then.run();
        };
    worker.run(
        () -> {
          if (!dueAtMs.isEmpty()) {
            store.remind(dueAtMs);
          }
          if (!ended.isEmpty()) {
            store.dropReminders(ended);
          }
        },
        done,
        error -> {
          LOG.warn("Cannot move reminders, so their sweeps will be repeated: {}", error.toString());
          done.run();
        });
  }

  /** Gives some erasures that have fallen due, each once until it has been verified again. */
  public void takeDue(long nowMs, Consumer<Positions> then) {
    RetainingEngine store = engine;
    Positions known = inHand;
    Positions late = overdue;
    if (store == null || known.size() >= MOST_IN_HAND) {
      then.accept(Positions.NONE);
      return;
    }
    worker.call(
        () -> store.due(nowMs, (int) known.size() + PER_POLL).plus(late).minus(known),
        due -> {
          inHand = inHand.plus(due);
          then.accept(due);
        },
        error -> {
          LOG.warn("Cannot read the reminders: {}", error.toString());
          then.accept(Positions.NONE);
        });
  }

  /**
   * Gives the erasures whose kept rows a restore may have brought back. The progress does not
   * record the removal of kept rows. Such erasures are instead recognised by a reminder that is due
   * no later than the last retention that the authority knows to have ended.
   */
  public void rewound(Positions progress, StartReply record, Consumer<Positions> then) {
    RetainingEngine store = engine;
    if (store == null) {
      then.accept(Positions.NONE);
      return;
    }
    worker.call(
        () -> rewound(store, record.getCustody()).plus(unheardOf(store, progress, record)),
        then,
        error -> worker.home().schedule(AFTER_FAILURE, () -> rewound(progress, record, then)));
  }

  /**
   * Data from before a recovery of the authority may keep rows of which the record was lost. What
   * is still in doubt is left out, since it is partial and will be inspected anyway.
   */
  private static Positions unheardOf(RetainingEngine store, Positions progress, StartReply record)
      throws IOException {
    if (ProgressMark.ERA.in(progress) == record.getEra()) {
      return Positions.NONE;
    }
    Positions doubted = Positions.from(record.getCustody().getDoubted());
    return store.due(Long.MAX_VALUE, Integer.MAX_VALUE).minus(doubted);
  }

  private static Positions rewound(RetainingEngine store, NodeCustody record) throws IOException {
    Positions back = store.due(record.getRetentionEndedThroughMs(), Integer.MAX_VALUE);
    Positions early = Positions.from(record.getEndedEarly());
    return early.isEmpty()
        ? back
        : back.plus(store.due(record.getEndedEarlyUntilMs(), Integer.MAX_VALUE).intersect(early));
  }
}
