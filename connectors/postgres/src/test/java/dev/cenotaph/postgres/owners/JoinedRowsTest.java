package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows that name no subject: two hops down, one up, and one by an address with no foreign key. */
class JoinedRowsTest extends AttachedBank {
  private static final String SEEN =
      """
      SELECT what FROM items UNION ALL SELECT street FROM homes UNION ALL SELECT topic FROM letters""";

  @BeforeEach
  void addJoinedTables() throws Exception {
    add(
        """
        CREATE TABLE homes (id int PRIMARY KEY, street text);
        CREATE TABLE people (id int PRIMARY KEY, email text UNIQUE, home int REFERENCES homes ON DELETE CASCADE);
        CREATE TABLE bills (id bigint PRIMARY KEY, person int NOT NULL REFERENCES people);
        CREATE TABLE items (bill int NOT NULL REFERENCES bills, what text);
        CREATE TABLE letters (email varchar(80), topic text);
        INSERT INTO homes VALUES (1, 'Elm'), (2, 'Oak');
        INSERT INTO people VALUES (1, 'pat@x', 1), (2, 'kim@x', 2);
        INSERT INTO bills VALUES (10, 1), (11, 1), (20, 2);
        INSERT INTO items VALUES (10, 'insulin'), (11, 'tea'), (20, 'jam');
        INSERT INTO letters VALUES ('pat@x', 'loans'), ('kim@x', 'cards'), (NULL, 'news')""",
        """
        {"name": "public.items", "via": {"table": "public.bills", "on": {"bill": "id"}}},
        {"name": "public.bills", "via": {"table": "public.people", "on": {"person": "id"}}},
        {"name": "public.homes", "via": {"table": "public.people", "on": {"id": "home"}}, "owned": {}},
        {"name": "public.letters", "via": {"table": "public.people", "on": {"email": "email"}, "reused": "trust"}},
        {"name": "public.people", "subject": "id"}""");
  }

