package dev.cenotaph.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No table is certified while it may hold rows that an erasure left before it was joined. */
class LeftBehindTest extends AttachedBank {
  private static final String LETTERS =
      "CREATE TABLE letters (name text); INSERT INTO letters VALUES ('name of ann'), ('name of bo'), (NULL)";
  private static final String JOINED =
      """
      {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}}}""";

  @Test
  void whatFormat1LeftIsAFaultUntilItIsDeleted() throws Exception {
    config = Bank.create(server);
    server.sql(Bank.customer("bo", 3));
    server.sql(Sql.resource("format-1-bank.sql"));
    server.sql(
        LETTERS
            + """
            ; CREATE TABLE bills (payer text REFERENCES accounts ON DELETE SET NULL, address text);
            INSERT INTO bills VALUES (NULL, 'of ann'), ('bo', 'of bo');
            INSERT INTO cenotaph.fence VALUES ('ann', 2, 1);
            UPDATE cenotaph.state SET node = 'test', position = 1""");
    config =
        listing(
            JOINED
                + """
                , {"name": "public.bills", "via": {"table": "public.accounts", "on": {"payer": "customer"}}}""");

    new Attachment(config).attach();
    open();
    assertThat(withdrawing()).containsExactly("public.bills", "public.letters");

    server.sql("DELETE FROM letters WHERE name = 'name of ann'");
    new Attachment(config).attach();
    assertThat(withdrawing()).containsExactly("public.bills");

    server.sql("DELETE FROM bills WHERE payer IS NULL");
    new Attachment(config).attach();
    assertThat(withdrawing()).isEmpty();
  }

  @Test
  void soIsWhatAnErasureLeftBeforeAnyLaterJoinUntilTheTeamVouchesForIt() throws Exception {
    erase("ann");

    add(LETTERS, JOINED);
    assertThat(withdrawing()).containsExactly("public.letters");

    config =
        new PostgresConfig(
            config.url(), config.tables(), config.impersonal(), List.of("public.letters"), true);
    new Attachment(config).attach();
    assertThat(withdrawing()).isEmpty();
  }

  @Test
  void rowsThatHadNoOwnerBeforeTheFirstErasureAreNot() throws Exception {
    add(LETTERS + ", ('nobody')", JOINED);
    erase("ann");

    new Attachment(config).attach();

    assertThat(withdrawing()).isEmpty();
  }

  @Test
  void norAreRowsThatRecordedKeysStillLeadTo() throws Exception {
    add(LETTERS, JOINED);
    erase("ann");

    add(LETTERS.replace("letters", "cards"), JOINED.replace("letters", "cards"));

    assertThat(withdrawing()).isEmpty();
    assertThat(sweep("ann", 9)).isEqualTo(1);
  }

  private List<String> withdrawing() throws IOException {
    return StoreFaults.stopping(store.verifier().survey().getFaultsList()).stream()
        .filter(StoreFault::getMayHoldErasedRows)
        .map(StoreFault::getName)
        .toList();
  }
}
