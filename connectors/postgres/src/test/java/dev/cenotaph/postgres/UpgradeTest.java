package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.agent.SharedStore;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Retained;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** What this release makes of a database that 0.2.0 ran. */
class UpgradeTest extends OldShop {
  private static final String ROWS =
      """
      SELECT place FROM logins UNION ALL SELECT ship_to FROM orders UNION ALL SELECT card FROM invoices
      UNION ALL SELECT about FROM calls UNION ALL SELECT concat('bill of ', payer) FROM bills
      UNION ALL SELECT what FROM history UNION ALL SELECT id FROM users""";

  @Test
  void aBackupFromBeforeTheUpgradeIsAFaultThatWithdrawsConfirmations() throws Exception {
    try (SharedStore old = UnattachedStore.open(config).orElseThrow()) {
      assertThat(((Inspector) old.verifier()).survey().getFaults(0).getMayHoldErasedRows())
          .isTrue();

      new Attachment(config).attach();
      assertThatIOException().isThrownBy(old::check).withMessageContaining("attached again");
    }
  }

  @Test
  void aSubjectWhoCameBackToHerOwnKeptRowsIsInDoubtToo() throws Exception {
    unwatched(
        """
        UPDATE cenotaph.fence SET generation = 3 WHERE subject = 'ann';
        ALTER TABLE users DISABLE TRIGGER zzz_cenotaph;
        INSERT INTO users (id, email, cenotaph_generation) VALUES ('ann', 'ann@x', 3);
        ALTER TABLE users ENABLE ALWAYS TRIGGER zzz_cenotaph""");

    new Attachment(config).attach();
    open();

    assertThat(server.sql("SELECT relation FROM cenotaph.undated WHERE subject = 'ann'"))
        .contains("orders");
    assertThatIOException()
        .isThrownBy(() -> store.engine().sweep(List.of(new Target("ann", 2)), 9))
        .withMessageContaining("cenotaph.undated");
  }

  /** The app's statement might need those tables to end, and the server might not see that. */
  @Test
  void itHoldsNoneOfItsOwnTablesWhileItWaitsForAnApps() throws Exception {
    Connection client = connect("app");
    sql(client, "BEGIN; LOCK calls IN ROW EXCLUSIVE MODE");
    Connection upgrade = connect("postgres");
    String script = new Attachment(config).plan().replace("'2s'", "'1min'");
    Future<?> attach = waiting(upgrade, script);

    List<String> held =
        server.sql(
            "SELECT relname FROM pg_locks JOIN pg_class c ON c.oid = relation WHERE mode = 'AccessExclusiveLock' AND relnamespace = 'cenotaph'::regnamespace");
    sql(client, "COMMIT");
    attach.get();

    assertThat(held).isEmpty();
  }

  @Test
  void itOpensWholeAndWhatOldBugsLeftIsFound() throws Exception {
    List<String> stored = server.sql(ROWS);
    long repairedAtMs =
        Long.parseLong(server.sql("SELECT repaired_at_ms FROM cenotaph.state").get(0));
    assertThatIOException().isThrownBy(this::open).withMessageContaining("older release");

    new Attachment(config).attach();
    open();

    Connection client = connect("app");
    server.sql("SELECT cenotaph.rows_are_new('history', 'cy')");
    assertThat(server.sql(ROWS)).containsExactlyInAnyOrderElementsOf(stored);
    assertThat(store.verifier().survey().getRepairedAtMs()).isGreaterThan(repairedAtMs);
    assertThat(sql(client, ROWS))
        .containsExactlyInAnyOrder(
            "bo",
            "login of bo",
            "order of bo",
            "card of bo",
            "call of bo",
            "bill of Bo",
            "history of bo",
            "cy",
            "history of cy",
            "bill of ",
            "flo",
            "order of di",
            "card of di");
    assertThat(
            server.sql(
                "SELECT concat(relation, ' ', subject, predecessors) FROM cenotaph.undated ORDER BY 1"))
        .containsExactly("invoices flo{di}", "orders flo{di}");
    assertThatIOException()
        .isThrownBy(() -> sweep("di", 9))
        .withMessageContaining("cenotaph.undated");
    assertThat(store.engine().sweep(List.of(all("ann"), all("ed"), new Target("cy", 2)), 9))
        .containsOnly(0);
    assertThat(inspect("ed").getRetainedList())
        .extracting(Retained::getTable)
        .containsExactly("public.calls");
    assertFails("CE001", client, "INSERT INTO logins VALUES ('ann@x')");
    assertFails("CE001", client, "UPDATE bills SET payer = 'Ann' WHERE id = 1");

    sql(client, "INSERT INTO users VALUES ('gus', 'ann@x')");
    assertThat(sql(client, ROWS)).doesNotContain("order of ann", "card of ann");
  }
}