  @Test
  void theyArePreviewedExportedHiddenSweptAndCounted() throws Exception {
    assertThat(preview("1"))
        .containsExactlyInAnyOrder(
            "public.people deleted 1",
            "public.bills deleted 2",
            "public.items deleted 2",
            "public.homes deleted 1",
            "public.letters deleted 1");
    assertThat(store.list("1", "", 100).getRowsList())
        .extracting(row -> row.getValue().toStringUtf8())
        .hasSize(7)
        .contains("{\"bill\": 10, \"what\": \"insulin\"}", "{\"id\": 1, \"street\": \"Elm\"}");
    assertThat(patrol("1")).hasSize(7);
    Connection older = connect("app");
    sql(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");

    fence("1", 2);

    assertThat(sql(app, SEEN)).containsOnly("jam", "Oak", "cards", "news");
    assertThat(sql(older, SEEN)).containsOnly("jam", "Oak", "cards", "news");
    assertThat(List.of(count("1"), left("1"))).containsOnly(7L);
    assertThat(List.of(sweep("1", 3), sweep("1", 3), sweep("1", 3))).containsExactly(3L, 3L, 1L);
    assertThat(List.of(left("1"), count("1"), count("2"))).containsExactly(0L, 0L, 5L);
    assertThat(server.sql(SEEN)).containsOnly("jam", "Oak", "cards", "news");
    assertThat(sql(older, SEEN)).containsOnly("jam", "Oak", "cards", "news");
  }

  @Test
  void aSubjectWithManyKeysIsSweptInFullBatches() throws Exception {
    sql(
        app,
        """
        INSERT INTO bills SELECT n, 1 FROM generate_series(100, 399) n;
        INSERT INTO items SELECT n FROM generate_series(100, 399) n, generate_series(1, 3)""");
    fence("1", 2);

    for (int batch = 0; batch < 12; batch++) {
      assertThat(sweep("1", 100)).isEqualTo(100);
    }
    assertThat(sweep("1", 100)).isEqualTo(7);
    assertThat(List.of(left("1"), count("2"))).containsExactly(0L, 5L);
  }

  @Test
  void aLateWriteIsRefusedAndAuditedBeforeAndAfterTheLinkHasGone() throws Exception {
    String bill = "INSERT INTO bills VALUES (12, 1)";
    String item = "INSERT INTO items VALUES (10, 'late')";
    List<String> late =
        List.of(
            "INSERT INTO homes VALUES (1, 'Elm') ON CONFLICT DO NOTHING",
            "UPDATE letters SET email = 'pat@x' WHERE topic = 'news'");
    fence("1", 2);
    Stream.concat(late.stream(), Stream.of(bill, item))
        .forEach(write -> assertFails("CE001", app, write));
    assertThat(refusals()).hasSize(4).containsOnly("1 ERASED 2 1");

    erase("1");

    for (Connection client : List.of(app, connect("postgres"))) {
      Stream.concat(late.stream(), Stream.of(bill, item))
          .forEach(write -> assertFails("CE001", client, write));
    }
    assertThat(refusals()).hasSize(12).containsOnly("1 ERASED 2 1");
    sql(
        app,
        "INSERT INTO items VALUES (20, 'x') RETURNING *; INSERT INTO letters VALUES ('kim@x')");
  }

  @Test
  void aSnapshotThatNeverSawTheLinkIsRefusedToo() throws Exception {
    Connection older = connect("app");
    sql(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    sql(app, "INSERT INTO people VALUES (3, 'lee@x')");
    erase("3");

    sql(older, "INSERT INTO people VALUES (4, 'max@x'); INSERT INTO letters VALUES ('max@x')");
    assertFails("CE001", older, "INSERT INTO letters VALUES ('lee@x', 'late'); COMMIT");
  }

  @Test
  void noKeyOutlastsTheErasure() throws Exception {
    erase("1");

    for (String table :
        server.sql(
            "SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname ~ '^(cenotaph|public)'")) {
      assertThat(server.sql("SELECT t::text FROM " + table + " t"))
          .as(table)
          .noneMatch(row -> row.contains("pat@x"));
    }
  }

  @Test
  void aRowPutBackWithoutItsLinkIsHiddenCountedAndPatrolled() throws Exception {
    erase("1");
    plant("items", "(10, 'back', '{1:1}')");
    plant("letters", "('pat@x', 'back', '{1:1}')");

    assertThat(sql(app, SEEN)).doesNotContain("back");
    assertThat(List.of(count("1"), left("1"))).containsOnly(2L);
    assertThat(store.custody().scan().remove(patrol("1"))).isEqualTo(2);
    assertThat(server.sql(SEEN)).doesNotContain("back");
  }

  @Test
  void aCrashAfterTheLinkHasGoneLeavesNoRowBehind() throws Exception {
    Connection reader = connect("app");
    sql(reader, "BEGIN; SELECT FROM letters FOR UPDATE");
    fence("1", 2);
    assertThat(sweep("1", 100)).isEqualTo(6);
    server.kill();
    server.boot();
    open();

    assertThat(left("1")).isEqualTo(1);
    assertNoSweepUntilLostMovesAreAccepted("1");
    assertThat(erase("1")).isEqualTo(1);
  }

  @Test
  void aKeyThatALiveSubjectTakesIsReleased() throws Exception {
    erase("1");

    sql(
        app,
        "INSERT INTO people VALUES (3, 'pat@x'); INSERT INTO letters VALUES ('pat@x', 'mine')");
    assertThat(List.of(count("1"), count("3"))).containsExactly(0L, 2L);
    sql(app, "UPDATE people SET email = 'other@x' WHERE id = 3");

    assertThat(sql(app, SEEN)).contains("mine");
    assertThat(patrol("1")).isEmpty();
    assertThat(sweep("1", 100)).isZero();
  }

  @Test
  void aSharedParentGoesWithItsLastOwner() throws Exception {
    sql(app, "INSERT INTO people VALUES (3, 'lee@x', 1), (4, 'max@x', 1)");
    assertThat(preview("1")).contains("public.homes shared 1");

    erase("1");
    assertThat(sql(app, "UPDATE homes SET street = 'Ash' WHERE id = 1 RETURNING id")).hasSize(1);
    fence("3", 2);
    assertThat(sql(app, SEEN)).contains("Ash");
    fence("4", 2);
    assertThat(sql(app, SEEN)).doesNotContain("Ash");

    assertThat(store.engine().sweep(List.of(all("3"), all("4")), 100)).containsExactly(2, 2);
    assertThat(server.sql("SELECT street FROM homes")).containsExactly("Oak");
  }

  @Test
  void aParentThatSomeoneIsJoiningIsNotDeletedBeneathThem() throws Exception {
    sql(app, "BEGIN; INSERT INTO people VALUES (3, 'lee@x', 1)");
    fence("1", 2);

    assertThatIOException().isThrownBy(() -> sweep("1", 100)).withMessageContaining("Waiting");
    sql(app, "COMMIT");
    sweep("1", 100);

    assertThat(sql(app, "SELECT street FROM people JOIN homes h ON h.id = home")).contains("Elm");
    assertThat(left("1")).isZero();
  }

  @Test
  void nobodyCanJoinOneThatIsAlreadyErased() throws Exception {
    fence("1", 2);
    sweep("1", 1);

    assertFails("CE004", app, "INSERT INTO people VALUES (3, 'lee@x', 1)");
    assertThat(sql(app, SEEN)).doesNotContain("Elm");
  }

  @Test
  void theyAreClosedWithoutALeaseAndOutliveARenameAndADump() throws Exception {
    erase("1");
    server.sql("ALTER TABLE people RENAME TO persons");
    assertThat(sql(app, SEEN)).containsOnly("jam", "Oak", "cards", "news");
    server.sql("ALTER TABLE persons RENAME TO people");
    server.dump();
    server.restoreDump();
    Connection client = connect("app");
    assertFails("CE002", client, "TABLE items");
    assertFails("CE002", client, "SELECT FROM letters WHERE topic = 'news'");

    open();

    assertFails("CE001", client, "INSERT INTO letters VALUES ('pat@x')");
    assertNoSweepUntilLostMovesAreAccepted("2");
    assertThat(erase("2")).isEqualTo(5);
  }

  @Test
  void keysOfOtherTypesMatchAsTheirColumnsCompare() throws Exception {
    add(
        """
        CREATE EXTENSION citext;
        CREATE TABLE visits (who text, day date, at timestamptz, fee numeric, email citext,
          UNIQUE (day, at, fee, email));
        CREATE TABLE "Tips%" ("d?y" date, at timestamptz, fee numeric(9, 2), email text);
        INSERT INTO visits VALUES ('cy', '2020-02-01', '2020-02-01 10:00Z', 1.5, 'Cy@x');
        INSERT INTO "Tips%" VALUES ('2020-02-01', '2020-02-01 10:00Z', 1.50, 'CY@X')""",
        """
        {"name": "public.visits", "subject": "who"},
        {"name": "public.\\"Tips%\\"", "via": {"table": "public.visits",
          "on": {"d?y": "day", "at": "at", "fee": "fee", "email": "email"}, "reused": "trust"}}""");

    sql(app, "SET timezone = 'Asia/Tokyo'");
    String tip = "INSERT INTO \"Tips%\" VALUES ('2020-02-01', '2020-02-01 19:00', 1.5, 'cy@x')";
    sql(app, tip);
    fence("cy", 2);

    assertFails("CE001", app, tip);
    assertThat(erase("cy")).isEqualTo(3);
  }
}
