package dev.cenotaph.redis;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.core.Positions;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A server whose primary can be replaced unnoticed confirms nothing. */
class SentinelTest extends CacheFixture {
  @Test
  void aServerThatSentinelWatchesSavesNoProgressAndIsNotOpenedAgain() throws Exception {
    Process sentinel = server.startSentinel();
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !server.raw(redis -> redis.pubsubChannels()).isEmpty());

      assertThatIOException()
          .isThrownBy(() -> store.engine().commit(Positions.of(1)))
          .withMessageContaining("Sentinel manages this server");
      assertThatIOException()
          .isThrownBy(server::takeCharge)
          .withMessageContaining("Sentinel manages this server");
    } finally {
      sentinel.destroyForcibly().waitFor();
    }
  }

  @Test
  void soIsOneWhoseUserMayNotLook() {
    server.raw(redis -> redis.aclSetUser("default", "-pubsub"));

    assertThatIOException().isThrownBy(server::takeCharge).withMessageContaining("PUBSUB NUMSUB");
  }
}
