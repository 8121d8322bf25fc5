package dev.cenotaph.hub.connector;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What any hub gives a {@link BackgroundStore}. Thread-safe. */
public interface Post {
  /** A row that a writer has offered. */
  record Write(String subject, long generation) {}

  /**
   * @param lastStamp no hub has given a later stamp to a write that these fences would refuse
   */
  record Passed(Fences fences, long lastStamp) {}

  /** The store's name. */
  String name();

  /** False once the work must end. */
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
  Passed barrier() throws StoreFailure;

  /**
   * Passes writes through the gate, and says of each whether it is accepted. It returns once every
   * refusal is on the audit trail, and throws if a verdict could not be reached.
   */
  List<Boolean> judge(List<Write> writes) throws StoreFailure;
}
