package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The console where the brakes meet holds and files. Every request needs Pia's approval. */
class ConsoleBrakesTest extends ConsoleFixture {
  private String pia;

  @BeforeAll
  void brake() {
    pia = operator("pia");
    cluster.operate("POST", "/v1/policy", Map.of("approve_above", 0)).expect(200);
  }

  @Test
  void liftingAHoldWarnsOfARequestThatIsStillInItsBatch() throws IOException {
    String hold = hold("braked-1");
    go("holds?subject=braked-1");
    browser.press("Lift");
    browser.awaitText("No request to erase braked-1 is waiting now");
    batch("braked-1");
    browser.press("Lift hold");
    browser.awaitText("Nothing was done, because things have changed");

    browser.press("Lift");

    browser.awaitText(
        "Lift the hold on braked-1?\nA request to erase braked-1 is waiting",
        "when another operator has approved it");
    assertThat(cli("hold", "lift", hold).output())
        .contains("A request to erase braked-1 is waiting");
  }

  @Test
  void liftingAHoldUnderAGracePeriodDoesNotSayAtOnce() {
    hold("graced-1");
    asPia("/v1/batches/" + batch("graced-1") + "/approve");
    cluster.operate("POST", "/v1/policy", Map.of("grace_s", 600)).expect(200);
    try {
      go("holds?subject=graced-1");
      browser.press("Lift");

      browser.awaitText("when a new grace period of 600 s is over");
      liftingAHoldRenewsTheGraceOfARequestThatAwaitsApproval();
    } finally {
      String proposal =
          cluster
              .operate("POST", "/v1/policy", Map.of("grace_s", 0))
              .json()
              .at("/proposal/id")
              .asText();
      asPia("/v1/policy/proposals/" + proposal + "/approve");
    }
  }

  private void liftingAHoldRenewsTheGraceOfARequestThatAwaitsApproval() {
    hold("graced-2");
    batch("graced-2");
    go("holds?subject=graced-2");
    browser.press("Lift");
    browser.awaitText("when a new grace period of 600 s is over and another operator has approved");
  }

  @Test
  void aCorrectedFileIsToldThatItsBatchAlsoErasesTheRemovedName() throws IOException {
    String wrong = batch("kept-1", "kept-2", "removed-3");
    String warning = "in batch " + wrong + ", which also erases 1 subject not named here";
    go("intake");
    check("corrected.csv", "subject\nkept-1\nkept-2\n");
    browser.awaitText("Waiting already");

    browser.press("Erase 2 subjects…");
    browser.awaitText(warning);
    browser.fill("Type 2", "2" + Keys.ENTER);

    browser.awaitText("Every line was sent", warning);
    assertThat(cli("erase", "kept-1", "kept-2", "--yes").output())
        .contains("also erases 1 subject");
  }

  @Test
  void aLateCancellationSaysWhoWasErased() {
    hold("late-1");
    String batch = batch("late-1", "late-2", "late-3");
    go("brakes/" + batch);
    browser.press("Cancel batch…");
    browser.awaitText("3 subjects will not be erased");
    asPia("/v1/batches/" + batch + "/approve");

    browser.press("Withdraw batch");

    browser.awaitText("cancelled too late for 2 subjects", "Dismiss");
  }

  @Test
  void aFilesResultsAreDatedAndItsListNamesTheBatch() throws IOException {
    go("intake");
    eraseFile("subject\ndated-1\n", 1);
    browser.awaitText("Every line was sent");
    assertThat(browser.text())
        .contains("These are the answers of 2")
        .doesNotContain("not erased yet");

    browser.press("Follow them in the list");

    browser.awaitText("Export CSV", "dated-1", "batch b");
  }

  @Test
  void aBatchCallsAnErasurePartialWhileRowsRemain() throws IOException {
    String batch = batch("slow-1");
    cluster.processes.stop("copy-0");
    try {
      asPia("/v1/batches/" + batch + "/approve");
      go("brakes/" + batch);

      browser.awaitText("◐ Partial");
      assertThat(browser.text()).doesNotContain("Erased");
    } finally {
      cluster.restart("copy-0");
    }
    browser.awaitText("✓ Complete");
  }

  @Test
  void approvingAHeldSubjectNamesTheHold() {
    String hold = hold("held-1");
    String batch = batch("held-1");
    go("brakes/" + batch);
    browser.awaitText("Of those, under a legal hold\n1", "Cancel batch…");
    assertThat(browser.text()).as("what its requester is offered").doesNotContain("Approve");
    signInAsPia();
    go("brakes/" + batch);
    browser.press("Approve batch…");
    browser.awaitText("Erasing waits for a legal hold to end");

    cluster.operate("POST", "/v1/holds/" + hold + "/lift", Map.of()).expect(200);
    browser.fill("Type 1", "1" + Keys.ENTER);

    browser.awaitText("Nothing was done, because things have changed", "starts at once");
    assertThat(erased("held-1")).isFalse();
  }

