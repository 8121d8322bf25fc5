package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.intake.SubjectFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Each of the console's pages in plain use. */
class ConsoleTest extends ConsoleFixture {
  @Test
  void anErasureLooksPartialUntilTheLastStoreConfirms() throws IOException {
    cluster.put("ledger-0", "cus-1042", 1, "k").expect(200);
    cluster.processes.stop("copy-0");
    String id = cluster.erase("cus-1042");
    cluster.put("ledger-0", "cus-1042", 1, "late").expect(409);

    go("erasures?state=partial");
    browser.press("cus-1042");
    browser.awaitText("Partial", "waiting for copy", "1 of 2 stores verified", "1, expected 2");
    assertThat(browser.text()).doesNotContain("Complete", "Download JSON");
    browser.screenshot("partial");
    browser.press("Retry now");
    browser.awaitText("Asked copy to retry");

    cluster.restart("copy-0");
    browser.awaitText("✓ Complete", "2 of 2 stores verified");
    browser.press("Download JSON");
    assertThat(browser.awaitDownload("certificate-" + id + ".json"))
        .content()
        .contains("cus-1042", "signature");
  }

  @Test
  void neitherAMistypedIdNorAReopenedSubjectGetsTheGreenBanner() {
    cluster.put("ledger-0", "cus-back", 1, "k").expect(200);
    String back = cluster.erase("cus-back");
    String typo = cluster.erase("cus-bakc");
    cluster.awaitComplete(back);
    cluster.awaitComplete(typo);

    go("erasures?subject=cus-bakc");
    browser.awaitText("No rows found");
    go("erasures/" + typo);
    browser.awaitText("No store that was checked held a row", "First complete");
    assertThat(browser.has(".notice.good")).isFalse();
    browser.screenshot("nothing-found");

    go("erasures/" + back);
    browser.awaitText("Every store has confirmed zero rows");
    cluster.operate("POST", TestCluster.path("cus-back") + "/reopen", Map.of()).expect(200);
    browser.awaitText("Rows written since then are not covered");
    assertThat(browser.has(".notice.good")).isFalse();

    go("holds");
    browser.fill("Subject", "cus-nobody");
    browser.fill("Reason", "Case 9" + Keys.ENTER);
    browser.awaitText("No store that answered has a row of cus-nobody");
  }

  @Test
  void aSubjectIsErasedByKeyboardAloneAndItsTextStaysText() {
    String subject = "<img/src=x>&../%";
    cluster.put("ledger-0", subject, 1, "k").expect(200);
    browser.tabTo("New erasure");
    browser.type(Keys.ENTER);
    browser.awaitText("One subject");
    browser.tabTo("Ticket (optional)");
    browser.type("<b>T-1</b>");
    browser.tabTo("Subject id");
    browser.type(subject, Keys.ENTER);
    browser.awaitText("Preview of " + subject, "ledger 1");

    browser.tabTo("Erase this subject…");
    browser.type(Keys.ENTER);
    browser.awaitText("cannot be undone");
    browser.type(Keys.ENTER);
    TestCluster.soon().until(() -> !browser.has("dialog"));
    assertThat(erased(subject)).as("Enter twice only cancels").isFalse();

    browser.type(Keys.ENTER);
    browser.tabTo("Erase");
    browser.type(Keys.ENTER);
    browser.awaitText("✓ Complete", subject, "<b>T-1</b>");
    assertThat(browser.has("main img, main b")).isFalse();
    assertThat(erased(subject)).isTrue();
  }

  @Test
  void aFileIsCheckedPreviewedErasedAndExportedAgain() throws IOException {
    cluster.put("ledger-0", "007", 1, "k").expect(200);
    cluster.operate("POST", "/v1/holds", Map.of("subject", "f-3", "reason", "Audit")).expect(201);
    go("intake");
    browser.fill("Ticket", "FILE-1");
    check("bad.csv", "subject\n007\n1.23E+11\n");
    browser.awaitText("1 line must be fixed", "3 \"1.23E+11\"");
    assertThat(erased("007")).isFalse();

    check(
        "good.csv", "\uFEFFJanuary requests\r\nName;Subject\r\nA;007\r\nB;=1+1\r\nC;f-3\r\nA;007");
    browser.awaitText("the column \"Name\" has", "stops after \"A;007\"");
    browser.press("Yes to all");
    browser.awaitText("skipped as a title", "Found nowhere", "Legal hold", "ledger 1");
    browser.screenshot("preview");
    browser.press("Erase 3 subjects…");
    browser.fill("Type 3", "3" + Keys.ENTER);
    browser.awaitText("3 007 Acknowledged", "5 f-3 Held, not erased", "6 007 Repeated line");
    assertThat(List.of(erased("007"), erased("f-3"))).containsExactly(true, false);
    browser.screenshot("results");

    browser.press("Follow them in the list");
    browser.press("Export CSV");
    Path list = browser.awaitDownload("erasures.csv");
    assertThat(list).content().contains("\"'=1+1\"");
    assertThat(SubjectFile.parse(Files.readAllBytes(list), 10, SubjectFile.Hints.NONE).entries())
        .extracting(SubjectFile.Entry::subject)
        .containsExactlyInAnyOrder("007", "=1+1", "f-3");
  }

