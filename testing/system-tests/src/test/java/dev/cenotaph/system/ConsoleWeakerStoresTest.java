package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.launcher.Topology;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The console on a cluster with a store that is attested by hand. */
class ConsoleWeakerStoresTest extends ConsoleFixture {
  @Override
  Topology topology() {
    return ServiceStage.topology(1);
  }

  @BeforeAll
  void addStore() throws IOException {
    cli("store", "add", "paper", "--kind", "manual", "--level", "attested").expect(0);
  }

  @Test
  void theTimelineCallsOnlyAFencedStoreVerified() throws IOException {
    String id = cluster.erase("ann");
    cli("attest", id, "--store", "paper", "--reference", "Shredded").expect(0);
    TestCluster.soon().until(() -> cluster.erasure(id).get("state").asText().equals("settled"));
    go("erasures/" + id);

    browser.awaitText("Verified empty: ledger", "Attested: paper");
    assertThat(browser.text()).doesNotContainPattern("Verified empty: .*paper");
  }

  @Test
  void anExportLeavesTheStoreOutOnceTheOperatorAgrees() throws IOException {
    cluster.put("ledger-0", "bob", 1, "statement").expect(200);
    assertThat(cli("export", "bob").expect(4)).contains("--without paper");

    go("intake");
    browser.fill("Subject id", "bob" + Keys.ENTER);
    browser.press("Export for the customer");
    browser.awaitText("Export without paper?");
    browser.press("Leave it out");
    assertThat(browser.awaitDownload("export-bob.html")).content().contains("statement", "paper");
  }

  @Test
  void eachPersonWhoIsFoundByAddressGetsATicketOfTheirOwn() {
    go("intake");
    // This stands in for a directory, which takes each address's local part for the id.
    browser.run(
        """
        const real = fetch;
        window.fetch = async (path, call) => path === "/v1/resolve"
          ? Response.json({ subjects: [JSON.parse(call.body).value.split("@")[0]] })
          : real(path, call);""");
    for (String subject : List.of("cy", "di")) {
      browser.fill(
          "E-mail address", Keys.chord(Keys.CONTROL, "a") + subject + "@example.com" + Keys.ENTER);
      browser.press("Erase 1 subject…");
      browser.press("Erase");
      TestCluster.soon().until(() -> erased(subject));
    }

    assertThat(ticketOf("di")).startsWith("request-").isNotEqualTo(ticketOf("cy"));
  }

  private String ticketOf(String subject) {
    return cluster.look("/v1/erasures?subject=" + subject).items().get(0).get("ticket").asText();
  }
}
