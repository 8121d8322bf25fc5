package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows of a reopened subject that arrive with nothing to date them are neither shown nor swept. */
class UndatedRowsTest extends AttachedBank {
  private static final String LETTERS =
      "CREATE TABLE letters (name text, body text); INSERT INTO letters VALUES ('ann', 'old'), ('bo', 'of bo')";
  private static final String JOINED =
      """
      {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "customer"}}}""";

  @Test
  void aTableRestoredFromBeforeItsGenerationColumnBringsNothingBack() throws Exception {
    restoreNotesFromBeforeAttach();

    assertThat(sql(app, "SELECT body FROM notes")).containsExactly("note on bo");
    assertUndated("public.notes");
    assertThat(erase("bo")).isEqualTo(5);
    sql(app, "INSERT INTO notes VALUES ('ann', 'new', 3)");
    assertFails("42501", app, "SELECT cenotaph.rows_are_new('notes', 'ann')");

    server.sql("SELECT cenotaph.rows_are_old('notes', 'ann')");

    assertThat(sweepOldAnn()).isEqualTo(1);
    assertThat(server.sql("SELECT body FROM notes")).containsExactly("new");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
  }

  @Test
  void aSecondErasureTakesThemWithNoOnesWord() throws Exception {
    restoreNotesFromBeforeAttach();

    fence("ann", 4);

    assertThat(sweep("ann", 9)).isEqualTo(2);
    assertThat(server.sql("TABLE cenotaph.undated")).isEmpty();
  }

  @Test
  void aSubjectWhoIsReopenedAfterTheAttachHasOnlyOldRows() throws Exception {
    fence("ann", 2);
    add(LETTERS, "{\"name\": \"public.letters\", \"subject\": \"name\"}");

    fence("ann", 3);

    assertThat(sweepOldAnn()).isEqualTo(63);
  }

  @Test
  void aTableThatIsJoinedByTheIdCanHaveThemTakenForNew() throws Exception {
    reopenAnn();
    add(LETTERS, JOINED);
    assertUndated("public.letters");

    server.sql("SELECT cenotaph.rows_are_new('letters', 'ann')");

    assertThat(sweepOldAnn()).isZero();
    assertThat(sql(app, "SELECT body FROM letters")).containsOnly("old", "of bo");
  }

  @ParameterizedTest
  @CsvSource({
    "bigint, 9223372036854775807",
    "numeric, -1.50",
    "uuid, 0b1e6f0c-5a44-4c0e-9d6e-3f2a7c1d8e90"
  })
  void theyAreFoundInEveryTypeOfColumn(String type, String id) throws Exception {
    fence("99999999999999999999", 3);
    fence(id, 3);

    add(
        "CREATE TABLE loans (id %s); INSERT INTO loans VALUES ('%s')".formatted(type, id),
        "{\"name\": \"public.loans\", \"subject\": \"id\"}");
    assertThat(server.sql("SELECT subject FROM cenotaph.undated")).containsExactly(id);
    server.sql("SELECT cenotaph.rows_are_new(relation, subject) FROM cenotaph.undated");

    assertThat(sql(app, "SELECT cenotaph_generation FROM loans")).containsExactly("3");
  }

  @Test
  void aCoOwnersErasureLeavesThem() throws Exception {
    reopenAnn();
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, who text);
        CREATE TABLE moves (source int REFERENCES pots, sink int REFERENCES pots);
        INSERT INTO pots VALUES (1, 'cy'), (2, 'ann'); INSERT INTO moves VALUES (1, 2)""",
        """
        {"name": "public.pots", "subject": "who"},
        {"name": "public.moves", "via": [{"table": "public.pots", "on": {"source": "id"}},
          {"table": "public.pots", "on": {"sink": "id"}}], "owned": {}}""");

    erase("cy");
    server.sql("SELECT cenotaph.rows_are_new(relation, subject) FROM cenotaph.undated");

    assertThat(sql(app, "SELECT concat(source, '>', sink) FROM moves")).containsExactly(">2");
  }

  @Test
  void aRestoredTableBringsItsOwnDates() throws Exception {
    add(LETTERS, JOINED);
    server.dump();
    reopenAnn();

    server.restoreTable("letters");
    add("", JOINED);
    sql(app, "INSERT INTO letters VALUES ('ann', 'new', 3)");

    assertThat(sql(app, "SELECT body FROM letters")).containsOnly("of bo", "new");
    assertThat(sweepOldAnn()).isEqualTo(1);
  }

  private void restoreNotesFromBeforeAttach() throws Exception {
    new Attachment(config).detach();
    server.dump();
    new Attachment(config).attach();
    open();
    reopenAnn();
    server.restoreTable("notes");
    new Attachment(config).attach();
    store.engine().grant(() -> Duration.ofMinutes(1));
  }

  private void reopenAnn() throws Exception {
    erase("ann");
    fence("ann", 3);
    sql(app, "INSERT INTO accounts VALUES ('ann', 'new', 3)");
  }

  private long sweepOldAnn() throws IOException {
    return store.engine().sweep(List.of(new Target("ann", 2)), 100)[0];
  }

  private void assertUndated(String table) throws IOException {
    assertThat(store.verifier().survey().getFaultsList())
        .singleElement()
        .returns(StoreFault.Kind.UNDATED_ROWS, StoreFault::getKind)
        .returns(table, StoreFault::getName);
    assertThat(store.verifier().survey().getRepairedAtMs()).isPositive();
    assertThatIOException().isThrownBy(this::sweepOldAnn).withMessageContaining(table);
    assertThatIOException().isThrownBy(() -> store.list("ann", "", 9)).withMessageContaining(table);
    assertThat(new Doctor(config).examine()).anyMatch(f -> f.text().contains("cenotaph.undated"));
  }
}
