package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A database on trial, whose app breaks three of the rules. */
class TrialTest extends AttachedBank {
  @BeforeEach
  void breakTheRules() throws Exception {
    new Attachment(config).detach();
    server.sql(
        """
        CREATE TABLE pots (id int PRIMARY KEY, who text); CREATE TABLE entries (pot int); CREATE TABLE letters (name text);
        GRANT ALL ON ALL TABLES IN SCHEMA public TO app""");
    config =
        listing(
            """
            {"name": "public.pots", "subject": "who"},
            {"name": "public.entries", "via": {"table": "public.pots", "on": {"pot": "id"}}},
            {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}}}""");
    new Attachment(config).beginTrial();
    sql(app, "INSERT INTO entries VALUES (1), (1)");
    sql(app, "INSERT INTO pots VALUES (1, 'cy'); UPDATE pots SET who = 'di'");
    sql(app, "INSERT INTO letters VALUES ('name of bo')");
  }

  @Test
  void theDoctorListsWhatWouldHaveBeenRefusedAndNoAgentServes() throws Exception {
    new Attachment(config).beginTrial();

    assertThat(new Doctor(config).examine())
        .map(finding -> finding.text().replaceFirst(",.*", ""))
        .containsExactly(
            "The database is on trial",
            "public.entries would have refused writes with CE005 (no_owner): 2 so far",
            "public.letters would have refused writes with CE001 (missing_generation): 1 so far",
            "public.pots would have refused writes with CE006 (owner_changed): 1 so far");
    assertThat(sql(app, "SELECT who FROM pots")).containsExactly("di");
    assertThatIOException().isThrownBy(this::open).withMessageContaining("not attached");
  }

  @Test
  void theAttachThatEndsItStampsEveryRowAnew() throws Exception {
    new Attachment(config).attach();
    open();

    assertFails("CE006", app, "UPDATE pots SET who = 'cy'");
    assertThat(erase("di")).isEqualTo(3);
    assertThatIllegalArgumentException().isThrownBy(new Attachment(config)::beginTrial);
  }

  @Test
  void noMigrationMakesItFailAWrite() throws Exception {
    server.sql("ALTER TABLE pots RENAME who TO holder; ALTER TABLE entries DROP pot CASCADE");

    sql(app, "INSERT INTO pots VALUES (2, 'cy'); UPDATE pots SET holder = 'ed'");
    sql(app, "INSERT INTO entries DEFAULT VALUES; DELETE FROM pots WHERE id = 1");

    assertThat(sql(app, "SELECT holder FROM pots")).containsExactly("ed");
    assertThat(new Doctor(config).examine())
        .anyMatch(finding -> finding.text().matches("public.pots .* 42703 .table_changed.*"));
  }

  @Test
  void itHasNoHiddenRowToFillIn() throws Exception {
    server.sql("ALTER TABLE pots ADD kind text; SELECT cenotaph.fill_hidden('pots', 'kind', 'x')");

    assertThat(sql(app, "SELECT count(kind) FROM pots")).containsExactly("0");
  }

  @Test
  void detachEndsItToo() throws Exception {
    assertThat(new Attachment(config).objectionsToDetaching()).isEmpty();
    new Attachment(config).detach();

    assertThat(sql(app, "SELECT p::text FROM pots p")).containsExactly("(1,di)");
  }
}
