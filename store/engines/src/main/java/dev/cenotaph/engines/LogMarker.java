package dev.cenotaph.engines;

/**
 * A place in a store's write log, up to which every record has been applied.
 *
 * @param logId tells the log from any other whose offsets look the same
 */
public record LogMarker(long logId, long offset) {
  /** The marker of a data folder that has never had a checkpoint. */
  public static final LogMarker NONE = new LogMarker(0, 0);
}
