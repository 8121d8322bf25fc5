package dev.cenotaph.participant;

/**
 * The authority's time, as a host's barriers have shown it. A store that refuses writes with old
 * stamps can then tell when every write from before a fence has landed, or never will.
 *
 * <p>A stamp is no later than the clocks of a majority that lacked every fence which the host
 * lacks. The last stamp is no earlier than the clocks of a majority that had the position. Two
 * majorities share a member, so the two compare as that one clock's readings do. No two clocks need
 * agree, and one wrong clock of three moves neither far.
 *
 * @param stampMs for writes that are judged from now on; 0 until a majority has shown its clocks
 * @param lastStampMs no host has given a later stamp to a write that it judged without the fences
 *     up to {@code position}
 */
public record StampClock(long stampMs, long position, long lastStampMs) {
  public static final StampClock NONE = new StampClock(0, 0, 0);
}
