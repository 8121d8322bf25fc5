package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.Bank;
import dev.cenotaph.protocol.v1.RowPage;
import org.junit.jupiter.api.Test;

/** A listing while an update moves one of its rows to a partition that it has passed. */
class MovingRowsExportTest extends AttachedBank {
  @Test
  void everyRowIsListed() throws Exception {
    assertThat(listedDuringAMove(300)).isEqualTo(302);
  }

  @Test
  void evenOfASubjectWithTooManyToCopyAtOnce() throws Exception {
    assertThat(listedDuringAMove(50_001)).isEqualTo(50_003);
  }

  @Test
  void noLaterPageShowsACoOwnerWhoWasErasedMeanwhile() throws Exception {
    add(
        """
        CREATE TABLE gifts (id int PRIMARY KEY, giver text, taker text);
        INSERT INTO gifts VALUES (1, 'cy', 'di'), (2, 'cy', 'di'), (3, 'cy', 'ed')""",
        """
        {"name": "public.gifts", "subject": ["giver", "taker"], "owned": {}}""");
    String next = store.list("cy", "", 2).getNext();

    erase("ed");

    assertThatIOException()
        .isThrownBy(() -> store.list("cy", next, 2))
        .withMessageContaining("start it again");
    assertThat(export("cy")).hasSize(3).noneMatch(row -> row.contains("ed"));
  }

  private int listedDuringAMove(int payments) throws Exception {
    sql(app, Bank.customer("cy", payments));
    RowPage page = store.list("cy", "", 100);
    while (page.getRowsCount() == 0) {
      page = store.list("cy", page.getNext(), 100);
    }
    sql(app, "UPDATE payments SET id = 0 WHERE customer = 'cy' AND id = 200");
    int listed = page.getRowsCount();
    while (!page.getNext().isEmpty()) {
      page = store.list("cy", page.getNext(), payments / 3);
      listed += page.getRowsCount();
    }
    return listed;
  }
}
