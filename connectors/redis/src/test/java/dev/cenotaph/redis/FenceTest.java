package dev.cenotaph.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.RedisClient;

class FenceTest extends CacheFixture {
  /** A plain command passes no fence, so the sweep must find what it touches. */
  @Test
  void anotherClientsKeysOfAnErasedSubjectAreFoundByEachSweep() throws Exception {
    fence("ann", 2);

    assertThat(pool.hgetAll("user:ann:k")).isNotEmpty();
    sweep("ann");
    assertThat(pool.hgetAll("user:ann:k")).isEmpty();

    pool.set("user:ann:late", "x");
    assertThat(sweep("ann")).isEqualTo(1);
    assertThat(pool.exists("user:ann:late")).isFalse();
  }

  @Test
  void tombstoneHidesRowsBeforeTheSweepAndSparesOthers() throws Exception {
    assertThat(cache.get("ann", "k")).contains(new RedisCache.Entry(1, VALUE));
    fence("ann", 2);
    assertThat(cache.get("ann", "k")).isEmpty();
    assertThat(put("ann:k", 1)).isEqualTo(new Outcome.Accepted());
    fence("ann", 3);
    assertThat(cache.get("ann", "k")).isEmpty();
  }

  @Test
  void eachRefusalIsAnsweredOnceItIsShipped() throws Exception {
    fence("ann", 2);
    assertRefused(1, Reason.ERASED, 2);
    assertRefused(2, Reason.ERASED, 2);
    fence("ann", 3);
    fence("ann", 2);
    assertRefused(1, Reason.STALE_GENERATION, 3);
    assertRefused(0, Reason.MISSING_GENERATION, 3);
    assertRefused(Long.MAX_VALUE, Reason.FUTURE_GENERATION, 3);
  }

  @Test
  void refusalThatIsLostBeforeShippingIsNotCalledRecorded() throws Exception {
    fence("ann", 2);
    FutureTask<Outcome> lost = putLater(1);
    RefusalBatch first = nextRefusals();
    server.raw(redis -> redis.del(Script.REFUSALS));
    assertThat(lost.get()).isInstanceOf(Outcome.Unreachable.class);

    FutureTask<Outcome> again = putLater(1);
    RefusalBatch second = nextRefusals();
    store.forget(first);

    assertThat(second.getBootId()).isNotEqualTo(first.getBootId());
    assertThat(store.refusals()).containsExactly(second);
    assertThat(again.get()).isInstanceOf(Outcome.Unreachable.class);
  }

  @Test
  void leaseInASnapshotDoesNotOpenTheRestartedServer() throws Exception {
    server.backUp();
    server.restore();
    pool.getPool().clear();
    assertClosed();
    assertThatIOException().isThrownBy(store::check);
    assertThatIOException().isThrownBy(store::check).withMessageContaining("restarted");
  }

  @Test
  void expiredOrRevokedLeaseCloses() throws Exception {
    store.engine().revoke();
    assertClosed();
    store.engine().grant(() -> Duration.ofMillis(-1));
    assertClosed();
  }

  @Test
  void realEvictionClosesAndForgetsTheProgress() throws Exception {
    fence("bo", 2);
    store.engine().commit(Positions.of(1));
    server.raw(redis -> redis.configSet("maxmemory-policy", "allkeys-random", "maxmemory", "1"));
    await().until(() -> server.raw(redis -> !redis.exists(Script.FENCES)));
    server.raw(redis -> redis.configSet("maxmemory", "0"));

    assertClosed();
    assertThatIOException().isThrownBy(() -> fence("cy", 2)).withMessageContaining("evicted");
    store.close();
    pool.close();
    open();
    assertClosed();
    assertThat(store.engine().progress()).isEqualTo(Positions.NONE);
    assertThat(store.engine().installed().getPosition()).isZero();
  }

  @Test
  void fullServerTurnsWritesAwayAndIsStillSwept() throws Exception {
    server.raw(redis -> redis.configSet("maxmemory", "1"));
    assertThat(put("ann", 1)).isInstanceOf(Outcome.Overloaded.class);
    assertThat(cache.get("ann", "k")).isPresent();
    fence("ann", 2);
    assertThat(sweep("ann")).isEqualTo(1);
  }

  @Test
  void rollbackInsideOneRunIsNoticedBeforeProgressIsSaved() throws Exception {
    server.raw(Jedis::save);
    fence("ann", 2);
    sweep("ann");
    server.reload();

    assertThatIOException()
        .isThrownBy(() -> store.engine().commit(Positions.of(1)))
        .withMessageContaining("rolled back");
    assertClosed();
  }

  @Test
  void lateStepsOfAnEarlierIncarnationDoNothing() throws Exception {
    server.takeCharge().close();
    assertThatIOException().isThrownBy(() -> store.engine().grant(() -> Duration.ofMinutes(1)));
    assertThatIOException().isThrownBy(() -> sweep("ann"));
    assertClosed();
  }

  @Test
  void lateSweepSparesAReopenedSubject() throws Exception {
    fence("ann", 3);
    cache.write(Write.put("ann", 3, "new", VALUE), Duration.ZERO);
    assertThat(sweep("ann")).isEqualTo(1);
    assertThat(cache.get("ann", "new")).isPresent();
  }

