package dev.cenotaph.hub.connector;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What any hub gives a {@link BackgroundStore}. Thread-safe. */
public interface Post {
  /** A row that a writer has offered. */
  record Write(String subject, long generation) {}

  /**
   * The authority's time, in which the gate stamps its answers.
   *
   * @param nowMs the stamp that the gate would give now, or 0 if it has none yet
   * @param lastMs no hub has given a later stamp to a write that it judged without the fences up to
   *     {@code point}
   */
  record Stamps(long nowMs, FencePoint point, long lastMs) {}

  /** The store's name. */
  String name();

  /** False once the work must end. Long steps look at it often. */
  boolean open();

  /** Sleeps, and throws if the work must end. A job's also ends early when a round is asked for. */
  void rest(Duration time) throws InterruptedException;

  /** The fences that every hub's gate enforces by now. It syncs this hub's copy of them. */
  Fences horizon();

  /** Empty if the point is of another history, or this hub has yet to reach it. */
  Optional<Fences> at(FencePoint point);

  /**
   * Waits for a barrier that leaves after this call, and so gives every acknowledged fence. It
   * throws if the authority cannot be reached.
   */
  Fences barrier() throws StoreFailure;

  Stamps stamps();

  /**
   * Passes writes through the gate, and says of each whether it is accepted. It returns once every
   * refusal is on the audit trail, and throws if a verdict could not be reached.
   */
  List<Boolean> judge(List<Write> writes) throws StoreFailure;
}
