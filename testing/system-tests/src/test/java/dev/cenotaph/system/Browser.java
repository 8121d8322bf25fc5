package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.base.Splitter;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.TestPorts;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.logging.Level;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium, used as a person would: by the words on the page. */
final class Browser implements AutoCloseable {
  private static final int MOST_TABS = 100;

  private final ChromeDriver driver;
  private final Path downloads;

  /** Skips the calling tests if there is no browser. */
  Browser(Path dir) {
    downloads = dir.resolve("downloads");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(program("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1280,900",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + dir.resolve("profile"));
    // Chromium does not start as root with its sandbox.
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloads.toString()));
    options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "ALL"));
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(program("chromedriver"))
                // Selenium would pick any port below 32768, and so perhaps a stopped node's.
                .usingPort(TestPorts.reserve())
                .build(),
            options);
  }

  private static File program(String name) {
    Optional<File> found =
        Splitter.on(File.pathSeparator)
            .splitToStream(System.getenv("PATH"))
            .map(dir -> new File(dir, name))
            .filter(File::canExecute)
            .findFirst();
    return found.orElseGet(
        () -> {
          String reason = "Skipping the console's tests: " + name + " is not on the PATH";
          System.err.println(reason);
          return abort(reason);
        });
  }

  void open(String url) {
    driver.get(url);
  }

  String text() {
    return driver.findElement(By.tagName("body")).getText();
  }

  void awaitText(String... texts) {
    TestCluster.soon().untilAsserted(() -> assertThat(text()).contains(texts));
  }

  /** Presses the link or button with this name, in the dialog if one is open. */
  void press(String name) {
    String named = "[normalize-space()='%1$s' or @aria-label='%1$s']".formatted(name);
    use("//*[self::a or self::button]" + named, WebElement::click);
  }

  /** Runs a script in the page, to change what a person cannot: its clock, or its network. */
  Object run(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  void fill(String label, String text) {
    use("//label[starts-with(., '%s')]/*".formatted(label), field -> field.sendKeys(text));
  }

  /** The page redraws itself, so an element may go between being found and being used. */
  private void use(String path, Consumer<WebElement> action) {
    TestCluster.soon()
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(
            () ->
                action.accept(
                    driver.findElement(By.xpath(has("dialog") ? "//dialog" + path : path))));
  }

  boolean has(String selector) {
    return !driver.findElements(By.cssSelector(selector)).isEmpty();
  }

  void type(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  String focused() {
    return driver.switchTo().activeElement().getAccessibleName();
  }

  void tabTo(String name) {
    for (int i = 0; !focused().equals(name); i++) {
      assertThat(i).as("Tab reaches " + name).isLessThan(MOST_TABS);
      type(Keys.TAB);
    }
  }

  Path awaitDownload(String name) {
    Path file = downloads.resolve(name);
    TestCluster.soon().until(() -> file.toFile().length() > 0);
    return file;
  }

  /** Script errors and breaches of the content security policy since the last call. */
  List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  /** Leaves a picture under target/screenshots, for a person to look at. */
  void screenshot(String name) {
    Path dir = Io.call(() -> Files.createDirectories(Path.of("target", "screenshots")));
    Io.run(() -> Files.write(dir.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES)));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
