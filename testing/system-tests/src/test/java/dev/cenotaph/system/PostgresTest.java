package dev.cenotaph.system;

import static dev.cenotaph.postgres.TestServer.sql;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.PostgresFence;
import dev.cenotaph.postgres.Bank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A PostgreSQL store as operators and apps use it. */
class PostgresTest {
  @Test
  void fromExportToPurgeAndADeadAgent(@TempDir Path dir) throws Exception {
    try (PostgresStage stage = PostgresStage.withArchive(dir);
        Connection app = stage.server.connect("app")) {
      sql(app, Bank.customer("ann", 1500) + ";" + Bank.customer("bo", 3));
      TestCluster cluster = stage.cluster;
      assertThat(cluster.look("/v1/subjects/ann/export").expect(200).body()).hasLineCount(1502);
      assertThat(cluster.look("/v1/subjects/ann/preview").json().at("/stores/bank/rows").asLong())
          .isEqualTo(1502);

      String id = eraseBeneathAnOpenTransaction(stage, app);
      patrolAndPurge(stage, id);
      holdKeptRows(stage, app);
      confirmNothingWhileBroken(stage);
      closeWhenTheAgentDies(stage, app);
    }
  }

  @Test
  void aRestoreFromBeforeTheAttachTurnsErasuresPartial(@TempDir Path dir) throws Exception {
    try (PostgresStage stage = new PostgresStage(dir)) {
      TestCluster cluster = stage.cluster;
      String id = cluster.erase("ann");
      cluster.awaitComplete(id);

      PostgresConfig config = Bank.create(stage.server);
      stage.server.sql(Bank.customer("ann", 3));

      soon().until(() -> cluster.erasure(id).get("state").asText().equals("partial"));
      soon().until(() -> cluster.look("/v1/alerts").body().contains("no longer attached"));
      new Attachment(config).attach();
      cluster.awaitComplete(id);
      assertThat(stage.server.sql(Bank.count("ann"))).containsExactly("0");
    }
  }

  private static String eraseBeneathAnOpenTransaction(PostgresStage stage, Connection app)
      throws Exception {
    TestCluster cluster = stage.cluster;
    sql(app, "BEGIN; INSERT INTO notes VALUES ('ann', 'late')");
    String id = cluster.erase("ann");
    soon().until(() -> cluster.erasure(id).toString().contains("Waiting for process"));
    sql(app, "COMMIT");
    assertThat(sql(app, Bank.count("ann"))).containsExactly("0");
    cluster.awaitComplete(id);
    assertThat(stage.server.sql(Bank.count("ann"))).containsExactly("0");

    assertState(PostgresFence.REFUSED, () -> sql(app, "INSERT INTO notes VALUES ('ann', 'x')"));
    soon().until(() -> cluster.audit("ann", "write_refused").size() == 1);
    return id;
  }

  private static void patrolAndPurge(PostgresStage stage, String id) throws Exception {
    TestCluster cluster = stage.cluster;
    stage.server.sql(
        "BEGIN; SELECT cenotaph_private.hush(); INSERT INTO notes VALUES ('ann', 'x', 1); COMMIT");
    cluster.operate("POST", "/v1/subjects/ann/recheck", Map.of());
    soon().until(() -> cluster.count(PostgresStage.NODE, "ann") == 0);
    cluster.awaitComplete(id);

    cluster.operate("POST", "/v1/purge", Map.of());
    soon().until(() -> cluster.erasure(id).at("/stores/bank/purged_at").isTextual());
  }

  private static void holdKeptRows(PostgresStage stage, Connection app) throws Exception {
    TestCluster cluster = stage.cluster;
    stage.server.sql(
        "CREATE TABLE checks (customer text, at timestamptz); GRANT ALL ON checks TO app");
    stage.add(
        """
        {"name": "public.checks", "subject": "customer", "keep": {"for": "1 hour", "from": "at", "why": "AML"}}""");
    sql(app, "INSERT INTO checks VALUES ('held', now()), ('free', now())");
    String held = cluster.erase("held");
    String free = cluster.erase("free");
    for (String id : List.of(held, free)) {
      soon().until(() -> cluster.erasure(id).get("state").asText().equals("settled"));
    }
    Map<String, String> order = Map.of("subject", "held", "reason", "A court");
    String hold = cluster.operate("POST", "/v1/holds", order).expect(201).text("id");
    String until = cluster.erasure(held).at("/retained/0/until").asText();

    // The hour passes while the agent is down.
    stage.killAgent();
    stage.server.sql(
        """
        BEGIN; SELECT cenotaph_private.hush(); UPDATE checks SET at = now() - interval '1 hour';
        UPDATE cenotaph.reminder SET due_ms = cenotaph.now_ms(); COMMIT""");
    stage.startAgent();
    cluster.awaitComplete(free);
    soon().until(() -> !cluster.erasure(held).at("/retained/0/until").asText().equals(until));
    assertThat(stage.server.sql("SELECT customer FROM checks")).containsExactly("held");
    assertThat(cluster.erasure(held).get("state").asText()).isEqualTo("settled");

    cluster.operate("POST", "/v1/holds/" + hold + "/lift", Map.of()).expect(200);
    cluster.awaitComplete(held);
    assertThat(stage.server.sql("SELECT customer FROM checks")).isEmpty();
  }

  private static void confirmNothingWhileBroken(PostgresStage stage) throws Exception {
    stage.server.sql("ALTER TABLE notes RENAME customer TO client");
    String id = stage.cluster.erase("cy");
    soon()
        .until(
            () ->
                stage
                    .cluster
                    .erasure(id)
                    .at("/stores/bank/last_error")
                    .asText()
                    .matches(".*broken fence .*notes.*"));
    assertThat(stage.cluster.erasure(id).get("state").asText()).isEqualTo("partial");

    stage.server.sql("ALTER TABLE notes RENAME client TO customer");
    stage.cluster.awaitComplete(id);
  }

  private static void closeWhenTheAgentDies(PostgresStage stage, Connection app) throws Exception {
    TestCluster cluster = stage.cluster;
    try (CenotaphClient client = cluster.client(cluster.tokens.writer())) {
      PostgresFence.pass(client.store("bank"), "bo", app);
      stage.killAgent();
      assertState(
          PostgresFence.UNVERIFIED, () -> PostgresFence.pass(client.store("bank"), "bo", app));
    }
    String id = cluster.erase("bo");
    assertState(PostgresFence.UNRECORDED, () -> sql(app, "INSERT INTO notes VALUES ('bo', 'x')"));
    assertState(
        PostgresFence.UNRECORDED, () -> sql(app, "INSERT INTO notes VALUES ('no id', 'x')"));
    assertState(PostgresFence.UNVERIFIED, () -> sql(app, Bank.count("bo")));

    stage.startAgent();
    cluster.awaitComplete(id);
    soon().until(() -> cluster.audit("bo", "write_refused").size() == 1);
    soon().until(() -> cluster.audit("invalid:no+id", "write_refused").size() == 1);
  }

  private static void assertState(String state, ThrowingCallable call) {
    assertThatThrownBy(call).hasFieldOrPropertyWithValue("SQLState", state);
  }
}
