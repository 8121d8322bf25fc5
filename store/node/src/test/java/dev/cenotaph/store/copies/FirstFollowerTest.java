package dev.cenotaph.store.copies;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FirstFollowerTest {
  private static final long MS = 1_000_000;

  @Test
  void aSuccessorStaysFirstThoughAnotherAnswersSooner() {
    var first = new FirstFollower();
    first.favour("c", 0);
    first.answered("b", 1, MS);
    assertThat(first.coversFor("c", MS)).isFalse();

    first.answered("b", 2, 1000 * MS);
    assertThat(first.coversFor("c", 1000 * MS)).isTrue();
  }

  @Test
  void theSecondFollowerWaitsOnlyWhileTheFirstIsOnTime() {
    var first = new FirstFollower();
    first.sending(1, 0);
    assertThat(first.coversFor("c", 0)).isFalse();

    first.answered("b", 1, MS);
    first.sending(2, 4 * MS);
    assertThat(first.coversFor("b", 4 * MS)).isFalse();
    assertThat(first.coversFor("c", 4 * MS)).isTrue();

    first.sending(3, 8 * MS);
    assertThat(first.coversFor("c", 8 * MS)).isFalse();

    first.answered("c", 3, 9 * MS);
    assertThat(first.coversFor("b", 9 * MS)).isTrue();
    assertThat(first.coversFor("c", 9 * MS)).isFalse();
  }
}
