package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.StoreFault;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows of a joined table that have lost their owner, and that no erasure can reach. */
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
  void theAddressesThatACustomerHasLeftAreReportedUntilTheyAreGoneOrAccepted() throws Exception {
    sql(
        app,
        "INSERT INTO homes VALUES (3, 'Ash'); UPDATE people SET home = 3, email = 'new@x' WHERE id = 'pat'");
    erase("pat");
    assertReported("public.homes", "public.letters");

    sql(app, "DELETE FROM homes WHERE id = 1");
    assertReported("public.letters");

    config =
        new PostgresConfig(
            config.url(), config.tables(), config.impersonal(), List.of("public.letters"), true);
    new Attachment(config).attach();
    assertReported();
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
