package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIllegalArgumentException;

import dev.cenotaph.participant.RowScan;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.Bank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.MirrorPage;
import dev.cenotaph.protocol.v1.Row;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Subjects whose stored ids are not valid ones, by their escaped names. */
class InvalidIdsTest extends AttachedBank {
  @ParameterizedTest
  @CsvSource({
    "zo\u00eb@example.test, invalid:zo%C3%AB%40example.test",
    "two words, invalid:two+words",
    "padding 0, invalid:padding+0",
    "padding 7, invalid:padding+7",
    "'', invalid:"
  })
  void oneIsExportedFencedSweptAndPatrolled(String stored, String id) throws Exception {
    sql(app, Bank.customer(stored, 1));
    add(
        """
        CREATE TABLE letters (name text); CREATE TABLE gifts (sender text, receiver text);
        INSERT INTO letters VALUES ('name of %1$s'); INSERT INTO gifts VALUES ('%1$s', 'bo')"""
            .formatted(stored),
        """
        {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}, "reused": "trust"}},
        {"name": "public.gifts", "subject": ["sender", "receiver"], "owned": {}}""");
    assertThat(count(id)).isEqualTo(5);
    assertThat(store.list(id, "", 10).getRowsList())
        .extracting(Row::getSubject)
        .hasSize(5)
        .containsOnly(id);

    fence(id, 2);
    store.engine().conceal(Duration.ofMinutes(1));

    assertThat(sql(app, Bank.count(stored))).containsExactly("0");
    assertThat(sql(app, "SELECT concat(sender, receiver) FROM gifts")).containsExactly("bo");
    assertThat(List.of(sweep(id, 100), left(id))).containsExactly(5L, 0L);
    assertThat(server.sql(Bank.count(stored))).containsExactly("0");
    assertFails("CE001", app, "INSERT INTO letters VALUES ('name of " + stored + "')");
    assertThat(store.engine().listInstalled("").getEntriesList())
        .extracting(MirrorPage.Entry::getSubject)
        .containsExactly(id);

    plant("notes", "('" + stored + "', NULL, 1)");
    List<RowScan.Row> planted = patrol(id);
    assertThat(store.custody().scan().remove(planted)).isOne();
  }

  @Test
  void aNameThatStandsForNoStoredIdHarmsNothing() throws Exception {
    for (String id :
        List.of(
            "invalid:%00",
            "invalid:%", "invalid:", "invalid:%FF", "invalid:bo", "invalid:padding+1")) {
      assertThat(erase(id)).as(id).isZero();
    }

    assertThat(count("bo")).isEqualTo(5);
    assertThat(store.engine().listInstalled("").getEntriesList()).hasSize(6);
  }

  @Test
  void aDatabaseOfAnotherEncodingIsGivenOnlyWhatItCanStore() throws Exception {
    try (Connection latin = attachNotes("latin1", "'zo\u00eb'")) {
      assertThat(erase("invalid:%E2%82%AC")).isZero();
      assertThat(erase("invalid:zo%C3%AB")).isOne();

      assertThat(sql(latin, "SELECT who FROM notes")).containsExactly("bo");
      assertFails("CE001", latin, "INSERT INTO notes VALUES ('zo\u00eb')");
    }
  }

  @Test
  void bytesThatAreNotUtf8AreNamedAtAttachAndRefusedAfterIt() throws Exception {
    String bytes = "convert_from('\\x7a6feb', 'SQL_ASCII')";
    assertThatException()
        .isThrownBy(() -> attachNotes("sql_ascii", bytes))
        .withMessageContaining("public.notes");

    assertFails(
        "22021", attachNotes("sql_ascii", "'cy'"), "INSERT INTO notes VALUES (" + bytes + ")");
  }