  @Test
  void exportAndSweepTakeInKeysThatOthersWrote() throws Exception {
    for (String subject : List.of("*", "a*:[")) {
      put(subject, 1);
      server.raw(redis -> redis.set(server.config().keys().name(subject, "plain"), "text"));
      server.raw(redis -> redis.rpush(server.config().keys().name(subject, "list"), "item"));
      List<Row> rows = new ArrayList<>();
      String cursor = "";
      do {
        RowPage page = store.list(subject, cursor, 1);
        rows.addAll(page.getRowsList());
        cursor = page.getNext();
      } while (!cursor.isEmpty());

      assertThat(rows).extracting(Row::getKey).containsExactlyInAnyOrder("k", "plain", "list");
      assertThat(rows).extracting(Row::getValue).contains(VALUE, ByteString.copyFromUtf8("text"));
      assertThat(cache.get(subject, "plain")).isEmpty();
      assertThat(sweep(subject)).isEqualTo(3);
    }
  }

  @Test
  void rowsExpireAndCanBeDeleted() throws Exception {
    cache.write(Write.put("bo", 1, "k", VALUE), Duration.ofMillis(1));
    await().until(() -> cache.get("bo", "k").isEmpty());
    cache.write(Write.delete("ann", 1, "k"), Duration.ZERO);
    assertThat(cache.get("ann", "k")).isEmpty();
  }

  @Test
  void aPromotedReplicaIsClosedAndSoIsTheOldPrimaryThatFollowsIt(@TempDir Path folder)
      throws Exception {
    try (TestRedis replica = new TestRedis(folder, false);
        RedisClient promoted = replica.config().connect()) {
      replica.follow(server);
      replica.raw(Jedis::replicaofNoOne);
      fence("ann", 2);

      // It gets back its own lease, without the newest fence, and the agent cannot write to it.
      server.follow(replica);

      assertThatIOException().isThrownBy(() -> cache.get("ann", "k"));
      assertThatIOException()
          .isThrownBy(() -> TestRedis.onLease(promoted, server.config().keys()).get("ann", "k"))
          .withMessageContaining("closed");
    }
  }

  @Test
  void anOldPrimaryThatStillRunsConfirmsNoSweepThatTheNewOneLacks(@TempDir Path folder)
      throws Exception {
    try (TestRedis promoted = new TestRedis(folder, false)) {
      promoted.follow(server);
      promoted.raw(Jedis::replicaofNoOne);
      fence("ann", 2);
      sweep("ann");
      boolean left = promoted.raw(redis -> redis.exists("user:ann:k"));
      assertThat(left).isTrue();

      KnownBug.expectedToFail(
          "objects-12",
          () ->
              assertThatIOException()
                  .isThrownBy(() -> store.verifier().count(List.of(new Target("ann", 1)))));
    }
  }

  @Test
  void aClosedCachesRefusalIsAnsweredOnceItIsShipped() throws Exception {
    store.engine().revoke();

    assertRefused(1, Reason.UNVERIFIED, 1);
  }

  @Test
  void aMissingPermissionIsNotWorthRetryingAndStoresNothing() throws Exception {
    for (String denied : List.of("-info", "-pexpire", "-hset")) {
      server.raw(redis -> redis.aclSetUser("default", "+@all", denied));
      assertThat(cache.write(Write.put("ann", 1, "k", ByteString.EMPTY), Duration.ofHours(1)))
          .as(denied)
          .isInstanceOf(Outcome.Invalid.class);

      server.raw(redis -> redis.aclSetUser("default", "+@all"));
      assertThat(cache.get("ann", "k")).as(denied).contains(new RedisCache.Entry(1, VALUE));
    }
  }

  @Test
  void refusalsAreShippedAgainAfterTheAgentFailedHalfWayThroughForgettingOne() throws Exception {
    fence("ann", 2);
    FutureTask<Outcome> first = putLater(1);
    RefusalBatch batch = nextRefusals();
    server.raw(redis -> redis.aclSetUser("default", "-hset"));
    assertThatIOException().isThrownBy(() -> store.forget(batch));
    server.raw(redis -> redis.aclSetUser("default", "+@all"));
    first.get();

    assertRefused(1, Reason.ERASED, 2);
  }

  @Test
  void sweepFindsAKeyWhosePercentSignWasNotEncoded() throws Exception {
    server.raw(redis -> redis.set("user:50%:k", "text"));

    assertThat(sweep("50%")).isEqualTo(1);
  }

  @Test
  void aUrlThatTheDriverCannotUseIsNamedAtOnce() {
    for (String url :
        List.of("redis://secret@cache:1", "redis://:secret%@cache:1", "redis://a_b:1")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new RedisConfig(url, "user:<subject>:<key>"))
          .withMessageStartingWith("url must be");
    }
  }

  @Test
  void wrongSetUpIsAClearError() throws Exception {
    RedisCache other = TestRedis.onLease(pool, new KeyPattern("u/<subject>/<key>"));
    assertThat(other.write(Write.put("ann", 1, "k", VALUE), Duration.ZERO))
        .isInstanceOf(Outcome.Invalid.class);
    assertThat(put("", 1)).isInstanceOf(Outcome.Invalid.class);
    assertThatIOException()
        .isThrownBy(() -> RedisStore.open(server.config(), "cache-0", "another"))
        .withMessageContaining("belongs to cache-0 of cluster test");
    server.raw(redis -> redis.hset(Script.FENCES, "version", "2"));
    assertThatIOException().isThrownBy(() -> cache.get("a", "k")).withMessageContaining("format 2");
    for (String bad : List.of("<subject>:<key>", "u:<subject><key>", "cen<subject>:<key>")) {
      assertThatIllegalArgumentException().isThrownBy(() -> new KeyPattern(bad));
    }
  }
}
