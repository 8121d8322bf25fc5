package dev.cenotaph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.launcher.Ports;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.Release;
import dev.cenotaph.protocol.config.ClusterFile;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the command as a user would, as a process, against a small cluster of real nodes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CenotaphTest {
  private static final String TOPOLOGY =
      """
      {"stores": [{"name": "ledger", "kind": "key-value"}, {"name": "files", "kind": "blob"}]}""";

  private Path dir;

  private record Run(int exitCode, String out, String err) {
    Run expect(int code) {
      assertThat(exitCode).as(out + err).isEqualTo(code);
      return this;
    }

    JsonNode json() throws IOException {
      return Json.MAPPER.readTree(out);
    }
  }

  @BeforeAll
  void up(@TempDir Path folder) throws Exception {
    dir = folder;
    Path topology = Files.writeString(dir.resolve("topology.json"), TOPOLOGY);
    run(
            "up",
            "--topology",
            topology.toString(),
            "--base-port",
            "" + Ports.findFree(Topology.read(topology)))
        .expect(0);
  }

  @AfterAll
  void down() throws Exception {
    run("down").expect(0);
    assertThat(LocalCluster.of(Layout.open(dir)).nodes()).noneMatch(LocalNode::isRunning);
  }

  @ParameterizedTest
  @ValueSource(strings = {"@a/b%+", ".."})
  void aSubjectIsExportedErasedAuditedAndReopened(String subject) throws Exception {
    assertThat(write(subject)).isInstanceOf(Outcome.Accepted.class);
    assertThat(run("export", subject).expect(0).json().get("store").asText()).isEqualTo("ledger");
    run("reopen", subject).expect(4);

    assertThat(answering("n\n", "erase", subject).expect(4).out()).contains("1 row: ledger 1");
    assertThat(run("status", subject, "--json").json().get("erased").asBoolean()).isFalse();

    JsonNode erasure = answering("y\n", "erase", subject, "--wait", "--json").expect(0).json();
    assertThat(erasure.get("state").asText()).isEqualTo("complete");
    assertThat(run("status", subject).expect(0).out())
        .contains("Erasure " + erasure.get("id").asText() + " of " + subject + " is complete");
    assertThat(run("export", subject).expect(0).out()).isEmpty();
    assertThat(write(subject)).isInstanceOf(Outcome.Erased.class);
    assertThat(run("audit", subject).expect(0).out())
        .contains("erasure_requested", "write_refused");
    assertThat(run("reopen", subject, "--json").expect(0).json().get("generation").asInt())
        .isEqualTo(3);
  }

  @Test
  void theCommandAndTheNodesNameOneRelease() throws Exception {
    assertThat(Release.VERSION).matches("\\d+\\.\\d+\\.\\d+");
    assertThat(Cenotaph.commandLine().getCommandSpec().version())
        .containsExactly("cenotaph " + Release.VERSION);
    assertThat(run("status").expect(0).out()).contains("\nRelease " + Release.VERSION + "\n");
    assertThat(run("status", "--json").json().get("releases").get(Release.VERSION))
        .map(JsonNode::asText)
        .contains("ledger-0");
  }

  @Test
  void aLimitThatNamesNoStoreGivesNoToken() throws Exception {
    run("token", "create", "limited", "--role", "writer", "--stores", ",").expect(2);
  }

  @Test
  void aTokenFromAFileWithWindowsLineEndsWorks() throws Exception {
    String token = Layout.readClusterFile(dir).tokens().operator() + "\r";

    runWith(Map.of("CENOTAPH_TOKEN", token), "", "token", "list").expect(0);
  }

  @Test
  void aReopenedSubjectIsErasedOnlyAfterItsPreviewOrWhenToldTo() throws Exception {
    run("erase", "back", "--yes", "--wait").expect(0);
    run("reopen", "back").expect(0);

    assertThat(run("erase", "back", "--yes", "--wait").expect(4).err())
        .contains("--include-reopened");
    assertThat(run("status", "back", "--json").json().get("erased").asBoolean()).isFalse();

    assertThat(answering("y\n", "erase", "back", "--wait").expect(0).out())
        .contains("[reopened after an earlier erasure]");
    assertThat(run("reopen", "back").expect(4).err()).contains("generation 4");
    run("reopen", "back", "--expected-generation", "4").expect(0);
    Run third = run("erase", "back", "--yes", "--include-reopened", "--wait", "--json").expect(0);
    assertThat(third.json().get("generation").asInt()).isEqualTo(6);
  }

  @Test
  void aCommandThatIsRunAgainSparesWhoHasReturnedSince() throws Exception {
    String[] command = {"erase", "again", "--yes", "--include-reopened", "--wait"};
    run(command).expect(0);
    run("reopen", "again").expect(0);

    assertThat(run(command).expect(4).err()).contains("new --ticket");

    assertThat(run("status", "again", "--json").json().get("erased").asBoolean()).isFalse();
    run("erase", "again", "--yes", "--include-reopened", "--ticket", "DSR-2").expect(0);
  }

  @Test
  void soDoesACorrectedListUnderTheSameTicket() throws Exception {
    run("erase", "twice", "typo-l", "--yes", "--include-reopened", "--wait", "--ticket", "DSR-3")
        .expect(0);
    run("reopen", "twice").expect(0);

    run("erase", "twice", "typo-1", "--yes", "--include-reopened", "--ticket", "DSR-3").expect(4);

    assertThat(run("status", "twice", "--json").json().get("erased").asBoolean()).isFalse();
    assertThat(run("status", "typo-1", "--json").json().get("erased").asBoolean()).isTrue();
  }

  @Test
  void aDueDateAtTheEpochIsNotTakenForNone() throws Exception {
    assertThat(run("erase", "undated", "--yes", "--due", "1970-01-01T00:00:00Z").expect(2).err())
        .contains("out of range");
  }

  @Test
  void aWebhooksPortMustExist() throws Exception {
    assertThat(run("webhook", "add", "desk", "http://127.0.0.1:80800/").expect(2).err())
        .contains("port");
  }

  @Test
  void anAddressLateInALongFileIsNamedBeforeAnyoneIsErased() throws Exception {
    String ids =
        IntStream.range(0, 10_001).mapToObj(i -> "long-" + i + "\n").collect(Collectors.joining());
    Path file = Files.writeString(dir.resolve("long.txt"), ids + "=\"ann@example.com\"\n");

    assertThat(run("erase", "--file", file.toString(), "--yes").expect(4).err())
        .contains("line 10002: An id looks like an e-mail address");

    assertThat(run("status", "long-0", "--json").json().get("erased").asBoolean()).isFalse();
  }

  @Test
  void aMistypedIdIsCalledOutByTheResultAndTheCertificate() throws Exception {
    assertThat(write("cus-1")).isInstanceOf(Outcome.Accepted.class);
    assertThat(run("erase", "cus-1", "cus-l", "--yes", "--wait").expect(0).out())
        .contains(
            "cus-1 is complete.\n", "cus-l is complete. No store that was checked held a row");
    assertThat(run("certificate", "cus-l").expect(0).json().get("nothing_found").asBoolean())
        .isTrue();
    assertThat(run("certificate", "cus-1").expect(0).json().get("nothing_found").asBoolean())
        .isFalse();
  }

  @Test
  void aCertificateAndAKeyAreEachOneLineOfJsonIfAsked(@TempDir Path desk) throws Exception {
    run("erase", "brief", "--yes", "--wait").expect(0);
    Run certificate = run("certificate", "brief", "--json").expect(0);
    Run key = run("public-key", "--json").expect(0);
    assertThat(certificate.out()).hasLineCount(1);
    assertThat(key.out()).hasLineCount(1);

    Path document = Files.writeString(desk.resolve("certificate.json"), certificate.out());
    Path pem = Files.writeString(desk.resolve("key.pem"), key.json().get("pem").asText());
    assertThat(
            Cenotaph.commandLine().execute("verify", document.toString(), "--key", pem.toString()))
        .isZero();
  }

  @Test
  void aPurgeFailsWhileAStoreCannotCarryItOut() throws Exception {
    run("store", "pause", "ledger").expect(0);
    run("erase", "unswept", "--yes").expect(0);
    assertThat(run("purge").expect(3).out()).contains("ledger-0 cannot purge");
    run("store", "resume", "ledger").expect(0);
    assertThat(run("purge", "--wait").expect(0).out()).doesNotContain("cannot", "still");
  }

  @Test
  void aStoppedStoreKeepsAnErasurePartialUntilItIsRestoredAndStarted() throws Exception {
    run("backup", "files-0").expect(0);
    run("restore", "files-0").expect(4);
    run("stop", "files-0").expect(0);
    assertThat(run("erase", "p", "--yes", "--timeout-s", "1").expect(3).out())
        .contains("partial", "files");
    Path export = dir.resolve("export.jsonl");
    run("export", "q", "--output", export.toString()).expect(5);
    assertThat(export).doesNotExist();

    run("restore", "files-0").expect(0);
    run("start", "files-0", "--wait").expect(0);
    assertThat(run("erase", "p", "--yes", "--wait").expect(0).out()).contains("complete");
  }

  @Test
  void oneBadLineInAFileErasesNobody() throws Exception {
    Path ids = Files.writeString(dir.resolve("ids.txt"), "f1\nf 2\n");
    assertThat(run("erase", "--file", ids.toString(), "--yes").expect(2).err()).contains("line 2");
    assertThat(run("status", "f1").out()).contains("live");

    Files.writeString(ids, "f1\nf2\nf1\n");
    assertThat(run("erase", "--file", ids.toString(), "--yes", "--json").expect(0).out())
        .hasLineCount(2);
  }

  @Test
  void aSpreadsheetGetsAResultForEachLineAndOurOwnListIsSafeToSendAgain() throws Exception {
    String many =
        IntStream.range(0, 300).mapToObj(i -> "x;s-" + i + "\r\n").collect(Collectors.joining());
    Path ids =
        Files.writeString(
            dir.resolve("ids.csv"),
            "Our list\r\nName;SUBJECT\r\nA;=\"007\"\r\nB;=\"=A1\"\r\nA;=\"007\"\r\n" + many);
    Path report = dir.resolve("report.csv");
    assertThat(answering("n\n", "erase", "--file", ids.toString()).expect(4).out())
        .contains("302 found nowhere", "the column \"Name\" has", "Say yes to all, and erase");
    String refusal = run("erase", "--file", ids.toString(), "-y").expect(2).err();
    String code = refusal.replaceAll("(?s).*--confirm (\\w+).*", "$1");

    run("stop", "files-0").expect(0);
    run(
            "erase",
            "--file",
            ids.toString(),
            "-y",
            "--confirm",
            code,
            "--ticket",
            "S",
            "--report",
            report.toString())
        .expect(0);
    run("start", "files-0", "--wait").expect(0);
    assertThat(report)
        .content()
        .hasLineCount(304)
        .contains("\"4\",\"'=A1\",\"new\"", "\"5\",\"'007\",\"repeat\"", "files")
        .doesNotContain("complete");

    Files.writeString(ids, run("erasures", "--ticket", "S", "--csv").expect(0).out());
    assertThat(run("erase", "--file", ids.toString(), "-y", "--wait", "--json").expect(0).out())
        .hasLineCount(302)
        .contains("\"007\"", "\"=A1\"")
        .doesNotContain("\"new\"", "partial");
  }

  @Test
  void onlyTheChosenRowsOfADownloadAreErased() throws Exception {
    String ids =
        Files.writeString(dir.resolve("ids.csv"), "Status,subject\napproved,w-1\ndenied,w-2\n")
            .toString();
    assertThat(run("erase", "--file", ids, "-y").expect(2).err()).contains("\"denied\"", "--where");
    assertThat(run("status", "w-1").out()).contains("live");

    assertThat(run("erase", "--file", ids, "-y", "--where", "Status=approved").expect(0).out())
        .contains("w-1");
    assertThat(run("status", "w-2").out()).contains("live");
  }

  @Test
  void aWaitThatIsEndedByASignalLeavesAWholeReport() throws Exception {
    Path report = dir.resolve("ended.csv");
    run("store", "pause", "ledger").expect(0);
    Process erase =
        process(Map.of(), "", "erase", "e-1", "e-2", "-y", "--wait", "--report", report.toString())
            .start();
    try {
      while (!Files.readString(dir.resolve("stderr")).contains("waiting for the stores")) {
        assertThat(erase.waitFor(50, TimeUnit.MILLISECONDS)).isFalse();
      }
    } finally {
      erase.destroy();
      erase.waitFor();
      run("store", "resume", "ledger").expect(0);
    }

    assertThat(report).content().hasLineCount(3).contains("\"e-2\",\"new\"");
  }

  @Test
  void aTokenMayEndItsLineAndIsNeverPrinted() throws Exception {
    String token = Layout.readClusterFile(dir).tokens().operator();
    runWith(Map.of("CENOTAPH_TOKEN", token + "\r\n"), "", "erasures").expect(0);
    assertThat(runWith(Map.of("CENOTAPH_TOKEN", token + "\n#"), "", "erasures").expect(2).err())
        .doesNotContain(token);

    ClusterFile cluster = Layout.readClusterFile(dir);
    assertThat(cluster.toString()).doesNotContain(token);
    try (CenotaphClient client = new CenotaphClient(cluster, token + "\n")) {
      assertThat(client.authority().eraseAll(List.of("t-1"), "", null).get()).hasSize(1);
    }
  }

  @Test
  void aHeldSubjectIsReportedAsNotErased() throws Exception {
    run("hold", "place", "h-1", "--reason", "Court order").expect(0);
    assertThat(run("erase", "h-1", "h-2", "--yes", "--wait").expect(6).out())
        .contains("h-1 is held", "h-2 is complete");
  }

  @Test
  void outputThatCannotBeWrittenFailsTheCommand() throws Exception {
    Process full =
        process(Map.of(), "", "token", "list", "--json")
            .redirectOutput(new File("/dev/full"))
            .start();

    assertThat(full.waitFor()).isEqualTo(1);
    assertThat(dir.resolve("stderr")).content().contains("could not be written");
  }

  @Test
  void withNoUtf8LocaleTextIsPrintedWholeAndIsNeverStoredGarbled() throws Exception {
    ClusterFile cluster = Layout.readClusterFile(dir);
    try (CenotaphClient operator = new CenotaphClient(cluster, cluster.tokens().operator())) {
      operator.authority().eraseAll(List.of("accent"), "Löschung-8", null).get();
    }
    Map<String, String> ascii = Map.of("LC_ALL", "C");
    assertThat(runWith(ascii, "", "erasures", "--json").expect(0).out()).contains("Löschung-8");

    ProcessBuilder hold = process(ascii, "", "hold", "place", "garbled");
    hold.command().addAll(0, List.of("bash", "-c", "\"$@\" --reason $'K\\xc3\\xb6ln'", "bash"));
    assertThat(hold.start().waitFor()).isEqualTo(2);
    assertThat(dir.resolve("stderr")).content().contains("UTF-8");
    assertThat(run("hold", "list").expect(0).out()).doesNotContain("garbled");
  }

  @Test
  void mistakesGetOneLine() throws Exception {
    assertThat(run("start", "nobody-0").expect(2).err()).hasLineCount(1).contains("nobody-0");
    assertThat(run("accept-loss", "authority-0", "--yes").expect(2).err()).hasLineCount(1);
    assertThat(run("up", "--base-port", "1").expect(2).err()).hasLineCount(1).contains("base port");
    assertThat(run("status", "--erasure", "999999").expect(2).err()).hasLineCount(1);
  }

  private Outcome write(String subject) throws InterruptedException {
    ClusterFile cluster = Layout.readClusterFile(dir);
    try (CenotaphClient app = new CenotaphClient(cluster, cluster.tokens().writer())) {
      return app.store("ledger")
          .write(Write.put(subject, 1, "k", ByteString.copyFromUtf8("v")))
          .join();
    }
  }

  private Run run(String... args) throws Exception {
    return answering("", args);
  }

  private Run answering(String input, String... args) throws Exception {
    return runWith(Map.of(), input, args);
  }

  private Run runWith(Map<String, String> environment, String input, String... args)
      throws Exception {
    Process process = process(environment, input, args).start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Run(process.waitFor(), out, Files.readString(dir.resolve("stderr")));
  }

  private ProcessBuilder process(Map<String, String> environment, String input, String... args)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+IgnoreUnrecognizedVMOptions",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                Cenotaph.class.getName()));
    command.addAll(List.of(args));
    command.addAll(List.of("--dir", dir.toString()));
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    return builder
        .redirectInput(Files.writeString(dir.resolve("stdin"), input).toFile())
        .redirectError(Redirect.to(dir.resolve("stderr").toFile()));
  }
}
