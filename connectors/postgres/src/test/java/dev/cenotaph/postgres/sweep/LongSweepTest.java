package dev.cenotaph.postgres.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a sweep carries from one batch to the next. */
class LongSweepTest extends AttachedBank {
  @Test
  void everyBatchIsFullAcrossPartitionsAndTables() throws Exception {
    fence("ann", 2);

    for (int batch = 0; batch < 8; batch++) {
      assertThat(sweep("ann", 7)).isEqualTo(7);
    }
    assertThat(List.of(sweep("ann", 7), left("ann"), count("bo"))).containsExactly(6L, 0L, 5L);
  }

  @Test
  void aJoinThatIsAttachedMeanwhileRollsTheNextBatchBack() throws Exception {
    beginSweepAndAttachLetters();

    assertThatIOException().isThrownBy(() -> sweep("ann", 100)).withMessageContaining("changed");

    assertLettersGoToo();
  }

  @Test
  void aTriggerMayWriteToAnAcceptedTableOnTheSearchPath() throws Exception {
    server.sql(
        """
        CREATE TABLE tally (n int);
        CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO tally VALUES (1); RETURN OLD; END';
        CREATE TRIGGER tally BEFORE DELETE ON notes FOR EACH ROW EXECUTE FUNCTION tally()""");
    List<String> tally = List.of("public.tally");
    new Attachment(new PostgresConfig(config.url(), config.tables(), tally, tally, true)).attach();

    assertThat(erase("ann")).isEqualTo(62);
    assertThat(server.sql("TABLE tally")).hasSize(1);
  }

  private void beginSweepAndAttachLetters() throws Exception {
    fence("ann", 2);
    assertThat(sweep("ann", 10)).isEqualTo(10);
    add(
        "CREATE TABLE letters (name text); INSERT INTO letters VALUES ('name of ann')",
        """
        {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}, "reused": "never"}}""");
  }

  private void assertLettersGoToo() throws Exception {
    assertThat(List.of(sweep("ann", 100), left("ann"))).containsExactly(53L, 0L);
    assertThat(server.sql("TABLE letters")).isEmpty();
  }
}
