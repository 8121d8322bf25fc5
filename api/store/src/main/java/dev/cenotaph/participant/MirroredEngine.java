package dev.cenotaph.participant;

import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.MirrorPage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * An engine that its clients reach directly, so it judges their writes itself, by its own copy of
 * the fences and under a lease. It must refuse every request while it has no lease.
 *
 * <p>These calls come one at a time from a thread of their own, alongside sweeps, and may block.
 * One that fails is repeated. No sweep begins before its fence is installed. A write that was
 * judged earlier may still land, so a sweep must wait for those first.
 */
public interface MirroredEngine extends Engine {
  /** Where its copy of the fence log ends. A new store's is at position 0. */
  LogHead installed() throws IOException;

  /**
   * Lists its copy, a few thousand subjects at a time, starting from the empty cursor. It is asked
   * only if the authority has lost fences that the engine may hold. Without it, such a store stays
   * closed, and a recovery must overrule it.
   */
  default MirrorPage listInstalled(String cursor) throws IOException {
    throw new IOException("the store cannot list its fences");
  }

  /**
   * Adds the fences that end at {@code through}. Every request judged after this returns meets
   * them. Some may be there already, and a subject's generation must never go down.
   */
  void install(List<Fence> fences, LogHead through) throws IOException;

  /**
   * Lets the engine trust its copy for a while. The lease must not survive a restart or a restore.
   *
   * @param left how long from the moment of asking, perhaps negative. Read the engine's clock first
   *     and add this to it, so that a delay can only shorten the lease.
   */
  void grant(Supplier<Duration> left) throws IOException;

  /**
   * Hides what the installed fences cannot hide alone, such as an erased owner's id in a row that
   * stays in view. It follows each install and grant of a serving store, even while sweeps are
   * paused, and also precedes a grant that opens it. Acknowledgements and the next grant wait for
   * it, so it must return well before a running lease ends.
   */
  default void conceal() {}

  /**
   * Precedes each report of newly installed fences, and follows each grant. From its return, a read
   * must fail rather than show what {@link #conceal} has yet to hide.
   */
  default void refuseUnconcealed() throws IOException {}

  /** Ends any lease now. */
  void revoke() throws IOException;

  @Override
  default Optional<MirroredEngine> asMirrored() {
    return Optional.of(this);
  }
}
