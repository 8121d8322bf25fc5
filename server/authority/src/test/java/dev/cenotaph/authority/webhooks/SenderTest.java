package dev.cenotaph.authority.webhooks;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class SenderTest {
  private static final Instant NOW = Instant.parse("2027-01-05T09:30:00Z");

  @Test
  void retryAfterIsSecondsOrADate() {
    assertThat(Sender.retryAfter("90", NOW)).contains(Duration.ofSeconds(90));
    assertThat(Sender.retryAfter("Tue, 05 Jan 2027 09:32:00 GMT", NOW))
        .contains(Duration.ofMinutes(2));
    assertThat(Sender.retryAfter("Tue, 05 Jan 2027 09:00:00 GMT", NOW)).contains(Duration.ZERO);
    assertThat(Sender.retryAfter("soon", NOW)).isEmpty();
  }
}
