package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.junit.jupiter.api.Test;

class AlarmTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Long> rang = new ArrayList<>();
  private final Alarm alarm = new Alarm(loop, () -> rang.add(loop.nanos()));

  @Test
  void itRingsOnlyAtTheLastTimeThatWasSet() {
    alarm.set(10);
    alarm.set(30);
    alarm.ringBy(40);
    loop.pass(Duration.ofNanos(50));
    alarm.set(90);
    alarm.ringBy(60);
    loop.pass(Duration.ofNanos(50));
    alarm.set(110);
    alarm.clear();
    loop.pass(Duration.ofNanos(50));

    assertThat(rang).containsExactly(30L, 60L);
  }

  @Test
  void onceClearedItLeavesNothingToWakeTheThread() {
    var thread = new ScheduledThreadPoolExecutor(1);
    thread.setRemoveOnCancelPolicy(true);
    try (ThreadLoop real = new ThreadLoop(thread)) {
      Alarm late = new Alarm(real, () -> {});
      late.set(real.nanos() + Duration.ofHours(1).toNanos());
      assertThat(thread.getQueue()).hasSize(1);
      late.clear();
      assertThat(thread.getQueue()).isEmpty();
    }
  }
}
