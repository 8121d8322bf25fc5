package dev.cenotaph.protocol;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tries a call on one member of a group after another until one answers. The member that answered
 * last is asked first, so a dead member costs one wait and not one for each call.
 *
 * <p>It has no thread or clock of its own, so the simulation can run it: the caller sends each
 * attempt, reports how it ended, and supplies the timers. Thread-safe.
 */
public final class Failover {
  /**
   * The timing of a {@link #call}.
   *
   * @param patience how long a member may be silent before the next is asked as well
   * @param firstPause the wait after a failure, until there have been as many failures as members
   * @param pause the wait after each failure from then on
   * @param maxDoublings all three double after each round of the members, at most this often
   * @param repeatsToSilent whether a member is asked again while an attempt on it is still open
   */
  public record Policy(
      Duration patience,
      Duration firstPause,
      Duration pause,
      int maxDoublings,
      boolean repeatsToSilent) {}

  /** The caller's timers. */
  public interface Scheduler {
    /**
     * Runs the step later. The result cancels it, or may do nothing, as a late step is harmless.
     */
    Runnable schedule(Duration delay, Runnable step);
  }

  private final int members;
  private volatile int preferred;

  /** Members are numbered from 0, and {@code first} is asked first until another has answered. */
  public Failover(int members, int first) {
    this.members = members;
    preferred = first;
  }

  /** The member that answered last. */
  public int preferred() {
    return preferred;
  }

  /**
   * Asks each member at most once, one at a time, on this thread. {@code ask} returns empty to pass
   * a member over, and throws to end the call. The result is empty if all were passed over.
   */
  public <T> Optional<T> askInTurn(IntFunction<Optional<T>> ask) {
    for (int tried = 0, member = preferred; tried < members; tried++, member = after(member)) {
      Optional<T> answer = ask.apply(member);
      if (answer.isPresent()) {
        preferred = member;
        return answer;
      }
    }
    return Optional.empty();
  }

  /**
   * Passes attempts to {@code send} until one is answered, the caller gives up, or the call is no
   * longer wanted. Attempts overlap, so the call must be safe to carry out twice, and late.
   */
  public void call(
      Policy policy, Scheduler scheduler, BooleanSupplier wanted, Consumer<Attempt> send) {
    new Call(policy, scheduler, wanted, send).start(0);
  }

  private int after(int member) {
    return (member + 1) % members;
  }

  /** One sending of a call to one member. The caller reports its end with one of the methods. */
  public static final class Attempt {
    private final Call call;
    private final int number;
    private final int member;

    private Attempt(Call call, int number, int member) {
      this.call = call;
      this.number = number;
      this.member = member;
    }

    public int member() {
      return member;
    }

    /** Ends the call. Returns true only for the first answer to a call that is still wanted. */
    public boolean answered() {
      return call.answered(this);
    }

    /** Has the next member asked after the policy's pause. */
    public void failed() {
      call.failed(this);
    }

    /** Ends the call without an answer. */
    public void giveUp() {
      call.end();
    }
  }

  private final class Call {
    private final Policy policy;
    private final Scheduler scheduler;
    private final BooleanSupplier wanted;
    private final Consumer<Attempt> send;
    private final BitSet awaited = new BitSet();
    private final List<Runnable> timerCancels = new ArrayList<>();
    private int nextMember = preferred;
    private int attempts;
    private int failures;
    private boolean ended;

    Call(Policy policy, Scheduler scheduler, BooleanSupplier wanted, Consumer<Attempt> send) {
      this.policy = policy;
      this.scheduler = scheduler;
      this.wanted = wanted;
      this.send = send;
    }

    void start(int number) {
      Attempt attempt = claim(number);
      if (attempt != null) {
        send.accept(attempt);
      }
    }

    /** A failure and a silence may both ask for the same attempt, and the earlier one gets it. */
    private synchronized @Nullable Attempt claim(int number) {
      if (ended
          || number != attempts
          || awaited.cardinality() == members
          || !wanted.getAsBoolean()) {
        return null;
      }
      while (awaited.get(nextMember)) {
        nextMember = after(nextMember);
      }
      Attempt attempt = new Attempt(this, attempts++, nextMember);
      awaited.set(attempt.member, !policy.repeatsToSilent);
      nextMember = after(nextMember);
      cancelTimers();
      startNextAfter(policy.patience, attempt);
      return attempt;
    }

    synchronized boolean answered(Attempt attempt) {
      if (ended || !wanted.getAsBoolean()) {
        return false;
      }
      end();
      preferred = attempt.member;
      return true;
    }

    synchronized void failed(Attempt attempt) {
      awaited.clear(attempt.member);
      failures++;
      // Where silent members are asked again, the next attempt is always scheduled already, and
      // the failures of old attempts would only defeat the back-off.
      boolean superseded = policy.repeatsToSilent && attempt.number != attempts - 1;
      if (!ended && !superseded) {
        startNextAfter(failures < members ? policy.firstPause : policy.pause, attempt);
      }
    }

    synchronized void end() {
      ended = true;
      cancelTimers();
    }

    private void startNextAfter(Duration delay, Attempt cause) {
      int doublings = Math.min(cause.number / members, policy.maxDoublings);
      int next = attempts;
      timerCancels.add(scheduler.schedule(delay.multipliedBy(1L << doublings), () -> start(next)));
    }

    private void cancelTimers() {
      timerCancels.forEach(Runnable::run);
      timerCancels.clear();
    }
  }
}
