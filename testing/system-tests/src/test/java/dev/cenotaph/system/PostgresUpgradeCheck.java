package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.Cenotaph;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.postgres.TestServer;
import dev.cenotaph.protocol.levels.Levels;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Upgrades a database that the last release attached and serves, by the steps in the manual. */
class PostgresUpgradeCheck extends MixedBuilds {
  private static final String TOPOLOGY =
      """
      {"stores": [{"name": "shop", "kind": "external"}], "leases": {"shop": {"seconds": 5}}}""";

  private final List<String> erasures = new ArrayList<>();

  @Test
  void noRowIsLostOrShownUnderWritesAndErasures() throws Exception {
    up(Build.RELEASED, TOPOLOGY);
    // With no archive, no erasure is acknowledged while the only store is down.
    String archive = Files.createDirectory(dir.resolve("archive")).toString();
    cenotaph(Build.RELEASED, "archive", "set", archive, "--dir", "run").expect(0);
    cluster = new TestCluster(Layout.open(dir.resolve("run")));
    try (TestServer server = TestServer.start()) {
      attachByTheRelease(server);
      try (SteadyShop shop = new SteadyShop(server)) {
        JsonNode firstCompleted;
        try (AgentProcess agent = agent(Build.RELEASED)) {
          agent.awaitReady();
          firstCompleted = cluster.awaitComplete(erase(shop)).required("first_completed_at");
          for (String node : List.of("authority-0", "authority-1", "authority-2")) {
            restart(node, Build.THIS);
            cluster.awaitComplete(erase(shop));
          }

          // The old release hides this one, and leaves its sweep to the new.
          cenotaph(Build.THIS, "store", "pause", "shop", "--dir", "run").expect(0);
          erase(shop);
          shop.awaitMore();
          erasures.add(shop.eraseNext(cluster::erase));
        }
        try (AgentProcess agent = agent(Build.THIS)) {
          cenotaph(Build.THIS, "store", "resume", "shop", "--dir", "run").expect(0);
          agent.awaitReady();
          cluster.awaitComplete(erase(shop));
          assertThat(upgrade(0, "--wait")).contains("is now " + Levels.NEWEST);
          erase(shop);
          erasures.forEach(cluster::awaitComplete);

          shop.stopAndCheck();
          assertThat(cluster.erasure(erasures.get(0)).get("first_completed_at"))
              .isEqualTo(firstCompleted);
          cenotaph(Build.THIS, "postgres", "doctor", "shop.json").expect(0);
        }
      }
    }
  }

  @Test
  void rowsThatTheReleaseHeldStayThroughTheUpgrade() throws Exception {
    up(Build.RELEASED, TOPOLOGY);
    try (TestServer server = TestServer.start()) {
      server.sql(HeldLoans.TABLE + ";" + HeldLoans.ROWS);
      Files.writeString(
          dir.resolve("shop.json"),
          "{\"url\": \"%s\", \"tables\": [%s]}".formatted(server.url("postgres"), HeldLoans.RULE));
      cenotaph(Build.RELEASED, "postgres", "attach", "shop.json").expect(0);
      HeldLoans loans = new HeldLoans(cluster);
      try (AgentProcess agent = agent(Build.RELEASED)) {
        agent.awaitReady();
        loans.erase();
        loans.hold().expect(201);
        for (String node : List.of("authority-0", "authority-1", "authority-2")) {
          restart(node, Build.THIS);
        }
      }
      try (AgentProcess agent = agent(Build.THIS)) {
        agent.awaitReady();
        assertThat(upgrade(0, "--wait")).contains("is now " + Levels.NEWEST);
        server.sql(HeldLoans.AN_HOUR_PASSES);

        loans.checkThatOnlyTheHeldStayUntilTheHoldIsLifted(server);
      }
    }
  }

  private void attachByTheRelease(TestServer server) throws Exception {
    server.sql(SteadyShop.SCHEMA);
    Files.writeString(dir.resolve("shop.json"), SteadyShop.FILE.formatted(server.url("postgres")));
    cenotaph(Build.RELEASED, "postgres", "attach", "shop.json").expect(0);
    assertThat(server.sql("SELECT format FROM cenotaph.state")).containsExactly("5");
  }

  private AgentProcess agent(Build build) throws IOException {
    String file = dir.resolve("shop.json").toString();
    return new AgentProcess(
        cluster, "shop-0", build.classPath, Cenotaph.class, "postgres", "agent", file);
  }

  private String erase(SteadyShop shop) {
    shop.awaitMore();
    String id = shop.eraseNext(cluster::erase);
    erasures.add(id);
    return id;
  }
}
