package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.cli.Cenotaph;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.redis.TestRedis;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each count of a Redis store walks the whole database. */
class RedisCountsTest {
  private static final int KEYS = 50_000;
  private static final int SCANS_PER_PASS = KEYS / 500;
  private static final int COUNTS = 64;

  @Test
  void countsThatComeTogetherShareTheirPasses(@TempDir Path dir) throws Exception {
    TestRedis.assumeInstalled();
    Path config = dir.resolve("cache.json");
    Path topology =
        Files.writeString(
            dir.resolve("topology.json"),
            "{\"stores\": [{\"name\": \"cache\", \"kind\": \"external\"}]}");
    try (TestRedis server = new TestRedis(dir, false);
        TestCluster cluster = TestCluster.up(dir.resolve("cluster"), Topology.read(topology));
        CenotaphClient client = cluster.client(cluster.tokens.operator())) {
      // Every second subject has a row.
      String fill = "for i = 1, %d do redis.call('SET', 'user:' .. 2 * i .. ':k', 'v') end";
      server.raw(redis -> redis.eval(fill.formatted(KEYS)));
      Json.MAPPER.writeValue(config.toFile(), server.config());
      String[] args = {"redis", "agent", config.toString()};
      try (AgentProcess agent = new AgentProcess(cluster, "cache-0", Cenotaph.class, args)) {
        agent.awaitReady();
        StoreClient cache = client.store("cache");
        assertThat(cache.count("2").get()).isEqualTo(1);
        server.raw(redis -> redis.configResetStat());

        List<CompletableFuture<Long>> counts =
            IntStream.rangeClosed(1, COUNTS).mapToObj(i -> cache.count("" + i)).toList();

        for (int i = 0; i < COUNTS; i++) {
          assertThat(counts.get(i).get()).isEqualTo(i % 2);
        }
        String stats = server.raw(redis -> redis.info("commandstats"));
        assertThat(Long.parseLong(stats.replaceFirst("(?s).*cmdstat_scan:calls=(\\d+).*", "$1")))
            .isLessThan(COUNTS / 2 * SCANS_PER_PASS);
      }
    }
  }
}
