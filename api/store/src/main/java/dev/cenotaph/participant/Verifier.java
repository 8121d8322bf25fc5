package dev.cenotaph.participant;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The independent check of a store. It reads the stored records beneath any read filter, and takes
 * nothing from the sweeper: no result, cursor or flag. An index may tell it where to look.
 *
 * <p>Calls come from several threads, alongside writes and sweeps, and may block. Each sees every
 * write and sweep that finished before it began.
 */
public interface Verifier {
  /** Counts each target's rows. */
  long[] count(List<Target> targets) throws IOException;

  /** Counts for an operator's recheck. A store that cannot count this target afresh throws. */
  default long recount(Target target) throws IOException {
    return count(List.of(target))[0];
  }

  /** Declares that it has more to say than a count. Implementing {@link Inspector} does so. */
  default Optional<Inspector> asInspector() {
    return Optional.empty();
  }
}
