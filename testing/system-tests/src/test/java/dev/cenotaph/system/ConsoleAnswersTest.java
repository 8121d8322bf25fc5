package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** What the console says is what happened, also when an answer is lost. */
class ConsoleAnswersTest extends ConsoleFixture {

  @Test
  void aSecondRequestIsToldThatTheFirstTermsStay() {
    hold("twice");
    request("twice", Map.of("ticket", "FIRST", "due_at", "2090-01-02T00:00:00Z"));
    go("intake");
    browser.fill("Ticket", "SECOND");
    askToErase("twice");

    browser.awaitText("keeps its first terms. Ticket: FIRST. Due: 2090-01-02.");
    assertThat(browser.text()).doesNotContain("Ticket: SECOND");
  }

  @Test
  void soIsOneThatAnotherOvertakesWhileItsDialogIsOpen() {
    hold("raced");
    go("intake");
    browser.fill("Ticket", "SECOND");
    askToErase("raced");
    browser.awaitText("Ticket: SECOND");
    request("raced", Map.of("ticket", "FIRST"));
    browser.press("Erase");

    browser.awaitText("keeps its first terms. Ticket: FIRST.");
  }

  @Test
  void aStoreThatIsDownIsNotGreen() throws IOException {
    cluster.awaitComplete(cluster.erase("before-the-stop"));
    cluster.processes.stop("copy-0");
    try {
      go("stores");
      browser.awaitText("Down: copy-0");
      assertThat(browser.text()).containsOnlyOnce("No backlog");
    } finally {
      cluster.restart("copy-0");
    }
  }

  @Test
  void aSecondPressDoesNotUndoAPause() {
    go("stores");
    browser.press("Pause copy");
    TestCluster.soon().until(() -> browser.has("td .badge.hold"));
    try {
      browser.type(Keys.ENTER);
      TestCluster.soon().until(() -> !browser.has("[aria-busy]"));
      assertThat(paused("copy")).isTrue();
      // As when the first click of two has moved this button under the pointer.
      browser.run(
          "document.querySelector('[aria-label=\"Resume copy\"]')"
              + ".dispatchEvent(new MouseEvent('click', {detail: 2}))");
      TestCluster.soon().until(() -> !browser.has("[aria-busy]"));
      assertThat(paused("copy")).isTrue();
    } finally {
      resume("copy");
    }
  }

  @Test
  void aCancelledRequestIsInTheListOfAnyState() {
    hold("withdrawn");
    String id = request("withdrawn", Map.of("ticket", "W-1"));
    cluster.operate("POST", "/v1/erasures/" + id + "/cancel", Map.of()).expect(200);

    go("erasures");
    browser.awaitText("withdrawn " + id + " ✕ Cancelled");
    go("erasures?ticket=W-1");
    browser.awaitText("withdrawn " + id + " ✕ Cancelled");
  }

  @Test
  void aCorrectedFileIsAskedForAgain() throws IOException {
    go("intake");
    check("mended.csv", "subject\n1.23E+11\n");
    browser.awaitText("1 line must be fixed");
    Files.setLastModifiedTime(
        Files.writeString(dir.resolve("mended.csv"), "subject\nmended\n"),
        FileTime.from(Instant.now().plusSeconds(10)));
    browser.press("Check file");
    browser.awaitText("mended.csv has changed");

    check("mended.csv", "subject\nmended\n");
    browser.awaitText("Preview of mended.csv");
  }

  @Test
  void aRequestThatIsDueTomorrowSaysSo() {
    hold("soon");
    request("soon", Map.of("due_at", "2090-01-02T23:59:59Z"));
    browser.run("Date.now = () => Date.parse('2090-01-01T09:00:00Z')");

    go("erasures?subject=soon");
    browser.awaitText("tomorrow");
  }

