package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** What a regulator asks for, after a store has joined and made every erasure partial again. */
class ReportTest {
  @TempDir Path dir;

  @Test
  void whatWasAnsweredStaysOnRecord() throws Exception {
    var topology = new Topology(3, List.of(new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null)));
    try (TestCluster cluster = new TestCluster(dir.resolve("run"), topology)) {
      cluster.processes.up();
      Files.writeString(dir.resolve("key.pem"), cluster.look("/v1/public-key").body());
      cli(0, "erase", "ann", "--yes", "--wait", "--ticket", "=SUM(A1)");
      String certificate = cli(0, "certificate", "ann");
      JsonNode answeredAt = Json.MAPPER.readTree(certificate).path("first_answered_at");
      cli(0, "certificate", "ann");

      cli(0, "store", "add", "crm", "--kind", "external");
      cli(4, "certificate", "ann");
      JsonNode now = Json.MAPPER.readTree(cluster.look("/v1/erasures/1").body());
      assertThat(now.path("state").asText()).isEqualTo("partial");
      assertThat(now.path("first_answered_at").textValue())
          .isNotNull()
          .isEqualTo(answeredAt.asText());
      assertThat(cli(0, "certificate", "ann", "--issued", "1")).isEqualTo(certificate);
      cli(4, "certificate", "ann", "--issued", "2");

      cli(0, "erase", "bo", "--yes");
      Instant due = Instant.now().plusSeconds(15);
      cli(0, "erase", "cy", "--yes", "--due", due.toString());
      cli(0, "hold", "place", "di", "--reason", "A court");
      cli(6, "erase", "di", "--yes");
      cli(0, "hold", "place", "ed", "--reason", "A court");
      cli(6, "erase", "ed", "--yes");
      cli(0, "hold", "lift", "2", "--yes");
      Thread.sleep(Math.max(0, due.toEpochMilli() + 1 - System.currentTimeMillis()));

      YearMonth month = YearMonth.from(Instant.parse(answeredAt.asText()).atZone(ZoneOffset.UTC));
      cli(0, "report", "--month", month.toString(), "-o", "report.json");
      cli(0, "report", "--month", month.toString(), "--csv", "-o", "report.csv");
      for (String file : List.of("report.json", "report.csv")) {
        assertThat(verify(0, file))
            .contains("5 received: 1 answered in time, 1 late, 2 open, 1 held, 0 waiting");
      }
      String rows = Files.readString(dir.resolve("report.csv"));
      assertThat(rows).contains("\"'=SUM(A1)\"").hasLineCount(7);
      Files.writeString(dir.resolve("changed.csv"), rows.replace("\"late\"", "\"open\""));
      Files.writeString(dir.resolve("cut.csv"), rows.substring(0, rows.indexOf("\"signed\"")));
      verify(1, "changed.csv");
      verify(1, "cut.csv");
      assertThat(cli(0, "report", "--month", month.minusMonths(1).toString()))
          .contains("\"received\" : 0");
      cli(2, "report", "--month", "2027-13");
      cli(2, "report", "--month", "9999-01");

      try (Browser browser = new Browser(dir)) {
        String home = cluster.layout.spec("authority-0").http();
        browser.open(home);
        browser.fill("Token", cluster.tokens.operator() + Keys.ENTER);
        browser.press("Report");
        browser.awaitText("Answered in time", "Download CSV");
        browser.screenshot("report");
        cli(0, "erase", "flo", "--yes");
        browser.press("Download CSV");
        Path saved = browser.awaitDownload("report-" + YearMonth.now(ZoneOffset.UTC) + ".csv");
        assertThat(Files.readString(saved)).startsWith("\uFEFF").contains("flo");
        verify(0, saved.toString());
        browser.awaitText("Open, and not due yet\n3");
        browser.fill("Month", Keys.ARROW_UP.toString());
        browser.awaitText("Press Search to count that month");
        assertThat(browser.text()).doesNotContain("Download");
        browser.open(home + "/console/#/erasures/1");
        browser.awaitText("Last one issued");
      }
    }
  }

  private String verify(int exitCode, String file) throws IOException {
    return Run.cenotaph(dir, List.of("verify", file, "--key", "key.pem")).expect(exitCode);
  }

  private String cli(int exitCode, String... arguments) throws IOException {
    return Run.cenotaph(dir, List.of(arguments), "--dir", "run").expect(exitCode);
  }
}