  @Test
  void aHeldRequestInABatchIsCalledHeldAndItsApprovalIsCheckedAgain() {
    String hold = hold("held-2");
    batch("held-2");
    signInAsPia();
    go("erasures?state=held");
    browser.press("held-2");
    browser.awaitText("when the last legal hold ends. It also waits in batch");
    browser.press("Approve this request…");
    browser.awaitText("Erasing waits for a legal hold to end");

    cluster.operate("POST", "/v1/holds/" + hold + "/lift", Map.of()).expect(200);
    browser.press("Approve");

    browser.awaitText("Nothing was done, because things have changed");
    assertThat(erased("held-2")).isFalse();
  }

  @Test
  void theFileFormHasRoomForItsExamples() {
    go("intake");
    browser.awaitText("Only rows with");
    Object narrowest =
        browser.run(
            "return Math.min(...[...document.querySelectorAll('[name=file], [name=where]')].map(field => field.clientWidth))");
    assertThat(((Number) narrowest).intValue()).isGreaterThan(280);
    askToErase("told-1");
    browser.awaitText("It needs another operator's approval");
  }

  private void signInAsPia() {
    signIn(pia);
    browser.awaitText("Sign out");
  }

  @Test
  void aTokenThatAwaitsApprovalIsShownAndApproved() {
    operator("quinn");
    signIn(pia);
    browser.press("Access");
    browser.awaitText("Counts as operator until approved");

    browser.press("Approve quinn");
    browser.press("Approve token");

    TestCluster.soon().until(() -> !browser.text().contains("until approved"));
  }

  @Test
  void aNewPreviewMakesANewRequestAfterALostAnswer() {
    go("intake");
    askToErase("again-1");
    loseAnswer("/v1/erasures");
    browser.press("Erase");
    dismissUnknown();
    cluster.operate("POST", "/v1/erasures/" + request("again-1") + "/cancel", Map.of()).expect(200);
    browser.press("Stores");
    browser.press("New erasure");

    askToErase("again-1");
    browser.press("Erase");

    browser.awaitText("This request waits in batch");
  }

  @Test
  void aBatchSaysThatItGrows() {
    String batch =
        send(
            Map.of(
                "subjects",
                List.of("grows-1", "grows-2"),
                "batch_key",
                "k",
                "subjects_to_follow",
                1));
    go("brakes/" + batch);
    browser.awaitText("Growing", "Waiting\n2");
  }

  @Test
  void aStaleReopeningSaysWhatTheConsoleCanDo() {
    asPia("/v1/batches/" + batch("stale-1") + "/approve");
    String first = request("stale-1");
    cluster.awaitComplete(first);
    go("erasures/" + first);
    browser.press("Reopen subject…");
    browser.awaitText("Reopen stale-1?");
    cluster.operate("POST", TestCluster.path("stale-1") + "/reopen", Map.of()).expect(200);
    String second =
        send(Map.of("subjects", List.of("stale-1"), "expected_generations", Map.of("stale-1", 3)));
    asPia("/v1/batches/" + second + "/approve");

    browser.press("Reopen");

    browser.awaitText("Open their latest erasure");
  }

  @Test
  void aFailedRefreshIsToldInTwoSentences() {
    go("brakes");
    browser.awaitText("need a second approver");

    browser.run("window.fetch = async () => Response.json({detail: 'No leader'}, {status: 503})");

    browser.awaitText("No leader. What you see is from");
  }

  @Test
  void aFileWithAnAddressIsRefusedByLineBeforeAnyPartIsSent() throws IOException {
    go("intake");

    check("address.csv", "subject\ncus-1\nann@example.com\n");

    browser.awaitText("address.csv cannot be used", "3 An id looks like an e-mail address");
  }

  private String operator(String name) {
    return cluster
        .operate("POST", "/v1/tokens", Map.of("name", name, "role", "operator"))
        .expect(201)
        .text("token");
  }

  private String batch(String... subjects) {
    return send(Map.of("subjects", List.of(subjects)));
  }

  private String send(Map<String, Object> call) {
    return cluster
        .operate("POST", "/v1/erasures/batch", call)
        .expect(207)
        .json()
        .at("/items/0/batch_id")
        .asText();
  }

  private String request(String subject) {
    return cluster.look("/v1/erasures?subject=" + subject).json().at("/items/0/id").asText();
  }

  private void asPia(String path) {
    cluster.send("authority-0", pia, "POST", path, "").expect(200);
  }
}
