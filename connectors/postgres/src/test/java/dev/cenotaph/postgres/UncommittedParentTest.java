package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no foreign key, a row whose parent is not yet committed is let in as nobody's. */
class UncommittedParentTest extends AttachedBank {
  private static final String PERSON = "BEGIN; INSERT INTO people VALUES ('pat', 1)";
  private static final String BILL = "BEGIN; INSERT INTO bills VALUES (1, 10)";
  private static final String ITEM = "BEGIN; INSERT INTO items VALUES (10)";

  @BeforeEach
  void addJoinedTables() throws Exception {
    add(
        """
        CREATE TABLE people (name text, id int);
        CREATE TABLE bills (person int, id int);
        CREATE TABLE items (bill int)""",
        """
        {"name": "public.people", "subject": "name"},
        {"name": "public.bills", "via": {"table": "public.people", "on": {"person": "id"}}},
        {"name": "public.items", "via": {"table": "public.bills", "on": {"bill": "id"}}}""");
  }

  /** Each step is the parent's or the child's write or commit, or the fence. */
  @ParameterizedTest
  @ValueSource(strings = {"pcFPC", "pcFCP", "cpFPC", "pFcCP", "pFcPC"})
  void noSweepEndsUntilBothHaveCommitted(String order) throws Exception {
    Connection child = connect("app");
    for (int at = 0; at < order.length(); at++) {
      switch (order.charAt(at)) {
        case 'p' -> sql(app, PERSON);
        case 'c' -> sql(child, BILL);
        case 'P' -> sql(app, "COMMIT");
        case 'C' -> sql(child, "COMMIT");
        default -> fence("pat", 2);
      }
      if (at >= order.indexOf('F') && at < order.length() - 1) {
        assertSweepWaits();
      }
    }

    assertSwept(2);
  }

  @Test
  void eachJoinOfAChainIsWaitedFor() throws Exception {
    Connection child = connect("app");
    Connection grandchild = connect("app");
    sql(app, PERSON);
    fence("pat", 2);
    assertSweepWaits();
    sql(child, BILL);
    sql(app, "COMMIT");
    assertSweepWaits();
    sql(grandchild, ITEM);
    sql(child, "COMMIT");
    assertSweepWaits();
    sql(grandchild, "COMMIT");

    assertSwept(3);
  }

  @Test
  void aSnapshotThatHasTheFenceButNotTheParentIsRefused() throws Exception {
    Connection older = connect("app");
    sql(app, PERSON);
    fence("pat", 2);
    sql(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    sql(app, "COMMIT");
    assertSwept(1);

    assertFails("CE001", older, "INSERT INTO bills VALUES (1, 10)");
  }

  @Test
  void writersThatBeginLaterDoNotHoldUpTheSweep() throws Exception {
    Connection later = connect("app");
    sql(app, PERSON + "; COMMIT; " + BILL);
    fence("pat", 2);
    assertSweepWaits();
    sql(later, "BEGIN; INSERT INTO people VALUES ('kim', 2)");
    sql(app, "ROLLBACK");

    assertSwept(1);
  }

  private void assertSweepWaits() {
    assertThatIOException().isThrownBy(() -> sweep("pat", 100)).withMessageContaining("Waiting");
  }

  private void assertSwept(long rows) throws Exception {
    assertThat(List.of(sweep("pat", 100), left("pat"))).containsExactly(rows, 0L);
    assertThat(server.sql("SELECT id FROM bills UNION ALL TABLE items")).isEmpty();
  }
}
