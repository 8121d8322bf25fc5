package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.StoreFault;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows of a joined table that have no owner, and that no erasure can reach. */
class OwnerlessRowsTest extends AttachedBank {
  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE TABLE homes (id int PRIMARY KEY, street text);
        CREATE TABLE people (id text PRIMARY KEY, email text, home int REFERENCES homes);
        CREATE TABLE letters (email text);
        CREATE TABLE calls (email text);
        INSERT INTO homes VALUES (1, 'Elm'), (2, 'Oak');
        INSERT INTO people VALUES ('pat', 'pat@x', 1), ('kim', 'kim@x', 2);
        INSERT INTO letters VALUES ('pat@x'), ('kim@x'), (NULL);
        INSERT INTO calls VALUES ('kim@x')""",
        """
        {"name": "public.people", "subject": "id"},
        {"name": "public.homes", "via": {"table": "public.people", "on": {"id": "home"}}, "anonymize": ["street"]},
        {"name": "public.letters", "via": {"table": "public.people", "on": {"email": "email"}}},
        {"name": "public.calls", "via": {"table": "public.people", "on": {"email": "email"}},
          "keep": {"for": "5 years", "why": "recorded advice"}}""");
  }

  @Test
  void rowsThatNeverHadAnOwnerAreReportedUntilTheyAreGoneOrAccepted() throws Exception {
    sql(app, "INSERT INTO homes VALUES (3, 'Ash'); INSERT INTO letters VALUES ('guest@x')");
    erase("pat");
    assertReported("public.homes", "public.letters");

    sql(app, "DELETE FROM homes WHERE id = 3");
    assertReported("public.letters");

    config =
        new PostgresConfig(
            config.url(), config.tables(), config.impersonal(), List.of("public.letters"), true);
    new Attachment(config).attach();
    assertReported();
  }

  @Test
  void theAddressesThatACustomerHasLeftStayTheirs() throws Exception {
    sql(
        app,
        "INSERT INTO homes VALUES (3, 'Ash'); UPDATE people SET home = 3, email = 'new@x' WHERE id = 'pat'");
    assertReported();
    assertThat(store.list("pat", "", 9).getRowsCount()).isEqualTo(4);

    fence("pat", 2);
    assertThat(
            sql(
                app,
                "SELECT street FROM homes UNION ALL SELECT email FROM letters WHERE email > ''"))
        .containsOnly("Oak", "kim@x");

    assertThat(erase("pat")).isEqualTo(4);
    assertThat(server.sql("SELECT street FROM homes WHERE street > ''")).containsExactly("Oak");
    assertThat(server.sql("TABLE letters")).doesNotContain("pat@x");
    assertThat(server.sql("SELECT key FROM cenotaph.former WHERE subject = 'pat'")).isEmpty();
  }

  @Test
  void soDoTheRowsOfAParentThatTheAppHasDeleted() throws Exception {
    add(
        """
        CREATE TABLE bills (id int, person text REFERENCES people ON DELETE CASCADE);
        CREATE TABLE items (bill int); INSERT INTO bills VALUES (1, 'pat'); INSERT INTO items VALUES (1)""",
        """
        {"name": "public.bills", "via": {"table": "public.people", "on": {"person": "id"}}},
        {"name": "public.items", "via": {"table": "public.bills", "on": {"bill": "id"}}}""");
    sql(app, "DELETE FROM people WHERE id = 'pat'");

    assertThat(server.sql("SELECT key[1] FROM cenotaph.former WHERE subject = 'pat'"))
        .containsExactlyInAnyOrder("1", "1", "pat@x");
    assertThat(erase("pat")).isEqualTo(3);
    assertThat(server.sql("TABLE items")).isEmpty();
  }

  @Test
  void orHasTruncated() throws Exception {
    fence("kim", 2);

    sql(app, "TRUNCATE people");

    assertThat(sql(app, "TABLE letters")).contains("pat@x").doesNotContain("kim@x");
    erase("pat");
    erase("kim");
    assertThat(server.sql("TABLE letters")).doesNotContain("pat@x", "kim@x");
    assertThat(server.sql("SELECT street FROM homes WHERE street > ''")).isEmpty();
  }

  @Test
  void untilSomeoneElseTakesTheKey() throws Exception {
    sql(
        app,
        "UPDATE people SET home = NULL WHERE id = 'pat'; INSERT INTO people VALUES ('lee', NULL, 1)");

    erase("pat");
    assertThat(sql(app, "SELECT street FROM homes")).containsOnly("Elm", "Oak");
    erase("lee");
    assertThat(server.sql("SELECT street FROM homes WHERE street > ''")).containsExactly("Oak");
  }

  @Test
  void rowsThatAnErasureAnonymizedOrKeptAreNot() throws Exception {
    erase("kim");
    assertReported();

    sql(app, "INSERT INTO people VALUES ('lee', 'kim@x'); INSERT INTO calls VALUES ('kim@x')");
    erase("lee");
    assertReported();
  }

  private void assertReported(String... tables) throws Exception {
    patrol("ann");
    assertThat(store.verifier().survey().getFaultsList())
        .allMatch(fault -> fault.getKind() == StoreFault.Kind.UNNAMEABLE_OWNER)
        .extracting(StoreFault::getName)
        .containsExactly(tables);
    assertThat(new Doctor(config).examine())
        .filteredOn(finding -> finding.problem().equals(Unnameable.OWNERLESS))
        .extracting(Doctor.Finding::object)
        .containsExactlyInAnyOrder(tables);
  }
}
