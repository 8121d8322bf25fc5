package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.attach.Doctor;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.protocol.v1.StoreFault;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ids that a column takes for the same, and ids that no request can name. */
class SpellingTest extends AttachedBank {
  private static final String UUID = "7c1e4b52-93ad-4f60-8b1d-2e5a6c7d8e9f";

  @BeforeEach
  void addATableOfEachType() throws Exception {
    add(
        """
        CREATE EXTENSION citext; CREATE DOMAIN number AS bigint;
        CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE u (s uuid); CREATE TABLE i (s number); CREATE TABLE n (s numeric(12));
        CREATE TABLE c (s char(9)); CREATE TABLE e (s text COLLATE blind); CREATE TABLE x (s citext);
        INSERT INTO u VALUES ('%s'); INSERT INTO i VALUES (42); INSERT INTO n VALUES (7);
        INSERT INTO c VALUES ('fixed'); INSERT INTO e VALUES ('eve@x'); INSERT INTO x VALUES ('Max@x')"""
            .formatted(UUID),
        Quote.list(
            List.of("u", "i", "n", "c", "e", "x"),
            table -> "{\"name\": \"public." + table + "\", \"subject\": \"s\"}"));
  }

  @Test
  void anotherSpellingDeletesNothingAndNamesTheStoredId() throws Exception {
    Map<String, String> storedAs =
        Map.of(
            "{7C1E4B5293AD4F608B1D2E5A6C7D8E9F}",
            UUID,
            "0042",
            "42",
            "7.0",
            "7",
            "EVE@x",
            "eve@x",
            "max@x",
            "Max@x");

    for (var id : storedAs.entrySet()) {
      assertThat(store.verifier().preview(id.getKey()).getStoredAsList())
          .containsExactly(id.getValue());
      assertThat(erase(id.getKey())).isZero();
      assertThat(inspect(id.getKey()).getStoredAsList()).containsExactly(id.getValue());
      assertThat(erase(id.getValue())).isEqualTo(1);
      assertThat(inspect(id.getKey()).getStoredAsList()).isEmpty();
    }
    assertThat(erase("fixed")).isEqualTo(1);
  }

  @Test
  void aNewSpellingOfAnErasedIdIsRefusedButOneThatHasRowsIsNot() throws Exception {
    sql(app, "INSERT INTO e VALUES ('Eve@x')");
    erase("eve@x");
    erase("Max@x");

    assertFails("CE001", app, "INSERT INTO e VALUES ('EVE@X')");
    assertFails("CE001", app, "INSERT INTO x VALUES ('MAX@X')");
    sql(app, "INSERT INTO e VALUES ('Eve@x'); INSERT INTO x VALUES ('Eve@x'), ('new@x')");
    assertThat(refusals()).containsExactly("eve@x ERASED 2 1", "Max@x ERASED 2 1");
  }

  @Test
  void rowsWhoseOwnerCannotBeNamedAreReported() throws Exception {
    sql(app, "INSERT INTO notes VALUES ('two words')");

    assertThat(new Doctor(config).examine())
        .anyMatch(finding -> finding.text().startsWith("public.notes has rows whose subject"));
    patrol("ann");
    assertThat(store.verifier().survey().getFaultsList())
        .extracting(StoreFault::getKind, StoreFault::getName)
        .containsExactly(tuple(StoreFault.Kind.UNNAMEABLE_OWNER, "public.notes"));
    new Attachment(config)
        .attachAfter("UPDATE notes SET customer = 'two-words' WHERE customer = 'two words'");
    patrol("ann");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
  }
}
