package dev.cenotaph.authority.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RediallerTest {
  @Test
  void itRedialsAtEachLookThatFindsTheFollowerSilent() throws InterruptedException {
    Duration patience = Duration.ofMillis(5);
    List<Integer> silentAt = List.of(3, 4, 6);
    AtomicInteger looks = new AtomicInteger();
    List<Integer> redialledAt = new CopyOnWriteArrayList<>();
    CountDownLatch done = new CountDownLatch(silentAt.size());
    try (Redialler ignored =
        new Redialler(
            "redial",
            patience,
            () -> silentAt.contains(looks.incrementAndGet()) ? patience : Duration.ofMillis(4),
            () -> {
              redialledAt.add(looks.get());
              done.countDown();
            })) {
      assertThat(done.await(60, SECONDS)).isTrue();
    }
    assertThat(redialledAt).isEqualTo(silentAt);
  }
}
