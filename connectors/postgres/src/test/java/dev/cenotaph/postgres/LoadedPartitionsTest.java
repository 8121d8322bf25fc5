package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tables that are filled outside the fence, and then attached as partitions. */
class LoadedPartitionsTest extends AttachedBank {
  private static final String LOAD =
      """
      CREATE TABLE loaded (LIKE %1$s INCLUDING ALL); INSERT INTO loaded VALUES %2$s;
      ALTER TABLE %1$s ATTACH PARTITION loaded DEFAULT""";

  @Test
  void aRowFromBeforeItsAnonymizingIsHiddenAtOnceAndAnonymizedAgain() throws Exception {
    String rows = "(1, 1, 'of ann'), (2, 2, 'of bo')";
    add(
        """
        CREATE TABLE orders (id int PRIMARY KEY, who text, payer text);
        CREATE TABLE parcels (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, address text)
          PARTITION BY LIST (id);
        CREATE TABLE lost PARTITION OF parcels DEFAULT; INSERT INTO orders VALUES (1, 'ann'), (2, 'bo');
        INSERT INTO parcels VALUES (3, 1, 'of ann'),"""
            + rows,
        """
        {"name": "public.orders", "subject": "who", "anonymize": ["payer"]},
        {"name": "public.parcels", "via": {"table": "public.orders", "on": {"order_id": "id"}},
          "anonymize": ["address"]}""");
    erase("ann");
    String read = "SELECT concat(id, address) FROM parcels ORDER BY id";

    server.sql("DROP TABLE lost;" + LOAD.formatted("parcels", rows + ", (3, 1, NULL)"));

    assertThat(sql(app, read)).containsExactly("2of bo", "3");
    assertThat(sweepOldAnn()).isEqualTo(1);
    assertThat(sql(app, read)).containsExactly("1", "2of bo", "3");
    assertFails("CE001", app, "UPDATE parcels SET address = 'of ann' WHERE id = 1");
  }

  @Test
  void aReopenedSubjectsRowThatGotTheDefaultGenerationIsUndated() throws Exception {
    reopenAnnWithAKeptCheck();

    server.sql(LOAD.formatted("checks", "(2, 'ann', '2000-01-01')"));

    assertThatIOException().isThrownBy(this::sweepOldAnn).withMessageContaining("rows_are_new");
    server.sql("SELECT cenotaph.rows_are_new('checks', 'ann')");
    assertThat(sweepOldAnn()).isZero();
    assertThat(sql(app, "SELECT id FROM checks")).as("not the kept row").containsExactly("2");
  }

  @Test
  void itIsSweptOnceItIsCalledOld() throws Exception {
    reopenAnnWithAKeptCheck();
    unwatched(LOAD.formatted("checks", "(2, 'ann', '2000-01-01')"));
    new Attachment(config).attach();
    surveyAndRenew();

    server.sql("SELECT cenotaph.rows_are_old('checks', 'ann')");

    assertThat(sweepOldAnn()).isEqualTo(1);
    assertThat(server.sql("SELECT id FROM checks")).containsExactly("1");
  }

  @Test
  void aPartitionThatOnlyComesBackOrIsRepairedKeepsItsGenerations() throws Exception {
    reopenAnnWithAKeptCheck();

    server.sql("ALTER TABLE checks DETACH PARTITION early");
    server.sql("ALTER TABLE checks ATTACH PARTITION early FOR VALUES IN (1)");
    assertThat(sweepOldAnn()).isZero();
    unwatched("DROP POLICY cenotaph_fence ON early");
    assertThat(sweepOldAnn()).isZero();
  }

  @Test
  void oneThatWasLoadedWhileDetachedDoesNot() throws Exception {
    reopenAnnWithAKeptCheck();
    server.sql("CREATE TABLE late PARTITION OF checks DEFAULT");

    server.sql("ALTER TABLE checks DETACH PARTITION late");
    server.sql("INSERT INTO late VALUES (2, 'ann', '2000-01-01')");
    server.sql("ALTER TABLE checks ATTACH PARTITION late DEFAULT");

    assertThatIOException().isThrownBy(this::sweepOldAnn).withMessageContaining("rows_are_new");
  }

  private void reopenAnnWithAKeptCheck() throws Exception {
    add(
        """
        CREATE TABLE checks (id int PRIMARY KEY, who text, day date) PARTITION BY LIST (id);
        CREATE TABLE early PARTITION OF checks FOR VALUES IN (1); INSERT INTO checks VALUES (1, 'ann', now())""",
        """
        {"name": "public.checks", "subject": "who", "keep": {"for": "5 years", "from": "day", "why": "AML"}}""");
    erase("ann");
    fence("ann", 3);
  }

  private void surveyAndRenew() throws IOException {
    var unused = store.verifier().survey();
    store.engine().grant(() -> Duration.ofMinutes(1));
  }

  private long sweepOldAnn() throws IOException {
    surveyAndRenew();
    return store.engine().sweep(List.of(new Target("ann", 2)), 100)[0];
  }
}
