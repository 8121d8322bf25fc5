package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.cli.Cenotaph;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.postgres.TestServer;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A legal hold on the rows that PostgreSQL keeps, through the operators' procedures. */
class PostgresHoldsTest {
  @TempDir Path dir;

  @Test
  void itOutlivesAFailoverToAStandbyThatNeverHeardOfTheErasures() throws Exception {
    Path topology =
        Files.writeString(
            dir.resolve("topology.json"),
            """
            {"stores": [{"name": "bank", "kind": "external"}], "leases": {"bank": {"seconds": 2}}}""");
    try (TestServer old = TestServer.start();
        TestServer promoted = old.newStandby();
        TestCluster cluster = TestCluster.up(dir.resolve("cluster"), Topology.read(topology))) {
      old.sql(HeldLoans.TABLE + ";" + HeldLoans.ROWS);
      old.sql("UPDATE loans SET at = at - interval '1 hour'");
      String both =
          old.url("postgres").replaceAll("/bank.*", ",")
              + promoted.url("postgres").replaceAll(".*//", "");
      Path file =
          Files.writeString(
              dir.resolve("bank.json"),
              "{\"url\": \"%s&targetServerType=primary\", \"tables\": [%s]}"
                  .formatted(both, HeldLoans.RULE));
      new Attachment(PostgresConfig.read(file)).attach();
      try (AgentProcess agent =
          new AgentProcess(
              cluster, "bank-0", Cenotaph.class, "postgres", "agent", file.toString())) {
        agent.awaitReady();
        cluster.awaitComplete(cluster.erase("nobody"));
        soon().until(() -> promoted.sql("TABLE cenotaph.fence").contains("nobody"));
        promoted.stop();

        // Only the standby's loans are past their date.
        old.sql("UPDATE loans SET at = now()");
        HeldLoans loans = new HeldLoans(cluster);
        loans.erase();
        loans.hold().expect(201);
        old.kill();
        promoted.boot();
        promoted.promote();

        loans.checkThatOnlyTheHeldStayUntilTheHoldIsLifted(promoted);
      }
    }
  }

  @Test
  void oneThatARecoveryHasLostCanBePlacedAgainBeforeAnyRowGoes() throws Exception {
    try (PostgresStage stage = new PostgresStage(dir)) {
      stage.server.sql(HeldLoans.TABLE + ";" + HeldLoans.ROWS);
      stage.add(HeldLoans.RULE);
      HeldLoans loans = new HeldLoans(stage.cluster);
      loans.erase();
      loans.hold().expect(201);

      stage.killAgent();
      stage.server.sql(HeldLoans.AN_HOUR_PASSES);
      ExternalRecoveryTest.loseAuthority(stage.cluster, stage::startAgent);
      Hosts.command(Map.of(), 0, dir.resolve("cluster"), "recover", "authority-0", "--yes");

      loans.awaitSweepPastTheDate("held");
      loans.awaitSweepPastTheDate("free");
      assertThat(HeldLoans.in(stage.server))
          .containsExactly("held>", "held>cy", "held>bo", "free>cy");
      loans.hold().expect(201);
      stage.cluster.operate("POST", "/v1/holds/confirm", Map.of()).expect(200);

      loans.checkThatOnlyTheHeldStayUntilTheHoldIsLifted(stage.server);
    }
  }

  @Test
  void itCoversASubscriber() throws Exception {
    try (PostgresStage stage = new PostgresStage(dir, "copy")) {
      TestServer copy = stage.server("copy");
      for (String store : List.of("bank", "copy")) {
        stage.server(store).sql(HeldLoans.TABLE);
        stage.add(store, HeldLoans.RULE);
      }
      copy.subscribeTo(stage.server, "TABLE loans, cenotaph.swept");
      stage.accept("p");
      stage.server.sql(HeldLoans.ROWS);
      soon().until(() -> HeldLoans.in(copy).size() == 4);
      HeldLoans loans = new HeldLoans(stage.cluster);
      loans.erase();
      loans.hold().expect(201);

      stage.server.sql(HeldLoans.AN_HOUR_PASSES);
      soon()
          .until(() -> copy.sql("SELECT 1 FROM loans WHERE at > now() - '1h'::interval").isEmpty());
      copy.sql("UPDATE cenotaph.reminder SET due_ms = cenotaph.now_ms()");

      loans.checkThatOnlyTheHeldStayUntilTheHoldIsLifted(stage.server, copy);
    }
  }
}
