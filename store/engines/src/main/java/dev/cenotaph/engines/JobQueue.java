package dev.cenotaph.engines;

import dev.cenotaph.participant.ReadFilter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** An engine whose rows are jobs: waiting, taken or dead. Each is delivered at least once. */
public interface JobQueue extends RowEngine {
  /**
   * Hands out the oldest waiting jobs, and hides them until they are acknowledged or the visibility
   * runs out. A job that has been delivered too often is left for {@link #exhausted} instead.
   * Called on the engine loop, so that a redelivery cannot cross a sweep.
   *
   * <p>It stops when the budget is spent, perhaps with no job. The next take goes on from there.
   */
  List<StoredRow> take(int max, Duration visibility, ReadFilter filter, WorkBudget budget)
      throws IOException;

  default List<StoredRow> take(int max, Duration visibility, ReadFilter filter) throws IOException {
    return take(max, visibility, filter, WorkBudget.unlimited());
  }

  /**
   * The offsets of the jobs that takes have passed over since the last call, for which the caller
   * is to log a {@link Change.DeadLetter}. If none comes, a later take finds them again. On the
   * engine loop.
   */
  List<Long> exhausted();

  /**
   * Begins a spell as primary, on the engine loop. Jobs that were taken in an earlier one wait
   * again.
   *
   * <p>From now on, a job that has been handed out is given and listed with its id in place of its
   * offset. One that has not keeps its offset, so no listing shows an id that no worker has.
   */
  void lead(LongUnaryOperator idOfOffset);

  /**
   * The offsets of some dead letters beyond an offset, in order, that may have no record in the
   * log, because an earlier release made them. The caller is to log each. On the engine loop.
   */
  List<Long> unloggedDeadLetters(long after) throws IOException;

  /** {@code open} are waiting or taken. Erased jobs count until they are swept. */
  record Depth(long open, long dead) {}

  /** Stops counting the open jobs at {@code most}. Any thread may call. */
  Depth depth(long most, WorkBudget budget) throws IOException;

  /** The subjects of those jobs at these offsets that are still there. On the engine loop. */
  Map<Long, String> subjectsOf(List<Long> offsets) throws IOException;

  Page deadLetters(String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException;

  default Page deadLetters(String cursor, int limit, ReadFilter filter) throws IOException {
    return deadLetters(cursor, limit, filter, WorkBudget.unlimited());
  }
}
