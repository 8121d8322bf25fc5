package dev.cenotaph.participant;

import dev.cenotaph.protocol.v1.Refused;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * A batch of writes, and the store's side of judging them. Each write meets exactly one of {@link
 * #admit}, {@link #refuse}, {@link #turnAway} and {@link #misdirected}. They may be called on any
 * thread, and must not block or throw.
 */
public interface Writes<W extends Claim> {
  List<W> writes();

  /** The memory that the batch holds until it is settled. */
  long bytes();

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

  /** Answers writes that leave no trace, because {@link #confirmInCharge} failed. */
  default void misdirected(List<W> writes) {
    turnAway(writes, "Another node has taken over");
  }
}
