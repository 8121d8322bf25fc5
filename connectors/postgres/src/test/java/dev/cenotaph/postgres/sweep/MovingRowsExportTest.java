package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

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
  void evenOfASubjectWithTooManyToCopy() throws Exception {
    assertThat(listedDuringAMove(50_001)).isEqualTo(50_003);
  }

  private int listedDuringAMove(int payments) throws Exception {
    sql(app, Bank.customer("cy", payments));
    RowPage page = store.list("cy", "", 100);
    sql(app, "UPDATE payments SET id = 0 WHERE customer = 'cy' AND id = 200");
    int listed = page.getRowsCount();
    while (!page.getNext().isEmpty()) {
      page = store.list("cy", page.getNext(), payments / 3);
      listed += page.getRowsCount();
    }
    return listed;
  }
}
