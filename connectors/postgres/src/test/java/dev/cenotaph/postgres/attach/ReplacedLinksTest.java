package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A letter from Cy to Ann gets other links, when only its stamps say whose it is. */
class ReplacedLinksTest extends AttachedBank {
  private static final String LETTERS =
      """
      {"name": "public.letters", "subject": "%1$s", "via": {"table": "public.accounts", "on": {"%2$s": "name"}, "reused": "trust"},
        "owned": {"%1$s": ["signed"], "%2$s": ["greeting"]}}""";
  private static final String BO_TAKES_HER_NAME =
      "UPDATE accounts SET name = 'new' WHERE customer = 'ann'; UPDATE accounts SET name = 'name of ann' WHERE customer = 'bo'";

  @BeforeEach
  void addLetters() throws Exception {
    add(
        """
        CREATE TABLE letters (sender text, dest text, signed text, greeting text, author text, name text);
        INSERT INTO letters VALUES ('cy', 'name of ann', 'Cy', 'Ann')""",
        LETTERS.formatted("sender", "dest"));
  }

  @ParameterizedTest
  @ValueSource(strings = {BO_TAKES_HER_NAME, "UPDATE letters SET sender = NULL, dest = NULL"})
  void itKeepsItsOwners(String since) throws Exception {
    sql(app, since + "; UPDATE letters SET author = sender, name = dest");

    add("", LETTERS.formatted("author", "name"));

    assertBothOwnIt();
  }

  @Test
  void alsoIfAMigrationClearsItsLinks() throws Exception {
    new Attachment(config).attachAfter("UPDATE letters SET sender = NULL, dest = NULL");

    assertBothOwnIt();
  }

  @Test
  void aLinkThatNamesSomeoneElseIsRefused() throws Exception {
    sql(app, BO_TAKES_HER_NAME + "; UPDATE letters SET name = 'bo'");
    String byIds =
        """
        {"name": "public.letters", "subject": ["sender", "name"], "owned": {"sender": ["signed"], "name": ["greeting"]}}""";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("", byIds))
        .withMessageContainingAll("public.letters", "lose an owner", "--after", "accept");

    add("UPDATE letters SET name = NULL", byIds);
    assertBothOwnIt();
  }

  @Test
  void soIsAnotherKeyUntilTheTableIsAccepted() throws Exception {
    sql(app, "UPDATE letters SET name = 'name of bo'");
    String byName = LETTERS.formatted("sender", "name");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("", byName))
        .withMessageContaining("lose an owner");

    config =
        new PostgresConfig(
            config.url(), config.tables(), config.impersonal(), List.of("public.letters"), true);
    add("", byName);

    erase("bo");
    assertThat(server.sql("SELECT concat(signed, greeting) FROM letters")).containsExactly("Cy");
  }

  private void assertBothOwnIt() throws Exception {
    String left = "SELECT concat(signed, greeting) FROM letters";
    erase("bo");
    assertThat(server.sql(left)).containsExactly("CyAnn");
    erase("ann");
    assertThat(server.sql(left)).containsExactly("Cy");
    erase("cy");
    assertThat(server.sql(left)).isEmpty();
  }
}
