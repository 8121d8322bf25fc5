package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The columns of a shared row that are one owner's alone. */
class OwnedColumnsTest extends AttachedBank {
  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, who text); CREATE TABLE homes (id int PRIMARY KEY, bell text);
        CREATE TABLE people (id text PRIMARY KEY, home int REFERENCES homes);
        CREATE TABLE loans (id int PRIMARY KEY, borrower text, purpose text, guarantor text, income int, pot int, memo text);
        INSERT INTO pots VALUES (1, 'pat'); INSERT INTO homes VALUES (1, 'cy and di');
        INSERT INTO people VALUES ('cy', 1), ('di', 1);
        INSERT INTO loans VALUES (1, 'cy', 'surgery', 'di', 777, 1, 'of pat')""",
        """
        {"name": "public.pots", "subject": "who", "moves": true},
        {"name": "public.people", "subject": "id"},
        {"name": "public.homes", "via": {"table": "public.people", "on": {"id": "home"}}, "owned": {"public.people": ["bell"]}},
        {"name": "public.loans", "subject": ["borrower", "guarantor"], "moves": true,
          "via": {"table": "public.pots", "on": {"pot": "id"}},
          "owned": {"borrower": ["purpose"], "guarantor": ["income"], "pot": ["memo"]}}""");
  }

  @Test
  void anOwnerLeavesARowOnlyWithThem() throws Exception {
    assertFails("CE006", app, "UPDATE loans SET guarantor = NULL");
    assertFails("CE006", app, "UPDATE loans SET guarantor = 'ed'");
    assertThat(refusals()).hasSize(2).allMatch(event -> event.startsWith("di OWNER_CHANGED"));

    sql(app, "UPDATE loans SET guarantor = 'ed', income = 5");
    sql(app, "UPDATE loans SET guarantor = NULL, income = NULL");
    assertThat(count("ed")).isZero();
  }

  @Test
  void soDoesOneWhoLeavesItsParentOrStopsReferringToIt() throws Exception {
    assertFails("CE006", app, "UPDATE pots SET who = 'lee'");
    assertFails("CE006", app, "UPDATE people SET home = NULL WHERE id = 'di'");

    sql(app, "UPDATE loans SET memo = NULL; UPDATE pots SET who = 'lee'");
    sql(app, "UPDATE homes SET bell = NULL; UPDATE people SET home = NULL WHERE id = 'di'");
    assertThat(List.of(count("pat"), count("lee"), count("di"))).containsExactly(0L, 2L, 2L);
  }

  @Test
  void aNewIdTakesThemAlong() throws Exception {
    new Attachment(config)
        .attachAfter(
            """
        UPDATE pots SET who = 'patty';
        UPDATE people SET id = 'dee' WHERE id = 'di'; UPDATE loans SET guarantor = 'dee'""");

    erase("dee");

    assertThat(sql(app, "SELECT concat_ws(' ', purpose, income, memo) FROM loans"))
        .containsExactly("surgery of pat");
  }

  @Test
  void aColumnThatIsGeneratedFromOneIsExportedWithIt() throws Exception {
    server.sql("ALTER TABLE loans ADD search text GENERATED ALWAYS AS (upper(purpose)) STORED");

    assertThat(export("di")).noneMatch(row -> row.contains("SURGERY"));
    assertThat(export("cy")).anyMatch(row -> row.contains("SURGERY"));
  }

  @Test
  void aDetachThatWouldForgetWhichWereClearedIsObjectedTo() throws Exception {
    erase("di");

    assertThat(new Attachment(config).objectionsToDetaching())
        .anyMatch(objection -> objection.matches("public.loans .* filled in again"));
  }

  @Test
  void theirOwnersGoOnChangingOnceTheirTablesAreDropped() throws Exception {
    server.sql("DROP TABLE loans, homes CASCADE");

    sql(app, "UPDATE pots SET who = 'lee'; INSERT INTO people VALUES ('ed', 1)");
    sql(app, "DELETE FROM people WHERE id = 'cy'");

    assertThat(sql(app, "SELECT id FROM people UNION SELECT who FROM pots"))
        .containsOnly("di", "ed", "lee");
  }

  @Test
  void anExportLeavesOutThoseOfOtherOwners() throws Exception {
    assertThat(export("di"))
        .filteredOn(row -> row.contains("borrower"))
        .singleElement()
        .asString()
        .contains("777")
        .doesNotContain("surgery", "of pat");
    assertThat(export("cy"))
        .anyMatch(row -> row.contains("surgery"))
        .noneMatch(row -> row.contains("777"));
  }
}
