package dev.cenotaph.authority.webhooks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.v1.Reversal;
import org.junit.jupiter.api.Test;

class ReversalsTest {
  @Test
  void theSequenceRisesThoughARestoreHasTakenTheNumberBack() {
    assertThat(sequence(1, 2000)).isGreaterThan(sequence(2, 1000));
  }

  private static long sequence(long number, long atMs) {
    Reversal reversal = Reversal.newBuilder().setNumber(number).setAtMs(atMs).build();
    return (Long) Reversals.message(reversal).data().get("sequence");
  }
}
