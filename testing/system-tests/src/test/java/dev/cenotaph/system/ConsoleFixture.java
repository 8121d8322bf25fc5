package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.launcher.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The console in a real browser, against real processes. An operator is signed in. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ConsoleFixture {
  static final String UNKNOWN = "It is not known whether this took effect";

  Path dir;
  Browser browser;
  TestCluster cluster;
  String home;

  @BeforeAll
  void start(@TempDir Path dir) throws IOException {
    this.dir = dir;
    browser = new Browser(dir);
    cluster = TestCluster.up(dir.resolve("cluster"), topology());
    home = cluster.layout.spec("authority-0").http();
  }

  Topology topology() {
    return TestCluster.ledgerAndCopy();
  }

  @AfterAll
  void stop() {
    if (cluster != null) {
      cluster.close();
    }
    if (browser != null) {
      browser.close();
    }
  }

  @BeforeEach
  void signIn() {
    signIn(cluster.tokens.operator());
    browser.awaitText("Sign out");
  }

  @AfterEach
  void nothingBroke(TestInfo test) {
    browser.screenshot(test.getTestMethod().orElseThrow().getName());
    assertThat(browser.errors()).isEmpty();
  }

  void signIn(String token) {
    browser.open(home);
    browser.awaitText("Sign ");
    if (browser.text().contains("Sign out")) {
      browser.press("Sign out");
    }
    browser.fill("Token", token + Keys.ENTER);
  }

  Run cli(String... arguments) throws IOException {
    return Run.cenotaph(dir, List.of(arguments), "--dir", cluster.layout.dir().toString());
  }

  void go(String route) {
    browser.open(home + "/console/#/" + route);
  }

  boolean erased(String subject) {
    return cluster.look(TestCluster.path(subject)).json().get("erased").asBoolean();
  }

  String hold(String subject) {
    Map<String, String> hold = Map.of("subject", subject, "reason", "Case 1");
    return cluster.operate("POST", "/v1/holds", hold).expect(201).json().get("id").asText();
  }

  /** Returns the id of the erasure. */
  String eraseAndReopen(String subject) {
    String id = cluster.erase(subject);
    cluster.awaitComplete(id);
    cluster.operate("POST", TestCluster.path(subject) + "/reopen", Map.of()).expect(200);
    return id;
  }

  void check(String name, String content) throws IOException {
    browser.fill("One id a line", Files.writeString(dir.resolve(name), content).toString());
    browser.press("Check file");
  }

  /** The next change whose path ends so is carried out, and the page never hears of it. */
  void loseAnswer(String ending) {
    browser.run(
        """
        const [real, ending] = [fetch, arguments[0]];
        window.fetch = async (path, init) => {
          if (init.method !== "POST" || !path.endsWith(ending)) return real(path, init);
          window.fetch = real;
          await real(path, init);
          throw new TypeError("Failed to fetch");
        };
        """,
        ending);
  }

  void dismissUnknown() {
    browser.awaitText(UNKNOWN);
    browser.press("Dismiss");
  }

  void askToErase(String subject) {
    browser.fill("Subject id", subject + Keys.ENTER);
    browser.press("Erase this subject…");
    browser.awaitText("cannot be undone");
  }

  void eraseFile(String content, int subjects) throws IOException {
    check("file.csv", content);
    browser.press("Erase " + subjects + (subjects == 1 ? " subject…" : " subjects…"));
    browser.fill("Type " + subjects, String.valueOf(subjects) + Keys.ENTER);
  }
}
