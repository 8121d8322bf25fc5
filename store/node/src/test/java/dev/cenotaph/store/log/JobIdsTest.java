package dev.cenotaph.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.store.log.Lineage.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobIdsTest {
  private static final long CUT = 100;
  private static final long RESUMED = CUT + WriteLog.OFFSETS_SKIPPED;

  @Test
  void aSplitsChildKnowsOnlyTheJobsThatItsParentHadAtTheCut() {
    JobIds parent = new JobIds(Lineage.of(List.of(new Span(7L << 50, 0, Long.MAX_VALUE, 0))));
    JobIds child =
        new JobIds(
            Lineage.of(
                List.of(
                    new Span(7L << 50, 0, CUT, 0),
                    new Span(9L << 50, RESUMED, Long.MAX_VALUE, 0))));

    assertThat(child.offsetOf(parent.idOf(CUT), RESUMED + 1)).isEqualTo(CUT);
    assertThat(child.offsetOf(parent.idOf(CUT + 1), RESUMED + 1)).isZero();
    assertThat(child.offsetOf(child.idOf(RESUMED + 1), RESUMED + 1)).isEqualTo(RESUMED + 1);
  }
}