  @Test
  void aLiftKeepsTheTimeOfTheRequest() {
    String hold = hold("patient");
    String id = request("patient", Map.of());
    String requestedAt = cluster.erasure(id).get("requested_at").asText();
    cluster.operate("POST", "/v1/holds/" + hold + "/lift", Map.of()).expect(200);

    go("erasures/" + id);
    browser.awaitText("✓ Complete");
    assertThat(browser.has(".facts time[datetime='" + requestedAt + "']")).isTrue();
  }

  @Test
  void aFilesDialogCountsOnlyThoseWhomItErases() throws IOException {
    eraseAndReopen("returned");
    go("intake");
    check("two.csv", "subject\nreturned\nleaving\n");
    browser.awaitText("Reopened, left alone");
    browser.press("Erase 1 subject…");

    browser.awaitText("Erase 1 subject from", "left alone: 1.", "keeps its first ticket");
  }

  @Test
  void aFilesListHasTheSubjectsThatWereRequestedBefore() throws IOException {
    hold("old-held");
    request("old-held", Map.of("ticket", "OLD"));
    cluster.erase("old-gone");
    cluster.erase("not-in-the-file");
    go("intake");
    browser.fill("Ticket", "NEW");
    eraseFile("subject\n=\"old-held\"\n=\"old-gone\"\n" + lines("new-", 60), 62);
    browser.press("Follow them in the list");

    browser.awaitText("Export CSV", "old-held", "old-gone", "new-47");
    browser.press("Next");
    browser.awaitText("new-48", "new-59");
    browser.press("Export CSV");
    assertThat(browser.awaitDownload("erasures.csv"))
        .content()
        .hasLineCount(63)
        .contains("old-held", "old-gone");
  }

  @Test
  void anErasureThatMissedItsDateSaysSo() {
    String late = request("tardy", Map.of("due_at", "2020-01-01T00:00:00Z"));
    cluster.awaitComplete(late);
    cluster.awaitComplete(cluster.erase("punctual"));

    go("erasures/" + late);
    browser.awaitText("✓ Complete", "Finished late");
    go("erasures?state=complete");
    browser.awaitText("punctual", "Finished late");
    assertThat(browser.text()).containsOnlyOnce("Finished late");
  }

  @Test
  void theLinkToAllRefusalsLeavesOutNoKind() {
    String id = cluster.erase("refused");
    cluster.put("ledger-0", "refused", 1, "late").expect(409);
    go("erasures/" + id);
    browser.press("See all in the audit trail");

    browser.awaitText("Signed checkpoint", "Write refused");
    assertThat(browser.run("return location.hash")).isEqualTo("#/audit?subject=refused");
  }

  @Test
  void aRefusedSearchEnds() {
    browser.fill("Subject (exact)", "no such id" + Keys.ENTER);

    browser.awaitText("The search failed");
    assertThat(browser.text()).doesNotContain("Searching");
  }

  @Test
  void aLostAnswerIsNoFailure() {
    go("intake");
    askToErase("unheard");
    loseAnswer("/v1/erasures");
    browser.press("Erase");
    dismissUnknown();
    assertThat(erased("unheard")).isTrue();

    hold("unheard-lift");
    go("holds?subject=unheard-lift");
    browser.press("Lift");
    loseAnswer("/lift");
    browser.press("Lift hold");
    dismissUnknown();

    go("tokens");
    loseAnswer("/v1/tokens");
    browser.fill("Name", "unheard" + Keys.ENTER);
    browser.awaitText(UNKNOWN, "its secret is lost");
    browser.press("Create token");
    browser.awaitText("a token is shown only once");
    assertThat(browser.text()).doesNotContain("Copy the token");
  }

