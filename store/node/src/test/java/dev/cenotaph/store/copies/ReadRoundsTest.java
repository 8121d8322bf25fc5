package dev.cenotaph.store.copies;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadRoundsTest {
  private static final long BEAT_NANOS = Duration.ofMillis(4).toNanos();

  private final FirstFollower answers = new FirstFollower();
  private final ReadRounds reads = new ReadRounds(answers);
  private long offset;

  @Test
  void aReadGoesByTheNextFrameWhileFramesAreSoonAnswered() {
    sendFrames(50, true);
    CompletableFuture<Void> read = reads.join();

    assertThat(reads.begin(offset * BEAT_NANOS)).isFalse();
    sendFrames(1, true);
    assertThat(read).isDone();
  }

  @Test
  void butDoesNotWaitForAFollowersSlowDisk() {
    sendFrames(50, true);
    sendFrames(5, false);
    CompletableFuture<Void> read = reads.join();
    sendFrames(1, false);

    assertThat(reads.begin(offset * BEAT_NANOS)).isTrue();
    reads.echoed(reads.sent());
    assertThat(read).isDone();
  }

  private void sendFrames(int count, boolean answered) {
    for (int i = 0; i < count; i++) {
      long nowNanos = ++offset * BEAT_NANOS;
      reads.sending(offset, nowNanos);
      answers.sending(offset, nowNanos);
      if (answered) {
        reads.replicated(offset);
        answers.answered("main-1", offset, nowNanos + BEAT_NANOS / 2);
      }
    }
  }
}
