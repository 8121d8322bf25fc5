package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.HeldException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The brakes and the rest of an operator's work, through the command line and the console. */
class OperatorsDayTest extends ConsoleFixture {
  private String second;

  @BeforeAll
  void addAnOperator() {
    second =
        cluster
            .operate("POST", "/v1/tokens", Map.of("name", "pia", "role", "operator"))
            .expect(201)
            .text("token");
  }

  @AfterEach
  void releaseTheBrakes() {
    JsonNode policy =
        cluster.operate("POST", "/v1/policy", Map.of("grace_s", 0, "no_approval", true)).json();
    if (policy.hasNonNull("proposal")) {
      TestCluster.soon()
          .until(
              () ->
                  cluster
                          .send(
                              "authority-0",
                              second,
                              "POST",
                              "/v1/policy",
                              "{\"grace_s\": 0, \"no_approval\": true}")
                          .status()
                      == 200);
    }
  }

  @Test
  void aFileOfSeveralCallsWaitsAndIsCancelledAsAWhole() throws IOException {
    cli("policy", "set", "--approve-above", "10000").expect(0);
    Path file =
        Files.write(
            dir.resolve("all.txt"),
            IntStream.rangeClosed(0, 10_000).mapToObj(i -> "all-" + i).toList());

    String batch = batchIn(cli("erase", "--file", file.toString(), "--yes").expect(6));
    assertThat(cli("approve", batch).expect(4)).contains("another operator");
    assertThat(cli("policy", "set", "--approve-above", "none").expect(6)).contains("NOT in force");
    assertThat(cli("cancel", batch).expect(0)).contains("10,001 cancelled");
    assertThat(erased("all-0")).isFalse();
    assertThat(cluster.audit("all-10000", "erasure_delayed")).hasSize(1);
    assertThat(cluster.audit("all-10000", "erasure_cancelled")).hasSize(1);
  }

  @Test
  void aGracePeriodBindsTheClientAndEndsByItself() throws IOException {
    cli("policy", "set", "--grace-s", "1").expect(0);
    try (CenotaphClient client = cluster.client(second)) {
      assertThatThrownBy(() -> client.authority().erase("grace-1").join())
          .hasCauseInstanceOf(HeldException.class);
    }
    assertThat(cli("erase", "grace-2", "--yes", "--wait").expect(0))
        .contains("of grace-2 is complete");
    TestCluster.soon().until(() -> erased("grace-1"));
  }

  @Test
  void aSecondOperatorApprovesAFileInTheConsole() throws IOException {
    go("brakes");
    browser.press("Change policy…");
    browser.fill("Subjects an hour", "1" + Keys.ENTER);
    browser.awaitText("beyond 1 subject in an hour");
    go("intake");
    check("two.csv", "subject\ntwo-1\ntwo-2\n");
    browser.press("Erase 2 subjects…");
    browser.fill("Type 2", "2" + Keys.ENTER);
    browser.awaitText("two-1 Delayed by the brakes");
    browser.press("Brakes");
    browser.awaitText("Needs approval");
    browser.screenshot("brakes");
    browser.press("New erasure");
    browser.awaitText("two-1 Delayed by the brakes");
    String batch = batchIn(browser.text());

    go("brakes/" + batch);
    browser.awaitText("Cancel batch…");
    assertThat(browser.text()).as("what its requester is offered").doesNotContain("Approve batch");
    assertThat(cli("approve", batch).expect(4)).contains("another operator");
    browser.screenshot("batch");
    assertThat(erased("two-1")).isFalse();
    signIn(second);
    browser.awaitText("pia (operator)");
    approve(batch);
    browser.awaitText("Started", "Approved by");
    assertThat(erased("two-1")).isTrue();
  }

  @Test
  void aSecondDueDateIsNotDroppedInSilenceAndCanBeSet() throws IOException {
    cluster.processes.stop("copy-0");
    assertThat(cli("erase", "due-1", "--yes", "--due", "2020-01-01").expect(0))
        .contains("has passed");
    assertThat(cli("erase", "due-1", "--yes", "--due", "2999-01-01").expect(0))
        .contains("KEEPS its due date of 2020-01-01");
    String id = cluster.erase("due-1");
    assertThat(cluster.look("/v1/erasures/counts").text("at_risk")).isEqualTo("1");

    cli("due", id, "2999-01-01", "--reason", "Mistyped").expect(0);
    assertThat(cluster.look("/v1/erasures/counts").text("at_risk")).isEqualTo("0");
    assertThat(cluster.audit("due-1", "due_date_changed").toString())
        .contains("2020-01-01", "2999-01-01", "Mistyped");
    cluster.restart("copy-0");
    cluster.awaitComplete(id);
    cli("due", id, "2999-02-01", "--reason", "Too late").expect(4);

    String timely = cluster.erase("due-2");
    cluster.awaitComplete(timely);
    go("erasures/" + timely);
    browser.awaitText(", met");
    go("erasures/" + id);
    // Its first date had passed with no answer, and a later date does not undo that.
    browser.awaitText("Finished late");
    browser.press("Reopen subject…");
    browser.press("Reopen");
    browser.awaitText("Reopened by operator");
  }

  @Test
  void aCustomerGetsEachRowOnceAndACertificateWithTheirTicket() throws IOException {
    cluster.put("ledger-0", "zoe", 1, "address").expect(200);
    cluster.awaitCount("copy-0", "zoe", 1);
    go("intake");
    browser.fill("Ticket", "DSR-9");
    browser.fill("Subject id", "zoe" + Keys.ENTER);
    browser.press("Export for the customer");
    assertThat(browser.awaitDownload("export-zoe.html"))
        .content()
        .containsOnlyOnce("value of address");

    browser.press("Erase this subject…");
    browser.press("Erase");
    browser.press("Printable page");
    assertThat(browser.awaitDownload("certificate-" + cluster.erase("zoe") + ".html"))
        .content()
        .contains("<td>DSR-9</td>");
  }

  @Test
  void anErrorNamesTheFieldOrTheOptionThatWasUsed() throws IOException {
    go("holds");
    browser.fill("Subject", "two words");
    browser.fill("Reason", "Case 1" + Keys.ENTER);
    browser.awaitText("The subject id ");
    assertThat(cli("hold", "place", "x", "--reason", "Case 1", "--expires", "soon").expect(2))
        .contains("--expires must be");
  }

  private void approve(String batch) {
    go("brakes/" + batch);
    browser.press("Approve batch…");
    browser.fill("Type 2", "2" + Keys.ENTER);
  }

  private static String batchIn(String text) {
    return text.replaceFirst("(?s).*?batch (b\\d+).*", "$1");
  }
}
