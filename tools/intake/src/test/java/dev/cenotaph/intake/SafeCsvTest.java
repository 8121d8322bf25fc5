package dev.cenotaph.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;

class SafeCsvTest {
  private static final String AWKWARD = "=+-@',;\"01.E#a";

  @Test
  void anyIdComesBackExactlyAndNoCellIsAFormula() throws IOException {
    List<String> ids =
        new ArrayList<>(List.of("subject", "total", "007", "1.23E+11", "4000123412341230"));
    Random random = new Random(1);
    while (ids.size() < 20_000) {
      ids.add(
          random
              .ints(1 + random.nextInt(6), 0, AWKWARD.length())
              .mapToObj(i -> AWKWARD.substring(i, i + 1))
              .collect(Collectors.joining()));
    }
    StringBuilder text = new StringBuilder();
    SafeCsv csv = new SafeCsv(text, List.of("subject", "erasure_id", "ticket"));
    for (String id : ids) {
      csv.row(List.of(id, "1", " " + id));
    }

    assertThat(SubjectFileTest.subjects(text.toString())).isEqualTo(ids);
    assertThat(text.toString()).doesNotContainPattern("(?m)(^|[,;])[\" ]*[=+@-]");
  }

  @Test
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void aLongRunOfTabsIsWrittenInLinearTime() throws IOException {
    StringBuilder text = new StringBuilder();
    new SafeCsv(text, List.of("subject", "erasure_id"))
        .row(List.of("a", "\t".repeat(1 << 20) + "=1"));

    assertThat(text.toString()).endsWith("\t'=1\"\r\n");
  }
}
