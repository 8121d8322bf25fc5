package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that belong to those who point at them. */
class AddressesTest extends AttachedBank {
  private static final String STREETS = "SELECT street FROM homes";
  private static final String HOMES =
      """
      {"name": "public.homes", "via": {"table": "public.people", "on": {"id": "home"}%s}, "owned": {}}""";

  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE TABLE homes (id int PRIMARY KEY, street text);
        CREATE TABLE people (id text PRIMARY KEY, home int REFERENCES homes);
        INSERT INTO homes VALUES (1, 'Elm'), (2, 'Oak'); INSERT INTO people VALUES ('pat', 1), ('kim', 2)""",
        "{\"name\": \"public.people\", \"subject\": \"id\"}," + HOMES.formatted(""));
  }

  @Test
  void anotherRowOfItsOwnersWaitsForNoForeignKeyThoughRowsJoinIt() throws Exception {
    add(
        "CREATE TABLE depots (id int PRIMARY KEY); CREATE TABLE orders (who text, depot int REFERENCES depots); CREATE TABLE bells (depot int)",
        """
        {"name": "public.orders", "subject": "who"},
        {"name": "public.depots", "via": {"table": "public.orders", "on": {"id": "depot"}}, "owned": {}},
        {"name": "public.bells", "via": {"table": "public.depots", "on": {"depot": "id"}}, "owned": {}}""");
    String order = "INSERT INTO orders VALUES ('pat', 1);";
    sql(app, "BEGIN; INSERT INTO depots VALUES (1);" + order + "COMMIT");
    sql(connect("app"), "BEGIN; SELECT FROM depots FOR KEY SHARE");

    sql(app, "SET lock_timeout = '5s';" + order);

    assertThat(sql(app, "SELECT who FROM orders")).hasSize(2);
  }

  @Test
  void oneIsWrittenTogetherWithItsResidentUnlessStrangersAreAllowed() throws Exception {
    String home = "INSERT INTO homes VALUES (3, 'Ash');";
    assertFails("CE005", app, home);
    sql(app, home + "INSERT INTO people VALUES ('lee', 3)");
    add("", HOMES.formatted(", \"strangers\": true"));

    sql(app, "INSERT INTO homes VALUES (4, 'Fir'), (5, 'Shop')");
    sql(app, "INSERT INTO people VALUES ('max', 4)");

    assertThat(List.of(erase("lee"), erase("max"))).containsExactly(2L, 2L);
    assertThat(sql(app, STREETS)).containsExactlyInAnyOrder("Elm", "Oak", "Shop");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE people SET home = 2",
        "UPDATE people SET home = NULL",
        "DELETE FROM people",
        "TRUNCATE people"
      })
  void oneThatIsLeftStaysItsLastResidents(String leaving) throws Exception {
    sql(app, leaving);

    assertThat(export("pat").toString()).contains("Elm");
    erase("pat");
    assertThat(server.sql(STREETS)).containsExactly("Oak");
  }

  @Test
  void untilSomeoneElseMovesIn() throws Exception {
    sql(
        app,
        "UPDATE people SET home = NULL WHERE id = 'pat'; INSERT INTO people VALUES ('lee', 1)");

    assertThat(List.of(erase("pat"), erase("lee"))).containsExactly(1L, 2L);
  }

  @Test
  void nobodyMovesIntoOneThatAwaitsItsSweep() throws Exception {
    fence("pat", 2);

    assertFails("CE004", app, "INSERT INTO people VALUES ('lee', 1)");

    assertThat(refusals()).containsExactly("lee KEY_IN_USE 1 1");
  }

  @Test
  void twoWhoLeaveAtOnceDoNotEachLeaveItToTheOther() throws Exception {
    sql(app, "UPDATE people SET home = 1");
    Connection other = connect("app");
    sql(other, "BEGIN; UPDATE people SET home = NULL WHERE id = 'pat'");

    Future<?> second = waiting(app, "UPDATE people SET home = NULL WHERE id = 'kim'");
    sql(other, "COMMIT");
    second.get();

    erase("pat");
    erase("kim");
    assertThat(server.sql(STREETS)).isEmpty();
  }

  @Test
  void aSnapshotThatMissedANewResidentDoesNotTakeTheirHome() throws Exception {
    Connection older = connect("app");
    sql(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    sql(app, "INSERT INTO people VALUES ('lee', 1)");

    assertFails("40001", older, "INSERT INTO people VALUES ('max', 1)");

    erase("pat");
    assertThat(export("lee").toString()).contains("Elm");
  }

  @Test
  void norDoesSomeoneWhoTakesOverARowThatPointsAtIt() throws Exception {
    add(
        "ALTER TABLE people DROP CONSTRAINT people_pkey, ALTER id DROP NOT NULL; INSERT INTO people VALUES (NULL, 1)",
        "");
    fence("pat", 2);

    assertFails("CE004", app, "UPDATE people SET id = 'lee' WHERE id IS NULL");

    assertThat(sql(app, STREETS)).containsExactly("Oak");
  }
}