  @Test
  void laterMessagesDoNotPushOutAnUnknownOutcome() {
    go("holds");
    loseAnswer("/v1/holds");
    placeHold("crowded");
    browser.awaitText(UNKNOWN);
    browser.run(
        """
        import(new URL("forms.js", document.querySelector("script[src]").src)).then((forms) => {
          for (let i = 1; i <= 6; i++) forms.toast("plain", `Passing ${i}`);
          for (let i = 1; i <= 6; i++) forms.lastingToast("plain", `Lasting ${i}`);
        });
        """);
    browser.awaitText("Lasting 6");

    assertThat((String) browser.run("return document.getElementById('toasts').textContent"))
        .contains(UNKNOWN, "/v1/holds, for crowded", "Lasting 1")
        .doesNotContain("Passing 1");
  }

  @Test
  void aHoldIsPlacedOnceWhateverComesBetweenItsSendings() {
    go("holds");
    loseAnswer("/v1/holds");
    placeHold("once");
    dismissUnknown();
    String id = cluster.look("/v1/holds?subject=once").json().at("/items/0/id").asText();
    cluster.operate("POST", "/v1/holds/" + id + "/lift", Map.of()).expect(200);
    go("stores");
    browser.press("Retry ledger");
    browser.awaitText("Asked ledger");
    go("holds");
    placeHold("once");

    browser.awaitText("was placed, and has ended since");
    assertThat(cluster.audit("once", "hold_placed")).hasSize(1);
    browser.press("Place hold");
    browser.awaitText("once is under a legal hold");
  }

  @Test
  void aPauseAfterAnUnansweredOneStillPauses() {
    go("stores");
    loseAnswer("/pause");
    browser.press("Pause ledger");
    try {
      dismissUnknown();
      resume("ledger");
      browser.press("Pause ledger");
      browser.awaitText("Paused the sweeps");
      assertThat(paused("ledger")).isTrue();
    } finally {
      resume("ledger");
    }
  }

  @Test
  void resumingAFileMuchLaterSparesWhoWasReopenedMeanwhile() throws IOException {
    go("intake");
    browser.fill("Subjects reopened", "Erase them again");
    loseAnswer("/batch");
    eraseFile("subject\nresumed\n", 1);
    browser.awaitText("Stopped after 0 of 1 subjects, and more may have been erased");
    eraseAndReopen("resumed");
    browser.run("const now = Date.now; Date.now = () => now() + 3600e3");

    browser.press("Resume");
    browser.awaitText("Every line was sent");
    assertThat(erased("resumed")).isFalse();
  }

  @Test
  void aFileThatStopsAfterItsPageWasLeftIsNotCalledSent() throws IOException {
    go("intake");
    browser.run(
        """
        const real = fetch;
        window.fetch = (path, init) => path.endsWith("/batch")
            ? new Promise((_, fail) => addEventListener("hashchange", () => setTimeout(fail)))
            : real(path, init);
        """);
    eraseFile("subject\nleft\n", 1);
    browser.awaitText("Sending");
    browser.press("Stores");

    browser.awaitText("Stopped after 0 of 1", "Dismiss");
    assertThat(browser.text()).doesNotContain("whole file");
  }

  private void placeHold(String subject) {
    browser.awaitText("Place a hold");
    browser.fill("Subject", subject);
    browser.fill("Reason", "Case 1" + Keys.ENTER);
  }

  private static String lines(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i + "\n").collect(Collectors.joining());
  }

  /** Returns the id of the erasure, or of the held request. */
  private String request(String subject, Map<String, String> terms) {
    Map<String, Object> body = new HashMap<>(terms);
    body.put("subjects", List.of(subject));
    return cluster.operate("POST", "/v1/erasures/batch", body).json().at("/items/0/id").asText();
  }

  private void resume(String store) {
    cluster.operate("POST", "/v1/stores/" + store + "/resume", Map.of()).expect(200);
  }

  private boolean paused(String store) {
    return cluster
        .look("/v1/stores")
        .json()
        .get("items")
        .valueStream()
        .anyMatch(one -> one.get("name").asText().equals(store) && one.get("paused").asBoolean());
  }
}
