package dev.cenotaph.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.View;
import org.junit.jupiter.api.Test;

class StuckLapseTest extends Scenario {
  @Test
  void aRowThatCannotBeRemovedHoldsUpOnlyItsOwnErasure() {
    long ann = bank.erase("ann");
    long bob = bank.erase("bob");
    pass(5);
    books.blocked.add("ann");
    Books.Entry stuck = books.add("ann", 1, 0);
    books.add("bob", 1, 0);
    pass(60);

    assertThat(bank.read(View::lapseCount)).isEqualTo(2);
    assertThat(books.data.rows.values()).containsExactly(stuck);
    assertThat(stage(bob)).isEqualTo(Stage.COMPLETE);
    assertThat(stage(ann)).isEqualTo(Stage.PENDING);
    assertThat(lastError(ann)).contains("A foreign key forbids it");
    assertThat(alerts()).map(alert -> alert.getSubject()).containsExactly("ann");
    assertThat(aftermath(ann).getLapses(0).getRows()).as("sightings").isLessThan(60);

    books.blocked.clear();
    pass(20);
    assertThat(stage(ann)).isEqualTo(Stage.COMPLETE);
    assertThat(alerts()).isEmpty();
  }
}
