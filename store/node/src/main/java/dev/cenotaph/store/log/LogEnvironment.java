package dev.cenotaph.store.log;

import dev.cenotaph.core.Loop;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * What a log needs in order to be written, besides its disk. The log never closes a loop.
 *
 * @param rounds makes frames and sends them to the followers; it is never blocked
 * @param writer writes and syncs frames; a busy log leaves it no time for other tasks
 * @param preparer creates the next segment
 * @param random for epoch ids, which must not repeat
 * @param syncNanos hears, on the writer, how long each frame took to write and sync
 */
public record LogEnvironment(
    Loop rounds,
    Loop writer,
    Loop preparer,
    RandomGenerator random,
    LogSizes sizes,
    LongConsumer syncNanos,
    SharedSyncs shared) {

  /** For a log that syncs by itself. */
  public LogEnvironment(
      Loop rounds,
      Loop writer,
      Loop preparer,
      RandomGenerator random,
      LogSizes sizes,
      LongConsumer syncNanos) {
    this(rounds, writer, preparer, random, sizes, syncNanos, SharedSyncs.NONE);
  }
}
