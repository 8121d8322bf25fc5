package dev.cenotaph.participant;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * What one {@link Engine#step} did for one target.
 *
 * @param pause how long to leave the target alone. It is zero unless the store is waiting.
 * @param counted false if more rows may go than {@code removed} says, as when a vendor deletes them
 *     in its own time
 */
public record Swept(Status status, long removed, Duration pause, boolean counted) {
  public enum Status {
    /** It claims that no row is left. The verifier then counts. */
    DONE,
    /** The target is swept again, and each step must get further. */
    MORE,
    /** It is swept again after the pause. That is no failure, and holds up no other target. */
    WAITING
  }

  public Swept {
    checkArgument(
        status == Status.WAITING ? pause.compareTo(Duration.ZERO) > 0 : pause.isZero(),
        "A sweep has a pause if it is waiting, and only then");
  }

  public static Swept done(long removed) {
    return new Swept(Status.DONE, removed, Duration.ZERO, true);
  }

  public static Swept more(long removed) {
    return new Swept(Status.MORE, removed, Duration.ZERO, true);
  }

  public static Swept waiting(long removed, Duration pause) {
    return new Swept(Status.WAITING, removed, pause, true);
  }

  /** The answer of a sweep that stops only at its limit. */
  public static Swept ofCount(long removed, int limit) {
    return removed < limit ? done(removed) : more(removed);
  }

  public static List<Swept> ofCounts(long[] removed, int limit) {
    return Arrays.stream(removed).mapToObj(rows -> ofCount(rows, limit)).toList();
  }

  /** The rows that were removed for each target. */
  public static long[] rows(List<Swept> answers) {
    return answers.stream().mapToLong(Swept::removed).toArray();
  }

  public Swept uncounted() {
    return new Swept(status, removed, pause, false);
  }

  public boolean isDone() {
    return status == Status.DONE;
  }
}
