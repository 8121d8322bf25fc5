package dev.cenotaph.participant.saga;

import dev.cenotaph.core.Positions;
import java.util.function.IntUnaryOperator;

/** Chooses which of a saga's waiting fences each idle lane takes next. Gate loop only. */
interface Batches {
  /** What the lane for new erasures takes at once. Anything more is a backlog. */
  int NEWEST = 256;

  /** {@code taken} has the positions that are confirmed or in hand. */
  Positions forNewest(Positions todo, Positions taken);

  /** {@code size} gives the size that a batch may have now, from the most that is wanted. */
  Positions forBacklog(Positions todo, IntUnaryOperator size);

  /** Says that the backlog's lane has ended a pass. */
  default void backlogIdle() {}

  /** For a saga that has a node to itself. Its two lanes work from both ends. */
  final class Free implements Batches {
    @Override
    public Positions forNewest(Positions todo, Positions taken) {
      return todo.highest(NEWEST);
    }

    @Override
    public Positions forBacklog(Positions todo, IntUnaryOperator size) {
      return todo.size() > NEWEST
          ? todo.lowest(size.applyAsInt(Saga.BACKLOG_BATCH))
          : Positions.NONE;
    }
  }

  /**
   * For a saga that shares a {@link BacklogPace}. Only new fences need no turn. The backlog is
   * taken newest first, so that a burst of erasures does not wait behind the years that a joining
   * store has to count.
   */
  final class InTurn implements Batches {
    private enum Turn {
      NONE,
      AWAITED,
      GIVEN
    }

    private final BacklogPace pace;
    private final Runnable given;
    private Turn turn = Turn.NONE;
    private Runnable endTurn = () -> {};

    /** {@code given} is run when a turn comes. */
    InTurn(BacklogPace pace, Runnable given) {
      this.pace = pace;
      this.given = given;
    }

    @Override
    public Positions forNewest(Positions todo, Positions taken) {
      return todo.size() <= NEWEST
          ? todo
          : todo.minus(Positions.range(1, taken.last())).highest(NEWEST);
    }

    @Override
    public Positions forBacklog(Positions todo, IntUnaryOperator size) {
      Positions next =
          todo.size() > NEWEST ? todo.highest(size.applyAsInt(BacklogPace.BATCH)) : Positions.NONE;
      if (turn == Turn.GIVEN) {
        turn = Turn.NONE;
        if (next.isEmpty()) {
          endTurn.run();
        }
        return next;
      }
      if (turn == Turn.NONE && !next.isEmpty()) {
        turn = Turn.AWAITED;
        pace.awaitTurn(
            next.size(),
            end -> {
              endTurn = end;
              turn = Turn.GIVEN;
              given.run();
            });
      }
      return Positions.NONE;
    }

    @Override
    public void backlogIdle() {
      endTurn.run();
    }
  }
}
