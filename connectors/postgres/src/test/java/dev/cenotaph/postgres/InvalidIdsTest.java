package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.participant.RowScan;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.MirrorPage;
import dev.cenotaph.protocol.v1.Row;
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
    "two words, invalid:two+words"
  })
  void oneIsExportedFencedSweptAndPatrolled(String stored, String id) throws Exception {
    add(
        """
        CREATE TABLE letters (name text); CREATE TABLE gifts (sender text, receiver text);
        INSERT INTO letters VALUES ('name of %1$s'); INSERT INTO gifts VALUES ('%1$s', 'bo')"""
            .formatted(stored),
        """
        {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}}},
        {"name": "public.gifts", "subject": ["sender", "receiver"]}""");
    sql(app, Bank.customer(stored, 1));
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
    assertThat(server.sql("TABLE cenotaph.hint")).isEmpty();
    assertFails("CE001", app, "INSERT INTO letters VALUES ('name of " + stored + "')");
    assertThat(store.engine().listInstalled("").getEntriesList())
        .extracting(MirrorPage.Entry::getSubject)
        .containsExactly(id);

    plant("notes", "('" + stored + "')");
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
  void aDatabaseOfAnotherEncodingIsGivenOnlyWhatItCanStore() {
    assertThat(new StoredIds(false).stored("invalid:a+b", "invalid:%E2%82%AC"))
        .containsExactly("a b", "invalid:%E2%82%AC");
  }

  @Test
  void oneOutsideAsciiHasANameInADatabaseOfAnotherEncoding() {
    boolean nameable = new StoredIds(false).nameable("zo\u00eb");

    expectedToFail("known-30", () -> assertThat(nameable).isTrue());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "padding 1"})
  void anEmptyOneAndOneLikeTheFencesPaddingHaveNames(String stored) {
    boolean nameable = new StoredIds(true).nameable(stored);

    expectedToFail("known-30", () -> assertThat(nameable).isTrue());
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
  void aStoredIdThatLooksLikeAnEscapedNameHasANameOfItsOwn() {
    boolean nameable = new StoredIds(true).nameable("invalid:a+b");

    expectedToFail("pg7-4", () -> assertThat(nameable).isTrue());
  }

  @Test
  void erasingSuchAnIdSparesTheSubjectWhoseNameItLooksLike() throws Exception {
    sql(app, "INSERT INTO notes VALUES ('invalid:a+b'), ('a b')");
    erase("invalid:a+b");
    List<String> left = server.sql("SELECT customer FROM notes WHERE customer LIKE '%a_b'");

    expectedToFail("pg7-4", () -> assertThat(left).contains("a b"));
    assertThat(left).containsExactly("invalid:a+b");
  }

  @Test
  void aLongOneHasAName() {
    String flaw = Ids.flaw(Ids.escape("x".repeat(129)));

    expectedToFail("known-30", () -> assertThat(flaw).isNull());
  }
}
