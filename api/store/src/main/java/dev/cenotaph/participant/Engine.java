package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What the saga needs of a store, apart from its {@link Verifier}.
 *
 * <p>Every call is made on the engine loop, one at a time, and may block. A target is worked out
 * from the fences just before the call. So that a late sweep cannot hit a reopened subject's new
 * rows, the store either applies its writes on that same loop, or checks the fence again inside the
 * transaction that deletes.
 *
 * <p>If another process keeps the rows, implement {@link RemoteEngine}.
 *
 * <p>The node learns an engine's optional parts only from the methods that begin with {@code as}.
 * Implementing a part's interface declares it. An engine that wraps another passes them on.
 */
public interface Engine {
  /**
   * Removes the targets' rows, wherever they are kept, stopping at about {@code limit} rows for
   * each. It is repeated freely, after failures and crashes too, and need not be durable yet.
   *
   * @return the rows removed for each target; fewer than {@code limit} claims that none is left
   */
  long[] sweep(List<Target> targets, int limit) throws IOException;

  /**
   * Sweeps, and says of each target whether it is done, has more or is waiting. The node calls only
   * this. Override it if a count cannot say that, as when a call ends early because it spent long
   * on other things than removing rows. {@link #sweep} then gives its {@link Swept#rows}.
   */
  default List<Swept> step(List<Target> targets, int limit) throws IOException {
    long[] removed = sweep(targets, limit);
    return IntStream.range(0, removed.length)
        .mapToObj(
            i ->
                stoppedShort(targets.get(i))
                    ? Swept.more(removed[i])
                    : Swept.ofCount(removed[i], limit))
        .toList();
  }

  /**
   * Whether the sweep that has just returned has more to do for a target, whatever its count.
   *
   * @deprecated Override {@link #step}, and answer {@link Swept#more}.
   */
  @Deprecated(since = "0.6.0")
  @SuppressWarnings("InlineMeSuggester") // Engines override it, and nothing else calls it.
  default boolean stoppedShort(Target target) {
    return false;
  }

  /**
   * Makes every sweep so far durable, and saves the progress in the same durable unit as the rows,
   * so that no crash or restore can bring back a row and keep the progress that covers it.
   */
  void commit(Positions progress) throws IOException;

  /**
   * Whether {@link #commit} may run on a loop of its own, alongside the other calls, so that writes
   * and reads on the engine loop do not wait for its sync.
   */
  default boolean commitsAside() {
    return false;
  }

  /**
   * Whether the verifier counts the same before a {@link #commit} as after it. A sweep is then
   * committed once, with the progress that covers it, and not before the count too.
   */
  default boolean countsWithoutCommit() {
    return false;
  }

  /** The progress that belongs to the rows now present; none for a new store. */
  Positions progress() throws IOException;

  default Optional<RemoteEngine> asRemote() {
    return Optional.empty();
  }

  default Optional<RememberedEngine> asRemembered() {
    return Optional.empty();
  }

  default Optional<RetainingEngine> asRetaining() {
    return Optional.empty();
  }

  default Optional<MirroredEngine> asMirrored() {
    return Optional.empty();
  }
}