  @Test
  void anOldExportLeavesAReturnedCustomerAlone() throws IOException {
    cluster.awaitComplete(cluster.erase("back-1"));
    cluster.operate("POST", "/v1/subjects/back-1/reopen", Map.of()).expect(200);
    go("intake");
    String export = "Case,Subject,Customer ID\n11,GDPR,back-1\n12,Delete,gone-1\n";
    check("desk.csv", export);
    browser.awaitText("1 line must be fixed", "titles of messages");

    browser.fill("Column", "Customer ID");
    browser.press("Check file");
    browser.press("Yes to all");
    browser.press("Erase 1 subject…");
    browser.fill("Type 1", "1" + Keys.ENTER);
    browser.awaitText("2 back-1 Reopened since, not erased", "3 gone-1 Acknowledged");
    assertThat(List.of(erased("back-1"), erased("gone-1"), erased("GDPR")))
        .containsExactly(false, true, false);
  }

  @Test
  void onlyTheChosenRowsOfADownloadAreErased() throws IOException {
    go("intake");
    check(
        "tool.csv",
        "Status,Type,Subject ID\napproved,erasure,row-1\napproved,access,row-2\ndenied,erasure,row-3\n");
    browser.awaitText("ask for an erasure?");

    browser.fill("Only rows with", "Status=approved; Type=erasure");
    browser.press("Check file");
    browser.awaitText("2 row(s) are NOT erased");
    browser.press("Erase 1 subject…");
    browser.fill("Type 1", "1" + Keys.ENTER);
    browser.awaitText("2 row-1 Acknowledged");
    assertThat(List.of(erased("row-1"), erased("row-2"), erased("row-3")))
        .containsExactly(true, false, false);
  }

  @Test
  void aHeldRequestWaitsUntilItsHoldIsLifted() {
    go("holds");
    browser.fill("Subject", "litigant");
    browser.fill("Reason", "Court order 12" + Keys.ENTER);
    browser.awaitText("litigant is under a legal hold");
    browser.screenshot("holds");
    go("intake");
    browser.fill("Subject id", "litigant" + Keys.ENTER);
    browser.press("Erase this subject…");
    browser.press("Erase");
    browser.awaitText("Nothing is erased. This request", "Court order 12");
    browser.screenshot("held");

    browser.press("Lift");
    browser.awaitText("the erasure starts at once");
    assertThat(erased("litigant")).isFalse();
    browser.press("Lift hold");
    browser.awaitText("✓ Complete", "Hold lifted");
  }

  @Test
  void aStoreIsPausedLimitedAndResumedAndTheTrailShowsIt() {
    go("stores");
    browser.press("Pause ledger");
    TestCluster.soon().until(() -> browser.has("td .badge.hold"));
    assertThat(browser.focused()).as("a refresh keeps the focus").isEqualTo("Pause ledger");
    browser.press("Limit ledger");
    browser.fill("Rows per second", "5000" + Keys.ENTER);
    browser.awaitText("5,000 rows/s");
    browser.screenshot("stores");
    browser.press("Resume ledger");
    browser.awaitText("Resumed the sweeps");

    go("audit");
    browser.fill("Type", "sweeps_paused" + Keys.ENTER);
    TestCluster.soon().until(() -> !browser.text().contains("Store registered"));
    browser.awaitText("Sweeps paused ledger operator");
  }

  @Test
  void aLongListComesAPageAtATime() {
    List<String> ids = IntStream.rangeClosed(101, 160).mapToObj(i -> "page-" + i).toList();
    cluster
        .operate("POST", "/v1/erasures/batch", Map.of("subjects", ids, "ticket", "P"))
        .expect(202);
    browser.fill("Ticket", "P" + Keys.ENTER);
    browser.awaitText("page-160", "page-111");
    assertThat(browser.text()).doesNotContain("page-110");
    browser.screenshot("list");
    browser.press("Next");
    browser.awaitText("page-110", "page-101", "Page 2");

    browser.fill("Age", "Over a day");
    browser.press("Search");
    browser.awaitText("No erasure matches");
  }

  @Test
  void anAuditorOnlyReadsAndIsSignedOutWhenRevoked() {
    go("tokens");
    browser.fill("Name", "outside" + Keys.ENTER);
    browser.awaitText("not shown again: ");
    String token = browser.text().replaceFirst("(?s).*not shown again: (\\S+).*", "$1");

    signIn(cluster.tokens.writer());
    browser.awaitText("cannot use the console");
    signIn(token);
    browser.press("Stores");
    browser.awaitText("outside (auditor)", "Backlog");
    assertThat(browser.text()).doesNotContain("New erasure", "Retire");

    cluster.operate("POST", "/v1/tokens/outside/revoke", Map.of()).expect(200);
    browser.awaitText("has been revoked");
  }
}
