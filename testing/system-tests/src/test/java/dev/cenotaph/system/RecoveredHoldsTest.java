package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Legal holds that a restore, or old disks, may have lost. */
class RecoveredHoldsTest extends RecoveryFixture {
  @Test
  void nobodyIsErasedUntilTheHoldsThatABackupLacksAreConfirmed() throws IOException {
    String first = hold("ann");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "ann")).expect(423);
    String backup = backup();
    hold("bo");
    wipeAuthority();

    assertThat(run(0, "restore", "authority-0", "--from", backup)).contains("hold confirm");

    assertThat(run(REFUSED, "erase", "bo")).contains("may have lost legal holds");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "bo")).expect(409);
    cluster.operate("POST", "/v1/holds/" + first + "/lift", Map.of()).expect(409);
    hold("bo");
    run(0, "hold", "confirm");
    has(Iterables.getOnlyElement(events("holds_confirmed")), "holds", "2");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "bo")).expect(423);
    cluster.awaitComplete(cluster.erase("cy"));
    cluster.awaitCount(LEDGER, "ann", 1);
    cluster.awaitCount(LEDGER, "bo", 1);
  }

  @Test
  void theHoldsCanBeConfirmedInTheConsole(@TempDir Path profile) throws IOException {
    try (Browser browser = new Browser(profile)) {
      hold("ann");
      String backup = backup();
      wipeAuthority();
      run(0, "restore", "authority-0", "--from", backup);

      browser.open(cluster.layout.spec("authority-0").http() + "/console/#/holds");
      browser.fill("Token", cluster.tokens.auditor() + Keys.ENTER);
      browser.awaitText("Nobody is erased until");
      assertThat(browser.text()).doesNotContain("Confirm holds");
      browser.press("Sign out");
      browser.fill("Token", cluster.tokens.operator() + Keys.ENTER);
      browser.awaitText("Nobody is erased until", "Case 7");
      browser.screenshot("holds-unconfirmed");

      browser.press("Confirm holds…");
      browser.awaitText("Holds in force: 1.");
      cluster.operate("POST", "/v1/erasures", Map.of("subject", "bo")).expect(409);
      browser.press("Confirm holds");
      soon().until(() -> !browser.text().contains("Nobody is erased until"));
      cluster.awaitComplete(cluster.erase("bo"));
      has(Iterables.getOnlyElement(events("holds_confirmed")), "by", "operator");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void oldDisksThatLackOnlyAHoldEraseNobodyUntilTheyAreRecovered() throws IOException {
    rollBackTheDisksAfter(() -> hold("ann"));

    assertThat(cluster.operate("POST", "/v1/erasures", Map.of("subject", "ann")).expect(409).body())
        .contains("cenotaph recover");
    cluster.operate("POST", "/v1/holds/confirm", Map.of()).expect(409);

    assertThatThrownBy(cluster.processes::up).hasMessageContaining("disks are old");
    assertThat(cluster.send(LEDGER, "", "GET", "/readyz", "").body()).contains(": diverged");

    bringToGates();
    run(0, "recover", "authority-0");
    assertThat(events("authority_rolled_back")).hasSize(1);
    hold("ann");
    run(0, "hold", "confirm");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "ann")).expect(423);
    cluster.awaitComplete(cluster.erase("bo"));
    cluster.awaitCount(LEDGER, "ann", 1);
  }
}
