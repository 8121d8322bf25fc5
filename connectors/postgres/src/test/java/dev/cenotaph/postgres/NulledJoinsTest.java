package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.protocol.v1.StoreFault;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No erasure completes while a foreign key can have cut a row loose with no record of its owner.
 */
class NulledJoinsTest extends AttachedBank {
  private static final String REVIEWS =
      """
      CREATE TABLE reviews (author text, body text);
      INSERT INTO accounts VALUES ('cy'); INSERT INTO reviews VALUES ('cy', 'by cy');""";
  private static final String KEY =
      "ALTER TABLE reviews ADD CONSTRAINT by FOREIGN KEY (author) REFERENCES accounts ON DELETE SET NULL;";
  private static final String CY_LEAVES = "DELETE FROM accounts WHERE customer = 'cy'";
  private static final String NO_COLUMNS = ", \"generation_column\": false";
  private static final String BY_SUBJECT =
      "{\"name\": \"public.reviews\", \"subject\": \"author\"}";
  private static final String BY_AUTHOR =
      """
      {"name": "public.reviews", "via": {"table": "public.accounts", "on": {"author": "customer"}}%s}""";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableThatTakesNoColumnsIsNotAttachedWithSuchAKey(boolean byTheFile) throws Exception {
    String history =
        """
        CREATE FUNCTION copy_review() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN IF false THEN INSERT INTO history SELECT OLD.*; END IF; RETURN NULL; END';
        CREATE TRIGGER history AFTER UPDATE ON reviews FOR EACH ROW EXECUTE FUNCTION copy_review()""";

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                add(
                    REVIEWS + KEY + (byTheFile ? "" : history),
                    BY_AUTHOR.formatted(byTheFile ? NO_COLUMNS : "")))
        .withMessageContainingAll("public.reviews", "author", "\"generation_column\": true");

