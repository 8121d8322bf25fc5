package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.v1.Refused;
import java.util.List;
import org.junit.jupiter.api.Test;

class GateCallTest {
  @Test
  void aRefusalThatIsNotYetOnRecordDelaysNoOtherSubjectsWrite() {
    var live = new GateCall.Asked(0, "ann", 1, UndatedRows.Writer.SPARES);
    var stale = new GateCall.Asked(1, "bob", 1, UndatedRows.Writer.SPARES);
    GateCall merged = new GateCall(List.of(live, stale), subject -> false);

    var unused = merged.admit(List.of(live), 1);

    KnownBug.expectedToFail("callers-4", () -> assertThat(merged.judged()).isCompleted());
    merged.refuse(stale, Refused.getDefaultInstance());
    assertThat(merged.judged().join())
        .extracting(GateCall.Verdict::accepted)
        .containsExactly(true, false);
  }
}
