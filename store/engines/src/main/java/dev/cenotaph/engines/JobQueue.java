package dev.cenotaph.engines;

import dev.cenotaph.participant.ReadFilter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** An engine whose rows are jobs: waiting, taken or dead. Each is delivered at least once. */
public interface JobQueue extends RowEngine {
  /**
   * Hands out the oldest waiting jobs, and hides them until they are acknowledged or the visibility
   * runs out. A job that has been delivered too often becomes a dead letter instead. Called on the
   * engine loop, so that a redelivery cannot cross a sweep.
   */
  List<StoredRow> take(int max, Duration visibility, ReadFilter filter) throws IOException;

  Page deadLetters(String cursor, int limit, ReadFilter filter) throws IOException;
}
