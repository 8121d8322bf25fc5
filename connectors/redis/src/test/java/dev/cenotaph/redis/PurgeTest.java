package dev.cenotaph.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.participant.contract.Residue;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Which files a purge rewrites, and which it speaks for. */
class PurgeTest extends CacheFixture {
  private static final String SECRET = "IBAN-OF-ANN";

  @Test
  void aReplicasFilesAreNotCalledPurged(@TempDir Path folder) throws Exception {
    try (TestRedis replica = new TestRedis(folder, true)) {
      replica.follow(server);
      purge(store);
      pool.set("last", "write");
      await().until(() -> replica.raw(redis -> redis.exists("last")));
      assertThat(store.custody().purger().purged()).isEqualTo(Positions.of(1));

      // It starts as a primary, on its own files.
      replica.crash();

      assertNothingPurged(replica);
    }
  }

  @Test
  void norAreThoseOfOneThatJoinedAfterThePurge(@TempDir Path folder) throws Exception {
    purge(store);
    try (TestRedis replica = new TestRedis(folder, false)) {
      replica.follow(server);
      replica.raw(Jedis::replicaofNoOne);

      assertNothingPurged(replica);
    }
  }

  @Test
  void aServerThatHasLoadedOnlyItsLogGainsNoSnapshot(@TempDir Path folder) throws Exception {
    try (TestRedis logged = new TestRedis(folder, true)) {
      purge(logged, false);
      logged.crash();

      purge(logged, false);

      assertThat(logged.data().resolve("dump.rdb")).doesNotExist();
    }
  }

  @Test
  void aMarkThatAnEarlierReleaseLeftIsNotTrusted() throws Exception {
    byte[] mark = Positions.of(1).toMessage().toByteArray();
    pool.hset(Script.FENCES.getBytes(ISO_8859_1), "purged".getBytes(ISO_8859_1), mark);

    assertNothingPurged(server);
  }

  @Test
  void aSnapshotIsRewrittenThoughTheServersCountersWereReset() throws Exception {
    pool.set("user:ann:iban", SECRET);
    await().until(() -> !server.raw(Jedis::info).matches("(?s).*uptime_in_seconds:[012]\\s.*"));
    server.raw(Jedis::save);
    server.raw(Jedis::configResetStat);
    fence("ann", 2);
    sweep("ann");

    purge(store);

    assertThat(Residue.find(server.data(), SECRET, Residue.Decoder.NONE)).isEmpty();
  }

  @Test
  void oneThatWasSavedAsTheServerStartedIsNotPassedOver(@TempDir Path folder) throws Exception {
    try (TestRedis young = new TestRedis(folder, false)) {
      young.raw(redis -> redis.set("user:ann:iban", SECRET));
      young.raw(Jedis::save);
      young.raw(Jedis::configResetStat);
      young.raw(redis -> redis.del("user:ann:iban"));

      // On a slow machine the save comes late enough to be seen, and the purge needs no answer.
      try (RedisStore untold = young.takeCharge()) {
        purge(untold);
      } catch (IOException asked) {
        assertThat(asked).hasMessageMatching(".*\"(snapshot|append_only)\".*");
        purge(young, true);
      }
      assertThat(Residue.find(young.data(), SECRET, Residue.Decoder.NONE)).isEmpty();
    }
  }

  @Test
  void soAPurgeAsksAfterAResetWithNoKnownSave(@TempDir Path folder) throws Exception {
    try (TestRedis reset = new TestRedis(folder, false)) {
      reset.raw(Jedis::configResetStat);

      try (RedisStore untold = reset.takeCharge()) {
        assertThatIOException()
            .isThrownBy(() -> purge(untold))
            .withMessageContainingAll("counters were reset", "\"snapshot\"");
      }
    }
  }

  @Test
  void aPurgeAsksWhetherAServerThatLoadedWithoutAFileHasOne(@TempDir Path folder) throws Exception {
    try (TestRedis replica = new TestRedis(folder, false)) {
      replica.raw(redis -> redis.configSet("repl-diskless-load", "on-empty-db"));
      replica.follow(server);
      replica.raw(Jedis::replicaofNoOne);

      try (RedisStore untold = replica.takeCharge()) {
        assertThatIOException()
            .isThrownBy(() -> purge(untold))
            .withMessageContaining("\"snapshot\"");
      }
      purge(replica, false);
      assertThat(replica.data()).isEmptyDirectory();
      purge(replica, true);
      assertThat(replica.data().resolve("dump.rdb")).exists();
    }
  }

  @Test
  void aLogThatWasSwitchedOffIsRewrittenToo(@TempDir Path folder) throws Exception {
    try (TestRedis logged = new TestRedis(folder, true)) {
      logged.takeCharge().close();
      switchOffAfterLoggingTheSecret(logged);

      try (RedisStore successor = logged.takeCharge()) {
        purge(successor);
      }

      assertThat(Residue.find(logged.data(), SECRET, Residue.Decoder.NONE)).isEmpty();
    }
  }

  @Test
  void aPurgeAsksIfThatMayHaveHappenedBeforeAnyAgentLooked(@TempDir Path folder) throws Exception {
    try (TestRedis logged = new TestRedis(folder, true)) {
      switchOffAfterLoggingTheSecret(logged);

      assertThatIOException()
          .isThrownBy(() -> purge(logged, false, null))
          .withMessageContaining("append_only");
      purge(logged, false, true);

      assertThat(Residue.find(logged.data(), SECRET, Residue.Decoder.NONE)).isEmpty();
    }
  }

  @Test
  void aLaterChangeOfSettingsStartsNoLog() throws Exception {
    server.raw(redis -> redis.configSet("maxmemory", "0"));

    purge(store);

    assertThat(server.data()).isEmptyDirectory();
  }

  private static void switchOffAfterLoggingTheSecret(TestRedis logged) throws IOException {
    logged.raw(redis -> redis.set("user:ann:iban", SECRET));
    logged.raw(redis -> redis.configSet("appendonly", "no"));
    logged.raw(redis -> redis.del("user:ann:iban"));
    assertThat(Residue.find(logged.data(), SECRET, Residue.Decoder.NONE)).isNotEmpty();
  }

  private static void assertNothingPurged(TestRedis on) throws IOException {
    try (RedisStore successor = on.takeCharge()) {
      assertThat(successor.custody().purger().purged()).isEqualTo(Positions.NONE);
    }
  }

  static void purge(TestRedis on, Boolean snapshot) throws IOException {
    purge(on, snapshot, false);
  }

  private static void purge(TestRedis on, Boolean snapshot, @Nullable Boolean appendOnly)
      throws IOException {
    RedisConfig config =
        new RedisConfig(on.config().url(), on.config().pattern(), snapshot, null, appendOnly, null);
    try (RedisStore told = RedisStore.open(config, "cache-0", "test")) {
      told.engine().shutOutEarlierWriters();
      purge(told);
    }
  }

  private static void purge(RedisStore of) throws IOException {
    Tombstones unused =
        new Tombstones() {
          @Override
          public long latest(String subject) {
            return 0;
          }

          @Override
          public long position() {
            return 1;
          }
        };
    of.custody().purger().purge(Positions.of(1), unused, Throttle.NONE);
  }
}
