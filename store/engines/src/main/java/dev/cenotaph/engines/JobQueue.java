package dev.cenotaph.engines;

import dev.cenotaph.participant.ReadFilter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** An engine whose rows are jobs: waiting, taken or dead. Each is delivered at least once. */
public interface JobQueue extends RowEngine {
  /**
   * Hands out the oldest waiting jobs, and hides them until they are acknowledged or the visibility
   * runs out. A job that has been delivered too often becomes a dead letter instead. Called on the
   * engine loop, so that a redelivery cannot cross a sweep.
   */
  List<StoredRow> take(int max, Duration visibility, ReadFilter filter) throws IOException;

  /**
   * From now on, a job that has been handed out is given and listed with its id in place of its
   * offset. One that has not keeps its offset, so no listing shows an id that no worker has.
   */
  void nameJobs(LongUnaryOperator idOfOffset);

  Page deadLetters(String cursor, int limit, ReadFilter filter) throws IOException;
}
