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

  /** Each says that its lane has ended a pass. */
  default void newestIdle() {}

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
   * For a saga that shares a {@link PassPace}. A backlog is taken oldest first, except that the
   * years which a joining store has to count come after everything since it joined.
   */
  final class InTurn implements Batches {
    private final Turn newest;
    private final Turn backlog;
    private final Positions beforeJoining;

    /** {@code given} is run when a turn comes. */
    InTurn(PassPace pace, long joinedAt, Runnable given) {
      newest = new Turn(pace.newest, given);
      backlog = new Turn(pace.backlogs, given);
      beforeJoining = Positions.range(1, joinedAt);
    }

    @Override
    public Positions forNewest(Positions todo, Positions taken) {
      return newest.take(
          todo.size() <= NEWEST
              ? todo
              : todo.minus(Positions.range(1, taken.last())).highest(NEWEST));
    }

    @Override
    public Positions forBacklog(Positions todo, IntUnaryOperator size) {
      if (todo.size() <= NEWEST) {
        return backlog.take(Positions.NONE);
      }
      int most = size.applyAsInt(PassPace.BATCH);
      Positions since = todo.minus(beforeJoining).lowest(most);
      return backlog.take(since.plus(todo.intersect(beforeJoining).highest(most - since.size())));
    }

    @Override
    public void newestIdle() {
      newest.end.run();
    }

    @Override
    public void backlogIdle() {
      backlog.end.run();
    }
  }

  /** One lane's place among those that wait. */
  final class Turn {
    private final PassPace.Turns turns;
    private final Runnable whenGiven;
    private boolean awaited;
    private boolean given;
    private Runnable end = () -> {};

    private Turn(PassPace.Turns turns, Runnable whenGiven) {
      this.turns = turns;
      this.whenGiven = whenGiven;
    }

    /** Gives the batch back if it is this lane's turn, and otherwise asks for one. */
    private Positions take(Positions batch) {
      if (given) {
        given = false;
        if (batch.isEmpty()) {
          end.run();
        }
        return batch;
      }
      if (!awaited && !batch.isEmpty()) {
        awaited = true;
        turns.await(
            batch.size(),
            ended -> {
              end = ended;
              awaited = false;
              given = true;
              whenGiven.run();
              // A saga that has ended, or that has nothing left to take, passes its turn on.
              if (given) {
                given = false;
                ended.run();
              }
            });
      }
      return Positions.NONE;
    }
  }
}
