package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class BallotsTest {
  private static final LogPosition SHORT = new LogPosition(2, 10);
  private static final LogPosition LONG = new LogPosition(2, 20);
  private static final Voter FREE = new Voter(LONG, false, true);

  private record Voter(LogPosition last, boolean hearsLeader, boolean unpledged)
      implements Ballots.Voter {
    @Override
    public boolean enterUnpledged(long term) {
      return unpledged;
    }
  }

  private final Ballots ballots = new Ballots();

  @Test
  void aTermHasOneVote() throws IOException {
    assertThat(ballots.cast(FREE, "d", 5, LONG)).isTrue();

    assertThat(ballots.cast(FREE, "e", 5, LONG)).isFalse();
    assertThat(ballots.cast(FREE, "d", 4, LONG)).isFalse();
    assertThat(ballots.cast(new Voter(LONG, false, false), "e", 6, LONG)).isFalse();
    assertThat(ballots.term()).isEqualTo(5);
  }

  @Test
  void aShorterLogOrALivingLeaderGetsNoVote() throws IOException {
    assertThat(ballots.cast(FREE, "d", 5, SHORT)).isFalse();
    assertThat(ballots.cast(new Voter(SHORT, true, true), "d", 5, LONG)).isFalse();
  }
}
