package dev.cenotaph.participant;

import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.StoreCalls;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A store that has a saga on a {@link Host}, for the length of one incarnation. Its rows are kept
 * by another process, and its writers wait for its sweeps there, so the host has nothing to drain.
 */
public interface Guest {
  Identity identity();

  /** Its calls must fail until earlier writers are shut out. */
  RemoteEngine engine();

  Verifier verifier();

  /** Null if the store cannot be patrolled. */
  @Nullable RowScan scan();

  default StoreLevel level() {
    return StoreLevel.FENCED;
  }

  /** If the store keeps no progress with its rows, the authority's record is used. */
  default boolean keepsProgress() {
    return level() == StoreLevel.FENCED;
  }

  /**
   * Whether its rows carry a true generation, so that those above a tombstone wait for an operator.
   */
  default boolean keepsNewerRows() {
    return false;
  }

  /** The start is committed, and the authority has these confirmations on record. */
  default void begin(Positions confirmed) {}

  /** Where the fence log ended when the store joined. Later erasures are swept first. */
  default long joinedAt() {
    return 0;
  }

  /** The last fence that its saga may take for now. It must not block. */
  default long horizon() {
    return Long.MAX_VALUE;
  }

  /** Gives it the way to announce its calls, before the first sweep. */
  default void announceWith(Announcer announcer) {}

  /**
   * Commits what a guest says of its calls. It blocks, and fails once the incarnation has ended.
   */
  interface Announcer {
    /** Returns the erasures for which no call may be made. */
    Set<Long> announce(StoreCalls calls) throws IOException;
  }

  /**
   * Throws unless no other incarnation has taken the store over. It is called on the engine loop.
   */
  void checkHeld() throws IOException;

  /** What is wrong with the store now. It must not block. */
  List<StoreFault> faults();

  /** What the authority asks of the store. It must not block. */
  Directives directives();

  /** The loop on which the engine is called. */
  Loop engineLoop();

  /** Makes a loop on which the store may be called. */
  Loop newLoop(String name);
}
