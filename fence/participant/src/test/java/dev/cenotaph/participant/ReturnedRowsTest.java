package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Positions;
import org.junit.jupiter.api.Test;

class ReturnedRowsTest extends Scenario {
  @Test
  void rowsThatComeBackAfterTheConfirmationAreReportedApart() {
    long erasure = authority.fence("ann");
    pass(5000);
    rows.add(new Row("ann", 1));
    progress = Positions.NONE;
    restart();
    pass(5000);

    assertThat(authority.reports)
        .anyMatch(report -> report.getPosition() == erasure && report.getRowsReturned() == 1);
  }
}