    add("", BY_AUTHOR.formatted(", \"generation_column\": true"));
    sql(app, CY_LEAVES);
    erase("cy");
    assertThat(server.sql("TABLE reviews")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatIsAttachedAlreadyIsAFaultUntilItTakesTheColumnOrLosesTheKey(boolean takesTheColumn)
      throws Exception {
    add(REVIEWS, BY_AUTHOR.formatted(NO_COLUMNS));
    add(KEY, "");
    assertThat(faults()).singleElement().asString().contains("\"generation_column\": true");
    sql(app, CY_LEAVES);

    add(
        takesTheColumn ? "" : "ALTER TABLE reviews DROP CONSTRAINT by",
        BY_AUTHOR.formatted(takesTheColumn ? "" : NO_COLUMNS));
    assertOwnerlessUntilDeleted();
  }

  @Test
  void rowsThatWereCutLooseBeforeAttachAreFoundThoughNobodyHasBeenErased() throws Exception {
    add(REVIEWS, BY_AUTHOR.formatted(""));
    server.sql(KEY + CY_LEAVES);

    add("", "");
    assertOwnerlessUntilDeleted();
  }

  @Test
  void aSubjectColumnThatAKeyClearsIsAFaultUntilTheTableIsListedByThatJoin() throws Exception {
    add(REVIEWS + KEY, BY_SUBJECT);
    assertThat(faults()).singleElement().asString().contains("public.reviews", "author", "via");

    add("", BY_AUTHOR.formatted(""));
    assertThat(faults()).isEmpty();
    sql(app, CY_LEAVES);
    erase("cy");
    assertThat(server.sql("TABLE reviews")).isEmpty();
  }

  @Test
  void andTheRowsThatItClearedMeanwhileAreFound() throws Exception {
    add(REVIEWS + KEY, BY_SUBJECT);
    sql(app, CY_LEAVES);

    add("", BY_AUTHOR.formatted(""));
    assertOwnerlessUntilDeleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void evenOnceTheKeyHasGone(boolean joined) throws Exception {
    add(REVIEWS, joined ? BY_AUTHOR.formatted("") : BY_SUBJECT);
    server.sql(KEY + CY_LEAVES);
    assertThat(faults()).hasSize(1);

    server.sql("ALTER TABLE reviews DROP CONSTRAINT by");
    assertThat(faults()).singleElement().asString().contains("reviews may have rows", "author");
    add("", "");
    add("", "");
    assertThat(faults()).hasSize(1);

    add("DELETE FROM reviews WHERE author IS NULL", "");
    assertThat(faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyThatHandsRowsToAPlaceholderIsAFault(boolean joined) throws Exception {
    add(
        REVIEWS
            + "ALTER TABLE reviews ALTER author SET DEFAULT 'bo', ALTER author SET NOT NULL;"
            + KEY.replace("SET NULL", "SET DEFAULT"),
        joined ? BY_AUTHOR.formatted("") : BY_SUBJECT);
    assertThat(faults()).singleElement().asString().contains("sets author to its default");

    server.sql("ALTER TABLE reviews DROP CONSTRAINT by");
    assertThat(faults()).isEmpty();
  }

  @Test
  void aRowKeepsItsOwnerWhenAKeyCascadesANull() throws Exception {
    add(
        """
        CREATE TABLE phones (who text, number text UNIQUE); INSERT INTO phones VALUES ('cy', '555');
        CREATE TABLE calls (number text REFERENCES phones (number) ON UPDATE CASCADE); INSERT INTO calls VALUES ('555')""",
        """
        {"name": "public.phones", "subject": "who"},
        {"name": "public.calls", "via": {"table": "public.phones", "on": {"number": "number"}}}""");
    sql(app, "UPDATE phones SET number = NULL");

    erase("cy");

    assertThat(server.sql("TABLE calls")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET NULL", "SET DEFAULT"})
  void theRowsOfAKeyThatHasGoneUnnotedAreAFault(String action) throws Exception {
    add(REVIEWS + "ALTER TABLE reviews ALTER author SET DEFAULT 'bo'", BY_SUBJECT);
    server.sql(
        KEY.replace("SET NULL", action) + CY_LEAVES + "; ALTER TABLE reviews DROP CONSTRAINT by");

    List<String> found = faults();

    expectedToFail("pg8-1", () -> assertThat(found).isNotEmpty());
  }

  @Test
  void aKeyThatLeadsToAnotherTableThanTheJoinCountsToo() throws Exception {
    add(
        REVIEWS + "CREATE TABLE logins (id text PRIMARY KEY); INSERT INTO logins VALUES ('cy')",
        BY_AUTHOR.formatted("") + ", {\"name\": \"public.logins\", \"subject\": \"id\"}");
    server.sql(KEY.replace("accounts", "logins"));
    assertThat(faults()).singleElement().asString().contains("reviews has gained a foreign key");

    add("", "");
    server.sql("DELETE FROM logins");
    erase("cy");
    assertThat(server.sql("TABLE reviews")).isEmpty();
  }

  @Test
  void rowsAreFoundThatHaveLostTheAddedColumn() throws Exception {
    add(REVIEWS + KEY, BY_AUTHOR.formatted(""));
    sql(app, CY_LEAVES);

    add("ALTER TABLE reviews DROP cenotaph_loose CASCADE", "");
    assertOwnerlessUntilDeleted();
  }

  @Test
  void andThoseThatAnotherOwnerKeepsFromBeingAnonymized() throws Exception {
    add(
        REVIEWS + "ALTER TABLE reviews ADD editor text; UPDATE reviews SET editor = 'bo'",
        BY_AUTHOR.formatted(", \"subject\": \"editor\", \"anonymize\": [\"body\"]"));
    server.sql(KEY + CY_LEAVES);

    add("", "");
    assertOwnerlessUntilDeleted();
  }

  @Test
  void aKeyThatCannotSetTheColumnToNullNeedsNoColumn() throws Exception {
    add(
        REVIEWS + KEY + "ALTER TABLE reviews ALTER author SET NOT NULL",
        BY_AUTHOR.formatted(NO_COLUMNS));
    assertThat(faults()).isEmpty();

    server.sql("ALTER TABLE reviews ALTER author DROP NOT NULL");
    assertThat(faults()).hasSize(1);
  }

  private void assertOwnerlessUntilDeleted() throws Exception {
    assertThat(faults()).singleElement().asString().contains("reviews has rows with no owner");
    add("", "");
    assertThat(faults()).hasSize(1);

    add("DELETE FROM reviews WHERE author IS NULL", "");
    assertThat(faults()).isEmpty();
  }

  private List<String> faults() throws Exception {
    return store.verifier().survey().getFaultsList().stream()
        .filter(StoreFault::getMayHoldErasedRows)
        .map(StoreFault::getDetail)
        .toList();
  }
}
