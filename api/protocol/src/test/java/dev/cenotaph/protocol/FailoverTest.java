package dev.cenotaph.protocol;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.cenotaph.protocol.Failover.Attempt;
import dev.cenotaph.protocol.Failover.Policy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

class FailoverTest {
  private static final Policy ONE_EACH = new Policy(ofMillis(200), ZERO, ofMillis(40), 0, false);
  private static final Policy REPEATING =
      new Policy(ofMillis(100), ofMillis(10), ofMillis(10), 1, true);

  private record Timer(long dueMs, Runnable step) {}

  private final Failover failover = new Failover(3, 1);
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueMs));
  private final List<Attempt> attempts = new ArrayList<>();

  /** Each attempt, as member@milliseconds. */
  private final List<String> sent = new ArrayList<>();

  private boolean wanted = true;
  private long nowMs;

  @Test
  void theFirstAnswerWinsAndItsMemberIsAskedFirstNextTime() {
    call(ONE_EACH);
    runUntil(200);

    assertThat(attempts.get(1).answered()).isTrue();
    assertThat(attempts.get(0).answered()).isFalse();
    assertThat(timers).isEmpty();
    call(ONE_EACH);
    assertThat(sent).containsExactly("1@0", "2@200", "2@200");
  }

  @Test
  void aSilentMemberIsNotAskedAgainUntilItsAttemptFails() {
    call(ONE_EACH);
    runUntil(1000);
    attempts.get(1).failed();
    runUntil(2000);

    assertThat(sent).containsExactly("1@0", "2@200", "0@400", "2@1000");
  }

  @Test
  void itPausesOnceEveryMemberHasFailed() {
    call(ONE_EACH);
    for (int i = 0; i < 3; i++) {
      attempts.get(i).failed();
      runUntil(0);
    }
    runUntil(100);

    assertThat(sent).containsExactly("1@0", "2@0", "0@0", "1@40");
  }

  @Test
  void aRepeatingCallBacksOffAndAnOldFailureDoesNotHurryIt() {
    call(REPEATING);
    runUntil(300);
    attempts.get(0).failed();
    runUntil(1100);
    attempts.get(7).failed();
    runUntil(1200);

    assertThat(sent)
        .containsExactly(
            "1@0", "2@100", "0@200", "1@300", "2@500", "0@700", "1@900", "2@1100", "0@1120");
  }

  @Test
  void nothingMoreIsSentOrHandedOnAfterGivingUp() {
    call(REPEATING);
    runUntil(100);
    attempts.get(0).giveUp();
    attempts.get(1).failed();
    runUntil(1000);

    assertThat(sent).hasSize(2);
    assertThat(attempts.get(1).answered()).isFalse();
  }

  @Test
  void norOnceTheCallIsUnwanted() {
    call(REPEATING);
    wanted = false;
    runUntil(1000);

    assertThat(sent).hasSize(1);
    assertThat(attempts.get(0).answered()).isFalse();
  }

  @Test
  void inTurnEachMemberIsAskedOnceAndAnExceptionEndsTheCall() {
    List<Integer> asked = new ArrayList<>();
    for (int answering : new int[] {-1, 0, 0}) {
      Optional<Integer> answer =
          failover.askInTurn(
              member -> {
                asked.add(member);
                return Optional.of(member).filter(m -> m == answering);
              });
      assertThat(answer.orElse(-1)).isEqualTo(answering);
    }
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                failover.askInTurn(
                    member -> {
                      asked.add(member);
                      throw new IllegalStateException("refused");
                    }));

    assertThat(asked).containsExactly(1, 2, 0, 1, 2, 0, 0, 0);
  }

  private void call(Policy policy) {
    failover.call(
        policy,
        (delay, step) -> {
          Timer timer = new Timer(nowMs + delay.toMillis(), step);
          timers.add(timer);
          return () -> timers.remove(timer);
        },
        () -> wanted,
        attempt -> {
          attempts.add(attempt);
          sent.add(attempt.member() + "@" + nowMs);
        });
  }

  private void runUntil(long endMs) {
    while (!timers.isEmpty() && timers.element().dueMs() <= endMs) {
      Timer timer = timers.remove();
      nowMs = timer.dueMs();
      timer.step().run();
    }
    nowMs = endMs;
  }
}
