package dev.cenotaph.hub.connector;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the hub that sweeps a {@link BackgroundStore} gives it. Thread-safe. */
public interface Job extends Post {
  /** The rows of one generation of a subject. */
  record Owner(String subject, long generation) {}

  /**
   * Something that keeps every erasure partial. Operators read both texts, which hold no personal
   * data.
   *
   * @param name the table or topic, and a few words on what is wrong
   * @param detail the cause and the way on, in a sentence or two
   * @param mayHoldErasedRows whether erasures that are confirmed must turn partial again
   */
  record Fault(String name, String detail, boolean mayHoldErasedRows) {}

  /**
   * All that the store has to say. It replaces the last report.
   *
   * @param clean an independent look found no row that is dead or disputed by these fences, other
   *     than those of {@code found}. Erasures up to here are confirmed, and later ones wait. A
   *     point that falls withdraws nothing, and one of another history counts as the start.
   * @param found how many such rows each owner has. Their erasures wait, or lapse if confirmed.
   * @param waitingFor why later erasures wait, such as "the next round, at 02:00 UTC". Each change
   *     is a commit in the authority, so it holds no figure that keeps changing.
   */
  record Report(FencePoint clean, Map<Owner, Long> found, List<Fault> faults, String waitingFor) {
    public Report {
      found = Map.copyOf(found);
      faults = List.copyOf(faults);
    }
  }

  /** The plan must be dropped. The message says what it waits for, as a report does. */
  final class NoLeave extends RuntimeException {
    private static final long serialVersionUID = 1;

    public NoLeave(String waitingFor) {
      super(waitingFor);
    }
  }

  /** Until a job's first report, nothing is confirmed. */
  void report(Report report);

  /**
   * The fences up to the last erasure that the store has confirmed, or has reported clean. Rows
   * that are dead by them belong in a report's {@code found}.
   */
  Fences confirmed();

  /**
   * Changes when an operator runs {@code store round} or {@code store retry}, and when disputed
   * rows have been called old. A store may save it, and so tell after a restart whether it owes a
   * round.
   */
  long roundsAsked();

  /**
   * Whether the store's sweeps were paused when the hub last heard. It saves work that would get no
   * leave, and never permits any.
   */
  boolean paused();

  /**
   * Precedes each act that cannot be undone, such as a trim, an expiry or a file's deletion. Fix
   * the plan first, call this, and then do exactly that plan, once. A hub that is frozen after the
   * call then does nothing that the authority had not allowed.
   *
   * <p>It waits for a barrier that leaves after this call, and asks again about all rows that were
   * called old. If such an answer has ended, so does the run.
   *
   * @throws NoLeave if the store is paused, the authority does not answer, or this hub no longer
   *     sweeps the store
   * @throws InterruptedException if the run must end
   */
  void requireLeave() throws InterruptedException;

  /**
   * The subjects under a legal hold, by an answer that the authority gives after this call. An act
   * that would remove live subjects' data must spare theirs.
   *
   * @throws NoLeave if the authority does not answer, or a recovery may have lost holds
   */
  Set<String> held();
}