  /** Makes the store a database of this name and encoding, with notes of bo and this subject. */
  private Connection attachNotes(String encoding, String subject) throws Exception {
    server.sql("DROP DATABASE IF EXISTS " + encoding + " WITH (FORCE)");
    server.sql("CREATE DATABASE %1$s ENCODING '%1$s' TEMPLATE template0".formatted(encoding));
    String url = server.url("postgres").replace("/bank?", "/" + encoding + "?");
    Connection other = DriverManager.getConnection(url);
    sql(
        other,
        "CREATE TABLE notes (who text); INSERT INTO notes VALUES (%s), ('bo')".formatted(subject));
    config =
        new PostgresConfig(
            url, List.of(PostgresConfig.Listed.of("public.notes", "who")), List.of(), null, true);
    new Attachment(config).attach();
    open();
    return other;
  }

  @Test
  void aFenceThatAnEarlierReleaseInstalledUnderTheEscapedNameHoldsAfterAttach() throws Exception {
    fence("invalid:two+words", 2);
    server.sql(
        "UPDATE cenotaph.fence SET subject = 'invalid:two+words' WHERE subject = 'two words'");

    add("", "");

    assertFails("CE001", app, "INSERT INTO notes VALUES ('two words')");
  }

  @Test
  void suchAFenceTakesNoRowsUntilAnAdministratorSaysSo() throws Exception {
    sql(app, "INSERT INTO notes VALUES ('a b')");
    fence("invalid:a+b", 2);
    server.sql("UPDATE cenotaph.fence SET subject = 'invalid:a+b' WHERE subject = 'a b'");

    String refusal = catchIllegalArgumentException(() -> add("", "")).getMessage();

    assertThat(sql(app, "SELECT customer FROM notes")).contains("a b");
    server.sql(refusal.substring(refusal.indexOf("DELETE"), refusal.indexOf("Then attach")));
    add("", "");
    assertThat(sweep("invalid:a+b", 9)).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"invalid:a+b", "invalid:zo%C3%AB", "invalid:"})
  void noRoleCanStoreAnEscapedName(String name) throws Exception {
    add("", "{\"name\": \"public.notes\", \"subject\": \"customer\", \"moves\": true}");
    for (Connection client : List.of(app, connect("postgres"))) {
      assertFails("23514", client, "INSERT INTO notes VALUES ('" + name + "')");
      assertFails(
          "23514",
          client,
          "UPDATE notes SET customer = '%1$s' WHERE customer = 'bo'".formatted(name));
    }
    sql(app, "INSERT INTO notes VALUES ('invalid:unknown'), ('a+b')");
    assertThat(erase("invalid:unknown")).isOne();
  }

  @Test
  void aTableThatHoldsOneIsAttachedOnceItIsChanged() throws Exception {
    String gifts =
        "{\"name\": \"public.gifts\", \"subject\": [\"sender\", \"receiver\"], \"owned\": {}}";
    server.sql(
        "CREATE TABLE gifts (sender text, receiver text); INSERT INTO gifts VALUES ('bo', 'invalid:a+b')");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("", gifts))
        .withMessageContainingAll("public.gifts", "no request can name");

    add("UPDATE gifts SET receiver = 'cy'", gifts);
    assertFails("23514", app, "INSERT INTO gifts VALUES ('bo', 'invalid:a+b')");
  }

  @Test
  void norCanOneComeAroundTheFenceOrWithAPartition() throws Exception {
    Connection admin = connect("postgres");

    assertThatThrownBy(() -> plant("notes", "('invalid:a+b', NULL, 1)"))
        .hasFieldOrPropertyWithValue("SQLState", "23514");
    sql(admin, "CREATE TABLE loaded (LIKE payments)");
    sql(admin, "INSERT INTO loaded VALUES ('invalid:a+b', 2000000000, NULL, 1)");
    assertFails("42804", admin, "ALTER TABLE payments ATTACH PARTITION loaded DEFAULT");
  }

  @Test
  void oneThatIsTooLongForANameCannotBeStored() {
    assertFails("23514", app, "INSERT INTO notes VALUES (repeat('x', 129))");
    assertFails("23514", app, "INSERT INTO notes VALUES (repeat('\u00e9', 40))");
  }
}
