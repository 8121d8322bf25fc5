package dev.cenotaph.participant;

import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * A batch of writes, and the store's side of judging them. Each write meets exactly one of {@link
 * #admit}, {@link #refuse}, {@link #turnAway}, {@link #misdirected} and a {@link #dismiss} that
 * returns true. They may be called on any thread, and must not block or throw.
 */
public interface Writes<W extends Claim> {
  List<W> writes();

  /** The memory that the batch holds until it is settled. */
  long bytes();

  /** How long the caller waits for the batch. After that the gate turns it away unjudged. */
  default Duration timeout() {
    return Duration.ofDays(1);
  }

  /** The node's fences, for a store that keeps its writes as bytes. */
  interface Fences {
    /** Whether the subject whose id lies here has never been erased, and this is its generation. */
    boolean isFirst(long generation, byte[] bytes, int subjectAt, int subjectLength);
  }

  /**
   * Lets the write at this index pass without being made an object. It may return true only if the
   * fences say {@link Fences#isFirst} and the write was not {@link #refusedBefore}. The gate judges
   * every other write itself. On the gate's loop.
   */
  default boolean passesAsItLies(int index, Fences fences) {
    return false;
  }

  /** The writes but for those at these indexes. */
  default List<W> without(BitSet gone) {
    List<W> kept = new ArrayList<>();
    int index = 0;
    for (W write : writes()) {
      if (!gone.get(index++)) {
        kept.add(write);
      }
    }
    return kept;
  }

  /**
   * Stores the writes that passed. Called at most once, never with none, on the gate's loop, and in
   * the order in which batches were submitted.
   *
   * @param fencePosition how far the fence log went when they were judged; a log keeps it for
   *     {@link Gate#replay}
   * @return a stage that ends, well or badly, only when none of the writes can still land in the
   *     engine. Sweeps wait for it.
   */
  CompletionStage<?> admit(List<W> admitted, long fencePosition);

  /**
   * The same, for a store that answers writes before its engine has them. It runs {@code answered}
   * then, before the stage ends, so that the gate can tell a slow engine from a slow log.
   */
  default CompletionStage<?> admit(List<W> admitted, long fencePosition, Runnable answered) {
    return admit(admitted, fencePosition);
  }

  /** Answers a refused write. Its audit event is already durable. */
  void refuse(W write, Refused refused);

  /** Answers writes that leave no trace, because the node is overloaded. */
  void turnAway(List<W> writes, String why);

  /**
   * Asked before any of the batch is refused. A store that can be replaced without knowing it fails
   * the stage if it has been, because its successor may have answered the same writes. The stage
   * must end.
   */
  default CompletionStage<?> confirmInCharge() {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * The event of an earlier sending of this write, if the gate is to answer with that one again in
   * place of its own verdict. The event need not name the subject. On the gate's loop.
   *
   * @param now why the gate would refuse the write, or null if it would admit it
   */
  default @Nullable Refused refusedBefore(W write, @Nullable Reason now) {
    return null;
  }

  /**
   * Asked before a write is refused, on the gate's loop. A store may answer it itself and return
   * true, if it was sent before and a refusal now could contradict what became of it then.
   */
  default boolean dismiss(W write, Reason now) {
    return false;
  }

  /**
   * Asked before these writes are refused with these events, on the gate's loop. A store that
   * answers {@link #refusedBefore} makes them durable here. It must {@link #confirmInCharge} too.
   */
  default CompletionStage<?> prepareRefusals(List<W> writes, List<Refused> events) {
    return confirmInCharge();
  }

  /** Answers writes that leave no trace, because {@link #confirmInCharge} failed. */
  default void misdirected(List<W> writes) {
    turnAway(writes, "Another node has taken over");
  }
}
