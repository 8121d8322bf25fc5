package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write every 2 ms, with the authority a round trip of 4 ms away. */
class HedgeTimerTest extends Scenario {
  private static final int MAJORITY = 2;

  @BeforeEach
  void learnTheRoundTrip() {
    authority.holdsReplies = true;
    for (int i = 0; i < 50; i++) {
      writeWhileTheLastIsOnItsWay();
    }
    authority.barriersToMembers = 0;
  }

  @Test
  void roundsThatOnlyOverlapGoToAMajority() {
    for (int i = 0; i < 50; i++) {
      writeWhileTheLastIsOnItsWay();
    }
    assertThat(authority.barriersToMembers).isEqualTo(50 * MAJORITY);
  }

  @Test
  void aSilentMemberIsReplacedAlthoughRoundsKeepGoingOut() {
    authority.holdsReplies = false;
    authority.silent[0] = true;
    Batch first = writeWhileTheLastIsOnItsWay();
    assertThat(first.admitted).isEmpty();
    for (int i = 0; i < 6; i++) {
      writeWhileTheLastIsOnItsWay();
    }
    assertThat(first.admitted).hasSize(1);
  }

  @Test
  void aMemberThatPausesIsSoonPassedByWhereAnswersAreQuick() {
    authority.holdsReplies = false;
    for (int i = 0; i < 60; i++) {
      writeWhileTheLastIsOnItsWay();
    }
    for (int member = 0; member < 3; member++) {
      pass(8);
      authority.silent[member] = true;
      Batch batch = new Batch(new Row("ann", 1));
      node.gate().write(batch);
      pass(2);
      assertThat(batch.admitted).hasSize(1);
      authority.silent[member] = false;
    }
  }

  private Batch writeWhileTheLastIsOnItsWay() {
    List<Runnable> earlier = List.copyOf(authority.heldReplies);
    authority.heldReplies.clear();
    Batch batch = new Batch(new Row("ann", 1));
    node.gate().write(batch);
    pass(2);
    earlier.forEach(Runnable::run);
    return batch;
  }
}
