package dev.cenotaph.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import dev.cenotaph.protocol.v1.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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

  @Test
  void aCallThatQueuesBehindAnotherGivesUpTenSecondsAfterItCame() throws Exception {
    FutureTask<?> early = inBackground(() -> cache.get("ann", "k"));
    nextRequests();
    FutureTask<?> late = inBackground(() -> cache.get("ann", "k"));

    assertThatThrownBy(early::get).hasMessageContaining("closed");
    assertThatThrownBy(() -> late.get(8, TimeUnit.SECONDS)).hasMessageContaining("closed");
  }

  @Test
  void aFullServerEvictsNoAnswer() throws Exception {
    store.answerRequests(List.of("asked"), 7);
    server.raw(
        redis -> redis.configSet(Map.of("maxmemory-policy", "volatile-lru", "maxmemory", "1")));

    assertThat(new BarrierMail(pool).awaitAnswer("asked")).contains(7L);
  }

  @Test
  void answersThatNobodyTakesAreBounded() throws Exception {
    for (List<String> names :
        Lists.partition(IntStream.rangeClosed(0, 10_000).mapToObj(n -> "n" + n).toList(), 500)) {
      store.answerRequests(names, 7);
    }

    assertThat(new BarrierMail(pool).awaitAnswer("n0")).isEmpty();
    assertThat(new BarrierMail(pool).awaitAnswer("n1")).contains(7L);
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
