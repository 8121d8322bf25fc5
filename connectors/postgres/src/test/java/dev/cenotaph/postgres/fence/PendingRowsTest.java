package dev.cenotaph.postgres.fence;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A migration may change a table whose new rows get their owners only at the commit. */
class PendingRowsTest extends AttachedBank {
  private static final String HOME = "INSERT INTO homes (id) VALUES (1);";
  private static final String USER = "INSERT INTO users VALUES ('cy', 1);";

  @BeforeEach
  void addHomes() throws Exception {
    add(
        """
        CREATE TABLE homes (id int PRIMARY KEY, floor int); CREATE TABLE users (id text PRIMARY KEY, home int UNIQUE REFERENCES homes);
        CREATE TABLE visits (home int, n int) PARTITION BY LIST (n); CREATE TABLE visits_1 PARTITION OF visits FOR VALUES IN (1)""",
        """
        {"name": "public.users", "subject": "id"},
        {"name": "public.homes", "via": {"table": "public.users", "on": {"id": "home"}}, "owned": {}},
        {"name": "public.visits", "via": {"table": "public.users", "on": {"home": "home"}, "reused": "trust"}}""");
  }

  @Test
  void aTableIsAlteredAfterItsRowsAndTheirReferrers() throws Exception {
    server.sql("BEGIN;" + HOME + USER + "ALTER TABLE homes ADD x int; COMMIT");
    assertThat(erase("cy")).isEqualTo(2);
  }

  @Test
  void aRowGetsAnOwnerWhoComesAfterAnIndexAndARewrite() throws Exception {
    server.sql(
        """
        BEGIN; %s INSERT INTO visits VALUES (1, 1); UPDATE homes SET floor = 2; CREATE INDEX ON visits (n);
        ALTER TABLE homes ALTER floor TYPE bigint; %s COMMIT"""
            .formatted(HOME, USER));
    assertThat(erase("cy")).isEqualTo(3);
    assertThat(server.sql("TABLE cenotaph.postponed")).isEmpty();
  }

  @Test
  void aRowThatGetsNoOwnerIsStillRefusedAtTheCommit() throws Exception {
    var owner = connect("postgres");
    sql(owner, "BEGIN;" + HOME + "ALTER TABLE homes ADD x int");
    assertFails("CE005", owner, "COMMIT");
  }

  @Test
  void soIsALateOne() throws Exception {
    sql(app, "BEGIN;" + HOME + USER + "COMMIT");
    erase("cy");
    var owner = connect("postgres");
    sql(owner, "BEGIN;" + HOME + "ALTER TABLE homes ADD x int");
    assertFails("CE001", owner, "COMMIT");
    assertThat(refusals()).containsExactly("cy ERASED 2 1");
  }

  @Test
  void noneLeavesWithADetachedPartition() throws Exception {
    assertFails(
        "55006",
        connect("postgres"),
        "BEGIN; INSERT INTO visits VALUES (1, 1); ALTER TABLE visits DETACH PARTITION visits_1; COMMIT");
  }

  @Test
  void anUnvalidatedCheckSparesARowThatCameBeforeIt() throws Exception {
    var owner = connect("postgres");
    sql(
        owner,
        "BEGIN; INSERT INTO visits VALUES (1, 1);"
            + HOME
            + USER
            + "ALTER TABLE visits ADD CHECK (home > 1) NOT VALID");

    sql(owner, "COMMIT");

    assertThat(erase("cy")).isEqualTo(3);
  }

  @Test
  void alsoIfItsParentComesAfterTheCheck() throws Exception {
    var owner = connect("postgres");
    sql(
        owner,
        "BEGIN; INSERT INTO visits VALUES (1, 1); ALTER TABLE visits ADD CHECK (home > 1) NOT VALID;"
            + HOME
            + USER);

    Throwable refused = catchThrowable(() -> sql(owner, "COMMIT"));

    expectedToFail("keys-10", () -> assertThat(refused).isNull());
    assertThat(refused).hasMessageContaining("visits_home_check");
  }
}
