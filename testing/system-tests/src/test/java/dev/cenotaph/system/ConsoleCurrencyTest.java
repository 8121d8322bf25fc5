package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The console acts on, and tells of, what is so now and not what was so at a preview. */
class ConsoleCurrencyTest extends ConsoleFixture {
  @Test
  void aFileThatIsSavedAgainAfterItsPreviewErasesNobody() throws IOException {
    go("intake");
    check("list.csv", "subject\nleaves-1\nstays-1\n");
    browser.awaitText("Preview of list.csv");
    saveAgain("list.csv", "subject\nleaves-1\n");

    browser.press("Erase 2 subjects…");

    browser.awaitText("list.csv has changed since its preview");
    assertThat(erased("stays-1")).isFalse();
  }

  /** When a file is chosen again under its name, Chromium swaps it in and fires no change. */
  @Test
  void norDoesOneThatIsChosenAgainWhileTheDialogIsOpen() throws IOException {
    go("intake");
    check("again.csv", "subject\nleaves-2\nstays-2\n");
    browser.press("Erase 2 subjects…");
    browser.awaitText("cannot be undone");
    browser.run(
        """
        const chosen = new DataTransfer();
        chosen.items.add(new File(["subject\\nleaves-2\\nleave-3\\n"], "again.csv"));
        document.querySelector("[type=file]").files = chosen.files;
        """);

    browser.fill("Type 2", "2" + Keys.ENTER);

    browser.awaitText("again.csv has changed since its preview");
    assertThat(erased("stays-2")).isFalse();
  }

  @Test
  void aHoldThatEndsAfterThePreviewIsNotPromised() {
    String hold = hold("freed");
    go("intake");
    browser.fill("Subject id", "freed" + Keys.ENTER);
    browser.press("Erase this subject…");
    browser.awaitText("Legal hold. Ticket");
    cluster.operate("POST", "/v1/holds/" + hold + "/lift", Map.of()).expect(200);

    browser.press("Erase");

    browser.awaitText("A legal hold has just ended");
    assertThat(erased("freed")).isFalse();
    browser.press("Erase this subject…");
    browser.awaitText("cannot be undone");
    assertThat(browser.text()).doesNotContain("Legal hold. Ticket");
  }

  @Test
  void theDialogCountsTheReopenedAndErasesThemAtTheirPreviewedGeneration() throws IOException {
    eraseAndReopen("back");
    go("intake");
    browser.fill("Subjects reopened", "Erase them again");
    check("back.csv", "subject\nback\nother\n");
    browser.press("Erase 2 subjects…");

    browser.awaitText("Reopened, and erased again: 1.");
    browser.fill("Type 2", "2" + Keys.ENTER);
    browser.awaitText("Every line was sent");
    assertThat(erased("back")).isTrue();
  }

  @Test
  void anErasuresPageCountsTheRefusalsThatItsCertificateCounts() {
    String id = eraseAndReopen("stale");
    cluster.put("ledger-0", "stale", 1, "late").expect(409);
    cluster.put("ledger-0", "stale", 9, "not this erasure's doing").expect(409);

    go("erasures/" + id);

    browser.awaitText("1, expected 3", "1 refusal.");
    assertThat(
            cluster
                .look("/v1/erasures/" + id + "/certificate")
                .json()
                .at("/refused_writes/count")
                .asInt())
        .isEqualTo(1);
  }

  @Test
  void anAuditFilterTakesTheTablesSpellingAndNamesOneThatCannotMatch() {
    cluster.erase("sought");

    go("audit?subject=sought&type=Erasure+requested");
    browser.awaitText("generation: 2");
    go("audit?subject=sought&type=erasure_request");
    browser.awaitText("has the type \"erasure_request\". Check its spelling.");
    go("audit?store=legder");
    browser.awaitText("has the store \"legder\"");
    go("audit?subject=nobody&type=erasure_requested");
    browser.awaitText("No event matches.");
    go("audit?since=2027-01-02T00:00&until=2027-01-01T00:00");
    browser.awaitText("no event could match");
  }

  private void saveAgain(String name, String content) throws IOException {
    Files.setLastModifiedTime(
        Files.writeString(dir.resolve(name), content),
        FileTime.from(Instant.now().plusSeconds(10)));
  }
}
