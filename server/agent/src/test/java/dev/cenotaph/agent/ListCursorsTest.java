package dev.cenotaph.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import org.junit.jupiter.api.Test;

class ListCursorsTest {
  @Test
  void aListingThatLeavesValuesToFetchEndsOnlyOnTheSameData() {
    ListCursors before = new ListCursors("first run");
    String next = before.after(RowPage.newBuilder().addRows(Row.newBuilder().setSize(1)).build());

    assertThatIllegalArgumentException().isThrownBy(() -> new ListCursors("second run").open(next));
    assertThat(before.ends(next)).isTrue();
    assertThat(before.after(RowPage.newBuilder().addRows(Row.getDefaultInstance()).build()))
        .isEmpty();
  }
}
