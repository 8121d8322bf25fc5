package dev.cenotaph.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.protocol.v1.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** By default a call trusts no lease, though the fixture's has minutes left. */
class BarrierTest extends CacheFixture {
  @BeforeEach
  void useTheDefault() {
    cache = new RedisCache(pool, server.config().keys());
  }

  @Test
  void aReadIsServedOnceTheAgentHasAnswered() throws Exception {
    FutureTask<Optional<RedisCache.Entry>> read = inBackground(() -> cache.get("ann", "k"));

    store.answerRequests(nextRequests(), 0);

    assertThat(read.get()).contains(new RedisCache.Entry(1, VALUE));
  }

  @Test
  void aServerThatLacksAnAcknowledgedErasureServesNothing() throws Exception {
    FutureTask<Optional<RedisCache.Entry>> read = inBackground(() -> cache.get("ann", "k"));

    store.answerRequests(nextRequests(), 1);

    assertThatThrownBy(read::get).hasMessageContaining("closed");
  }

  @Test
  void aCallDoesNotShareABarrierThatWasAskedForBeforeIt() throws Exception {
    FutureTask<Optional<RedisCache.Entry>> early = inBackground(() -> cache.get("ann", "k"));
    List<String> first = nextRequests();
    FutureTask<Optional<RedisCache.Entry>> late = new FutureTask<>(() -> cache.get("ann", "k"));
    Thread caller = new Thread(late);
    caller.start();
    await().until(() -> caller.getState() == Thread.State.WAITING);

    store.answerRequests(first, 0);
    assertThat(early.get()).isPresent();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              store.answerRequests(store.takeRequests(), 1);
              return late.isDone();
            });

    assertThatThrownBy(late::get).hasMessageContaining("closed");
  }

  @Test
  void aRequestThatAnAgentTookToItsGraveIsMadeAgain() throws Exception {
    FutureTask<Optional<RedisCache.Entry>> read = inBackground(() -> cache.get("ann", "k"));
    nextRequests();

    store.answerRequests(nextRequests(), 0);

    assertThat(read.get()).isPresent();
  }

  @Test
  void aWriteWithNoBarrierIsRefusedOnTheRecord() throws Exception {
    store.engine().revoke();

    assertRefused(1, Reason.UNVERIFIED, 1);
    assertThat(store.takeRequests()).isEmpty();
  }

  private List<String> nextRequests() {
    return await().until(store::takeRequests, names -> !names.isEmpty());
  }

  private static <T> FutureTask<T> inBackground(Callable<T> call) {
    FutureTask<T> task = new FutureTask<>(call);
    new Thread(task).start();
    return task;
  }
}
