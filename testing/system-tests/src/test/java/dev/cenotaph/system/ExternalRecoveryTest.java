package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.cenotaph.cli.Cenotaph;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.redis.TestRedis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A recovery of the authority in which an external store, or its agent, has the only fences. */
class ExternalRecoveryTest {
  private static final String CACHE = "cache-0";
  private static final String STANDBY = "cache-0-standby";

  @TempDir Path dir;

  @Test
  void theAgentShowsItsFencesWhileRedisIsDownAndRedisItsOwnOnceTheAgentsAreLost() throws Exception {
    TestRedis.assumeInstalled();
    Path config = dir.resolve("cache.json");
    Path topology =
        Files.writeString(
            dir.resolve("topology.json"),
            "{\"stores\": [{\"name\": \"cache\", \"kind\": \"external\"}]}");
    try (TestRedis redis = new TestRedis(dir, true);
        TestCluster cluster = TestCluster.up(dir.resolve("cluster"), Topology.read(topology))) {
      Json.MAPPER.writeValue(config.toFile(), redis.config());
      try (AgentProcess agent =
          new AgentProcess(cluster, CACHE, Cenotaph.class, "redis", "agent", config.toString())) {
        agent.awaitReady();
        eraseAndReopen(cluster);
        redis.close();
        loseAuthority(cluster, () -> {});
        assertThat(recover(4)).contains("--unread cache-0");
        assertThat(recover(0, "--unread", CACHE)).contains("store was not read");
        cluster.operate("POST", "/v1/holds/confirm", Map.of()).expect(200);
        assertGenerations(cluster);

        redis.crash();
        cluster.awaitComplete(cluster.erase("cy"));
        agent.kill();
        loseFences(cluster, CACHE);
        recoverFromNothing(cluster, agent::start);
        assertGenerations(cluster);
        agent.awaitReady();
        cluster.awaitComplete(cluster.erase("di"));
      }
    }
  }

  @Test
  void anAgentOnOldFoldersDoesNotStandInForRedis() throws Exception {
    TestRedis.assumeInstalled();
    Path config = dir.resolve("cache.json");
    Path topology =
        Files.writeString(
            dir.resolve("topology.json"),
            "{\"stores\": [{\"name\": \"cache\", \"kind\": \"external\"}]}");
    try (TestRedis redis = new TestRedis(dir, true);
        TestCluster cluster = TestCluster.up(dir.resolve("cluster"), Topology.read(topology))) {
      Json.MAPPER.writeValue(config.toFile(), redis.config());
      try (AgentProcess agent =
          new AgentProcess(cluster, CACHE, Cenotaph.class, "redis", "agent", config.toString())) {
        agent.awaitReady();
        cluster.awaitComplete(cluster.erase("early"));
        agent.kill();
        String log = cluster.layout.folder(CACHE).log().toString();
        Run.of(dir, List.of("cp", "-a", log, "old")).expect(0);
        agent.start();
        agent.awaitReady();
        eraseAndReopen(cluster);
        agent.kill();
        redis.close();
        loseFences(cluster, CACHE);
        Run.of(dir, List.of("cp", "-a", "old", log)).expect(0);
        loseAuthority(cluster, agent::start);

        assertThat(recover(4)).contains("cache-0 has not read its store");

        redis.crash();
        soon()
            .until(
                () ->
                    cluster.send(CACHE, cluster.tokens.operator(), "GET", "/v1/status", "").status()
                        == 200);
        recover(0);
        assertGenerations(cluster);
      }
    }
  }

  @Test
  void oneOfTwoAgentsThatStandByReadsRedisForTheRecovery() throws Exception {
    TestRedis.assumeInstalled();
    Path config = dir.resolve("cache.json");
    Path topology =
        Files.writeString(
            dir.resolve("topology.json"),
            "{\"stores\": [{\"name\": \"cache\", \"kind\": \"external\", \"standby\": true}]}");
    String[] command = {"redis", "agent", config.toString()};
    try (TestRedis redis = new TestRedis(dir, true);
        TestCluster cluster = TestCluster.up(dir.resolve("cluster"), Topology.read(topology))) {
      Json.MAPPER.writeValue(config.toFile(), redis.config());
      try (AgentProcess first = new AgentProcess(cluster, CACHE, Cenotaph.class, command);
          AgentProcess second = new AgentProcess(cluster, STANDBY, Cenotaph.class, command)) {
        eraseAndReopen(cluster);
        second.kill();
        first.kill();
        loseFences(cluster, CACHE);
        loseFences(cluster, STANDBY);
        recoverFromNothing(
            cluster,
            () -> {
              first.start();
              second.start();
            });

        assertGenerations(cluster);
        cluster.awaitComplete(cluster.erase("di"));
      }
    }
  }

  @Test
  void postgresGivesItsFencesBackUnderNewIds() throws Exception {
    try (PostgresStage stage = new PostgresStage(dir)) {
      TestCluster cluster = stage.cluster;
      eraseAndReopen(cluster);
      stage.killAgent();
      loseFences(cluster, PostgresStage.NODE);
      recoverFromNothing(cluster, stage::startAgent);

      assertGenerations(cluster);
      stage.awaitOpen();
      cluster.look("/v1/erasures/2").expect(404);
      cluster.awaitComplete(
          cluster.look("/v1/erasures?subject=bo").items().get(0).get("id").asText());
    }
  }

  private static void eraseAndReopen(TestCluster cluster) {
    cluster.awaitComplete(cluster.erase("ann"));
    cluster.awaitComplete(cluster.erase("bo"));
    cluster.operate("POST", path("ann") + "/reopen", Map.of()).expect(200);
    cluster.awaitComplete(cluster.erase("last"));
  }

  private static void loseFences(TestCluster cluster, String agent) throws IOException {
    FileTrees.delete(cluster.layout.folder(agent).log());
  }

  private static void assertGenerations(TestCluster cluster) {
    assertThat(cluster.look(path("ann")).text("generation")).isEqualTo("3");
    assertThat(cluster.look(path("bo")).text("generation")).isEqualTo("2");
  }

  private void recoverFromNothing(TestCluster cluster, Io.Action startAgent) throws IOException {
    loseAuthority(cluster, startAgent);
    recover(0);
    cluster.operate("POST", "/v1/holds/confirm", Map.of()).expect(200);
  }

  private String recover(int exitCode, String... more) throws IOException {
    String[] command =
        ObjectArrays.concat(new String[] {"recover", "authority-0", "--yes"}, more, String.class);
    return Hosts.command(Map.of(), exitCode, dir.resolve("cluster"), command);
  }

  /** The agent is started once the authority is gone, so that it can fetch nothing. */
  static void loseAuthority(TestCluster cluster, Io.Action startAgent) throws IOException {
    for (String node : List.of("authority-0", "authority-1", "authority-2")) {
      cluster.wipe(node);
    }
    startAgent.run();
    for (String node : List.of("authority-1", "authority-2")) {
      cluster.node(node).start();
    }
    for (String node : cluster.layout.nodes()) {
      if (!node.equals("authority-0")) {
        soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() != 0);
      }
    }
  }
}
