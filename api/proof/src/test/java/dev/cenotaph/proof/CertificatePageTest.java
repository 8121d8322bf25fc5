package dev.cenotaph.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CertificatePageTest {
  @Test
  void anAttestedStoresCountIsALowerBound() throws IOException {
    String certificate =
        """
        {"erasure_id": "1", "subject": "ann", "weaker_stores": ["mailer"], "stores": {"mailer":
          {"level": "attested", "attested": {}, "rows_removed": 2, "count_exact": false}}}""";

    assertThat(CertificatePage.of(new ObjectMapper().readTree(certificate)))
        .contains("removed at least 2 rows of ann", "<td>at least 2</td>");
  }

  @Test
  void keptRowsAreNotCalledHiddenAndTheirHoldIsNamed() throws IOException {
    String certificate =
        """
        {"erasure_id": "1", "subject": "ann", "stores": {}, "retained": [
          {"store": "bank", "table": "loans", "rows": 1, "why": "AML", "until": "2020", "held": true}]}""";

    assertThat(CertificatePage.of(new ObjectMapper().readTree(certificate)))
        .contains("keeps 1 row of loans until 2020, and beyond that while a legal hold lasts.");
  }

  @Test
  void aStoreThatDoesNotCountWhatItRemovesIsGivenNoNumber() throws IOException {
    String certificate =
        """
        {"erasure_id": "1", "subject": "ann", "weaker_stores": ["lake"], "stores": {"lake":
          {"level": "counted", "rows_removed": 0, "count_exact": false}}}""";

    assertThat(CertificatePage.of(new ObjectMapper().readTree(certificate)))
        .contains("removed an uncounted number of rows of ann", "<td>not counted</td>")
        .doesNotContain("at least 0 rows", "<td>at least");
  }
}
