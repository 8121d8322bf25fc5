package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.system.MemoryService.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Counted and attested services, and the directory. Each test retires the stores that it adds. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WeakerServicesTest {
  private static final Reply NO_SUCH_CALL = new Reply(404, "");

  private Receiver receiver;
  private ServiceStage stage;
  private TestCluster cluster;

  @BeforeAll
  void up(@TempDir Path dir) throws IOException {
    receiver = new Receiver();
    stage = new ServiceStage(dir, 2, "webhook", "add", "hook", receiver.url());
    cluster = stage.cluster;
  }

  @AfterEach
  void retireServices() {
    for (JsonNode store : cluster.look("/v1/stores").items()) {
      if (store.has("level") && !store.hasNonNull("retired_at")) {
        cluster
            .operate(
                "POST",
                "/v1/stores/" + store.get("name").asText() + "/retire",
                Map.of("reason", "The test is over"))
            .expect(200);
      }
    }
  }

  @AfterAll
  void down() {
    stage.close();
    receiver.close();
  }

  private static Reply results(JsonNode asked, Function<JsonNode, Object> result) {
    return Reply.of(Map.of("results", asked.valueStream().map(result).toList()));
  }

  /** It has a number of rows for each subject, and no guard, mark or progress. */
  private static ServiceServer.Routes counted(Map<String, Integer> rows) {
    return (path, body) ->
        switch (path) {
          case "/state" -> Reply.of(Map.of("protocol", 1, "level", "counted"));
          case "/erase" ->
              results(
                  body.get("targets"),
                  target ->
                      Map.of(
                          "status",
                          "done",
                          "removed",
                          requireNonNullElse(rows.remove(target.get("subject").asText()), 0)));
          case "/count" ->
              results(
                  body.get("subjects"),
                  subject -> Map.of("rows", rows.getOrDefault(subject.asText(), 0)));
          default -> NO_SUCH_CALL;
        };
  }

  private static ServiceServer.Routes attested(Function<JsonNode, Object> result, String... needs) {
    return (path, body) ->
        switch (path) {
          case "/state" -> Reply.of(Map.of("protocol", 1, "level", "attested", "needs", needs));
          case "/erase" -> results(body.get("targets"), result);
          default -> NO_SUCH_CALL;
        };
  }

  private JsonNode await(String id, String pointer, String value) {
    return soon().until(() -> cluster.erasure(id), now -> now.at(pointer).asText().equals(value));
  }

  private JsonNode certificate(String id) {
    return cluster.look("/v1/erasures/" + id + "/certificate").expect(200).json();
  }

  private void awaitWebhook(String type, String id) {
    soon()
        .until(
            () ->
                receiver.attempts.stream()
                    .map(Receiver.Attempt::json)
                    .anyMatch(
                        message ->
                            message.get("type").asText().equals(type)
                                && message
                                    .at("/data/erasure_ids")
                                    .valueStream()
                                    .anyMatch(one -> one.asText().equals(id))));
  }

  @Test
  void anExportAsksForOneServicesPageAtATime() throws IOException {
    AtomicInteger open = new AtomicInteger();
    AtomicInteger most = new AtomicInteger();
    for (String name : List.of("paged", "paged-too")) {
      stage.join(name).tampering =
          (path, honest) -> {
            if (path.equals("/export")) {
              most.accumulateAndGet(open.incrementAndGet(), Math::max);
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
              open.decrementAndGet();
            }
            return honest.get();
          };
    }

    cluster.look("/v1/subjects/nobody/export").expect(200);
    assertThat(most).hasValue(1);
  }

  @Test
  void aCountedServiceSettlesAnErasureAndNothingCallsItComplete(@TempDir Path files)
      throws Exception {
    String back = cluster.erase("back");
    cluster.awaitComplete(back);
    stage.reopen("back");
    Map<String, Integer> rows = new ConcurrentHashMap<>(Map.of("ann", 3, "back", 2));
    AtomicBoolean broken = new AtomicBoolean();
    stage.offer(
        "legacy",
        (path, body) ->
            broken.get() && path.equals("/erase")
                ? new Reply(500, "")
                : counted(rows).answer(path, body),
        "--level",
        "counted");

    // A refused command leaves the hubs with the first address.
    stage.service("another");
    stage.add(4, "legacy", stage.url("another"));

    assertThat(stage.command(9, "erase", "ann", "--yes", "--wait"))
        .contains("is settled, with weaker evidence from legacy");
    String id = cluster.erase("ann");
    ApiFile api = new ApiFile(cluster);
    for (String path : List.of("", "/counts", "/" + id, "/" + id + "/certificate")) {
      api.checkAnswer("GET /v1/erasures" + path, cluster.look("/v1/erasures" + path).expect(200));
    }
    JsonNode erasure = cluster.erasure(id);
    assertThat(erasure.get("first_completed_at").isNull()).isTrue();
    assertThat(erasure.at("/stores/legacy/rows_removed").asInt()).isEqualTo(3);
    assertThat(erasure.at("/stores/ledger/level").asText()).isEqualTo("fenced");
    assertThat(stage.command(0, "status", "ann")).contains("counted with no fence");
    assertThat(cluster.look("/v1/erasures?state=settled&subject=ann").items()).hasSize(1);
    assertThat(cluster.look("/v1/erasures?state=complete").items()).isEmpty();
    assertThat(cluster.look("/v1/erasures/counts").text("complete")).isEqualTo("0");
    assertThat(
            receiver
                .awaitAccepted("erasure.settled", "ann")
                .json()
                .at("/data/levels/legacy")
                .asText())
        .isEqualTo("counted");
    assertThat(receiver.of("erasure.completed", "ann")).isEmpty();
    try (CenotaphClient client = cluster.client(cluster.tokens.operator())) {
      long number = Long.parseLong(id);
      CompletableFuture<Void> complete = client.authority().awaitComplete(number);
      client.authority().awaitSettled(number).get();
      assertThat(client.authority().erasure(number).get().getPendingStoresList())
          .containsExactly("legacy");
      assertThat(complete).isNotDone();
    }
    Path key = Files.writeString(files.resolve("key.pem"), cluster.look("/v1/public-key").body());
    Path signed = Files.writeString(files.resolve("ann.json"), certificate(id).toString());
    assertThat(certificate(id).get("state").asText()).isEqualTo("settled");
    assertThat(certificate(id).at("/stores/legacy/verified").isNull()).isTrue();
    assertThat(
            Run.cenotaph(files, List.of("verify", signed.toString(), "--key", key.toString()))
                .expect(0))
        .contains("NOT complete: legacy counted zero rows");

    await(back, "/state", "settled");
    assertThat(certificate(back).at("/stores/legacy/status").asText()).isEqualTo("not_checked");
    assertThat(rows).isEqualTo(Map.of("back", 2));
    assertThat(stage.command(4, "export", "back")).contains("legacy", "offers no export");
    stage.command(0, "export", "back", "--without", "legacy");

    broken.set(true);
    rows.put("ann", 1);
    cluster.operate("POST", "/v1/subjects/ann/recheck", Map.of()).expect(200);
    awaitWebhook("erasures.partial_again", id);
    broken.set(false);
    awaitWebhook("erasures.settled_again", id);
    assertThat(rows).doesNotContainKey("ann");
    stage.reopen("ann");
  }

  @Test
  void aStoreWithNoAddressWaitsForAPersonsWord() throws IOException {
    assertThat(stage.command(2, "store", "add", "paper", "--kind", "manual", "--level", "counted"))
        .contains("is attested");
    stage.command(0, "store", "add", "paper", "--kind", "manual", "--level", "attested");
    assertThat(stage.command(4, "store", "level", "paper", "counted")).contains("keeps its level");
    String id = cluster.erase("filed");
    assertThat(await(id, "/stores/paper/waiting", "true").get("state").asText())
        .isEqualTo("partial");

    cluster
        .operate(
            "POST",
            "/v1/erasures/" + id + "/attest",
            Map.of("store", "paper", "reference", "Box 7 shredded"))
        .expect(200);

    await(id, "/state", "settled");
    assertThat(certificate(id).at("/stores/paper/attested/reference").asText())
        .isEqualTo("Box 7 shredded");
    stage.reopen("filed");
  }

  @Test
  void aCallThatGotNoAnswerHoldsUpReopeningUntilItIsAttested() throws IOException {
    Map<String, Integer> rows = new ConcurrentHashMap<>(Map.of("slow", 1));
    AtomicBoolean first = new AtomicBoolean(true);
    stage.offer(
        "proxied",
        (path, body) ->
            path.equals("/erase") && first.getAndSet(false)
                ? new Reply(504, "")
                : counted(rows).answer(path, body),
        "--level",
        "counted");
    String id = cluster.erase("slow");
    await(id, "/state", "settled");

    assertThat(cluster.operate("POST", "/v1/subjects/slow/reopen", Map.of()).expect(409).body())
        .contains("may still be under way in proxied");

    new ApiFile(cluster)
        .checkPost(
            cluster,
            "/v1/erasures/" + id + "/attest",
            Map.of("store", "proxied", "reference", "Its log shows the end"));
    stage.reopen("slow");
  }

  @Test
  void soDoesTheCallOfAHubThatDied() throws IOException {
    Map<String, Integer> rows = new ConcurrentHashMap<>(Map.of("orphan", 1));
    CompletableFuture<Void> arrived = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    stage.offer(
        "stalled",
        (path, body) -> {
          if (path.equals("/erase") && arrived.complete(null)) {
            released.join();
          }
          return counted(rows).answer(path, body);
        },
        "--level",
        "counted",
        "--hub",
        "hub-1");
    soon().until(() -> stage.sweepersOf("stalled"), List.of("hub-1")::equals);
    String id = cluster.erase("orphan");
    soon().until(arrived::isDone);

    cluster.node("hub-1").kill();
    await(id, "/state", "settled");

    assertThat(stage.command(4, "reopen", "orphan")).contains("under way in stalled");
    released.complete(null);
    String[] attest = {"attest", id, "--store", "stalled", "--reference", "None is running"};
    try {
      assertThat(stage.command(4, attest))
          .as("a silent hub may only be paused")
          .contains("hub-1 did not answer");
    } finally {
      cluster.restart("hub-1");
    }
    soon()
        .until(
            () ->
                cluster
                        .operate(
                            "POST",
                            "/v1/erasures/" + id + "/attest",
                            Map.of("store", "stalled", "reference", "None is running"))
                        .status()
                    == 200);
    stage.reopen("orphan");
  }

  @Test
  void anAttestedServiceMayWaitAndAPersonMayAnswerForIt(@TempDir Path files) throws IOException {
    Multiset<String> calls = ConcurrentHashMultiset.create();
    stage.offer(
        "vendor",
        attested(
            target -> {
              String subject = target.get("subject").asText();
              boolean first = calls.add(subject, 1) == 0;
              if (subject.equals("days") || (subject.equals("soon") && first)) {
                return Map.of(
                    "status", "waiting", "retry_after_s", subject.equals("days") ? 100_000 : 1);
              }
              return subject.equals("bare")
                  ? Map.of("status", "done")
                  : Map.of("status", "done", "reference", "job-" + subject);
            }),
        "--level",
        "attested");

    String days = cluster.erase("days");
    await(days, "/stores/vendor/waiting", "true");
    String soon = cluster.erase("soon");
    await(soon, "/state", "settled");
    assertThat(certificate(soon).at("/stores/vendor/attested/reference").asText())
        .isEqualTo("job-soon");
    stage.reopen("soon");
    assertThat(cluster.erasure(days).at("/stores/vendor/last_error").isNull()).isTrue();
    assertThat(cluster.erasure(days).get("state").asText()).isEqualTo("partial");
    stage.awaitError(cluster.erase("bare"), "vendor", "\"reference\" is not a string");

    stage.command(0, "attest", days, "--store", "vendor", "--reference", "<b>Letter</b> 12");
    await(days, "/state", "settled");
    assertThat(cluster.look("/v1/erasures/" + days + "/certificate?format=html").body())
        .contains("settled erasure", "ONLY ATTESTED", "&lt;b&gt;Letter");
    try (Browser browser = signedIn(files, "erasures/" + days)) {
      browser.awaitText("○ Settled", "Attested by operator", "Reference: <b>Letter</b> 12");
      assertThat(browser.has(".notice.good")).isFalse();
      browser.screenshot("settled");
    }
  }

  private Browser signedIn(Path files, String route) {
    String home = cluster.layout.spec("authority-0").http();
    Browser browser = new Browser(files);
    browser.open(home);
    browser.fill("Token", cluster.tokens.operator() + Keys.ENTER);
    browser.awaitText("Sign out");
    browser.open(home + "/console/#/" + route);
    return browser;
  }

  @Test
  void aLiveServiceIsRaisedToFencedAndLosesNoReopenedRow() throws IOException {
    MemoryService shop = stage.service("shop");
    stage.add(0, "shop", stage.url("shop"), "--level", "counted");
    String gone = cluster.erase("gone");
    String returned = cluster.erase("returned");
    await(gone, "/state", "settled");
    await(returned, "/state", "settled");
    stage.reopen("returned");
    shop.plant("returned", 3);
    assertThat(stage.verdict("hub-0", "shop", "returned", 3))
        .as("a write through the library would delete the other writer's row")
        .isEqualTo("unverified");

    stage.command(0, "store", "level", "shop", "fenced", "--yes");
    new ApiFile(cluster).checkPost(cluster, "/v1/stores/shop/level", Map.of("level", "fenced"));

    cluster.awaitComplete(gone);
    assertThat(certificate(gone).at("/stores/shop/level").asText()).isEqualTo("fenced");
    assertThat(certificate(gone).at("/stores/shop/restores_survived")).isEmpty();
    stage.awaitError(returned, "shop", "reopened before the store was fenced");
    cluster
        .operate(
            "POST",
            "/v1/erasures/" + returned + "/reopened-rows",
            Map.of("store", "shop", "rows", "new", "reason", "Ordered today"))
        .expect(202);
    cluster.awaitComplete(returned);
    soon().until(() -> stage.sparingVerdict("hub-0", "shop", "returned", 3), "undated"::equals);
    assertThat(shop.read("returned", 3)).hasSize(1);
  }

  private String eraseBy(Path files, String input, int exitCode, String... more)
      throws IOException {
    List<String> command =
        Run.cenotaphCommand(
            List.of("erase", "--by", "email", "--dir", cluster.layout.dir().toString()), more);
    return Run.of(
            new ProcessBuilder(command)
                .redirectInput(Files.writeString(files.resolve("input"), input).toFile()))
        .expect(exitCode);
  }

  /** A directory in which the subjects belong to one person with this address. */
  private MemoryService addDirectory(String name, String address, String... subjects)
      throws IOException {
    MemoryService people = stage.service(name);
    Stream.of(subjects).forEach(subject -> people.plant(subject, 1));
    Supplier<List<String>> left =
        () -> Stream.of(subjects).filter(subject -> !people.rows(subject).isEmpty()).toList();
    stage.offer(
        name,
        (path, body) ->
            switch (path) {
              case "/resolve" ->
                  Reply.of(
                      Map.of(
                          "subjects",
                          body.get("value").asText().equals(address) ? left.get() : List.of()));
              case "/identifiers" ->
                  Reply.of(
                      Map.of(
                          "identifiers",
                          left.get().contains(body.get("subject").asText())
                              ? Map.of("email", address, "phone", "555-0100")
                              : Map.of()));
              case "/count" ->
                  results(
                      body.get("subjects"),
                      asked -> {
                        String subject = asked.asText();
                        List<String> linked =
                            left.get().stream()
                                .filter(
                                    other ->
                                        !other.equals(subject)
                                            && List.of(subjects).contains(subject))
                                .toList();
                        return Map.of(
                            "generation",
                            people.guard(subject),
                            "rows",
                            people.rows(subject).size(),
                            "stored_as",
                            linked);
                      });
              default -> people.answer(path, body);
            },
        "--directory");
    return people;
  }

  @Test
  void aRequestByAddressErasesThePersonAndTheAddressEntersNoFile(@TempDir Path files)
      throws IOException {
    String address = "zelda.quux@example.com";
    cluster.put("ledger-0", "cus-7", 1, "k").expect(200);
    assertThat(stage.command(4, "erase", address, "--yes")).contains("erase --by email");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", address)).expect(409);
    cluster
        .operate("POST", "/v1/erasures/batch", Map.of("subjects", List.of("cus-7", address)))
        .expect(409);
    assertThat(stage.command(4, "hold", "place", address, "--reason", "Case 1"))
        .contains("--literal-ids");
    cluster.operate("POST", TestCluster.path(address) + "/reopen", Map.of()).expect(409);
    cluster.look(TestCluster.path(address) + "/export").expect(409);
    cluster.operate("POST", TestCluster.path(address) + "/recheck", Map.of()).expect(409);
    cluster.operate("POST", "/v1/resolve", Map.of("kind", "email", "value", address)).expect(409);

    assertThat(
            stage.add(4, "mailer", stage.url("mailer"), "--level", "attested", "--needs", "email"))
        .contains("Add the directory first");
    MemoryService people = addDirectory("people", address, "cus-7", "device-7");
    Set<String> given = ConcurrentHashMap.newKeySet();
    AtomicBoolean finished = new AtomicBoolean();
    stage.offer(
        "mailer",
        attested(
            target -> {
              given.add(target.get("identifiers").toString());
              return finished.get()
                  ? Map.of("status", "done", "reference", "Removed " + address)
                  : Map.of("status", "waiting", "retry_after_s", 1);
            },
            "email"),
        "--level",
        "attested",
        "--needs",
        "email");
    new ApiFile(cluster)
        .checkPost(cluster, "/v1/resolve", Map.of("kind", "email", "value", address));
    assertThat(eraseBy(files, "zelda.quux@example.org", 4, "--yes")).contains("knows no subject");
    assertThat(eraseBy(files, address + "\nbo@example.com\n", 2, "--yes"))
        .contains("one email at a time");
    assertThat(eraseBy(files, address + "\ny\n", 0))
        .contains("cus-7", "device-7")
        .doesNotContain(address);

    String id = cluster.erase("cus-7");
    String device = cluster.erase("device-7");
    await(id, "/stores/mailer/waiting", "true");
    assertThat(people.rows("cus-7")).as("the mailer still needs the address").hasSize(1);
    finished.set(true);
    JsonNode erasure = await(id, "/state", "settled");
    assertThat(await(device, "/state", "settled").get("ticket").asText())
        .startsWith("request-")
        .isEqualTo(erasure.get("ticket").asText());
    assertThat(certificate(id).at("/stores/mailer/attested/reference").asText())
        .isEqualTo("Removed *");
    assertThat(given).containsExactly("{\"email\":\"" + address + "\"}");
    assertThat(people.rows("cus-7")).isEmpty();
    assertThat(cluster.count("ledger-0", "cus-7")).isZero();

    assertThat(cluster.look("/v1/audit/export").expect(200).body())
        .contains("device-7")
        .doesNotContain("zelda");
    assertThat(filesWith("device-7")).isNotEmpty();
    assertThat(filesWith("zelda.quux")).isEmpty();
  }

  @Test
  void aVendorIsNotPassedOverForAnAddressThatWasSweptWhileNoStoreWasTheDirectory()
      throws IOException {
    addDirectory("former", "gap@example.com");
    addVendor("post", new AtomicBoolean());
    stage.join("successor").plant("gap", 1);
    stage.command(0, "store", "retire", "former", "--reason", "Replaced", "--yes");
    String id = cluster.erase("gap");
    soon().until(() -> cluster.erasure(id).get("pending_stores").toString().equals("[\"post\"]"));

    addDirectory("successor", "gap@example.com");

    stage.awaitError(id, "post", "has lost the subject's identifiers");
    stage.command(0, "attest", id, "--store", "post", "--reference", "By letter");
    await(id, "/state", "settled");
  }

  @Test
  void anExportThatAStoreFailsAtOnceIsNotRecordedAsMade() throws IOException {
    ServiceServer.Routes sound = counted(new ConcurrentHashMap<>());
    stage.offer(
        "broken",
        (path, body) -> path.equals("/export") ? new Reply(500, "") : sound.answer(path, body),
        "--level",
        "counted");

    stage.command(5, "export", "unsent");

    assertThat(cluster.audit("unsent", "subject_exported")).isEmpty();
  }

  @Test
  void aVendorIsNotGivenAnAddressThatAHeldSubjectShares() throws IOException {
    var asked = new AtomicBoolean();
    addDirectory("family", "home@example.com", "witness", "tablet");
    addVendor("letters", asked);
    stage.command(0, "hold", "place", "witness", "--reason", "Case 27");

    stage.awaitError(cluster.erase("tablet"), "letters", "legal hold");
    assertThat(asked).isFalse();
  }

  @Test
  void aSubjectThatTheDirectoryLacksAfterAFailureIsNotPassedOver() throws IOException {
    MemoryService down = addDirectory("shaky", "lost@example.com");
    addVendor("courier", new AtomicBoolean());
    stage.offer(
        "shaky",
        (path, body) -> path.equals("/identifiers") ? new Reply(500, "") : down.answer(path, body),
        "--directory");
    String id = cluster.erase("unbacked");
    stage.awaitError(id, "courier", "gave no identifiers");

    addDirectory("shaky", "lost@example.com");

    stage.awaitError(id, "courier", "has lost the subject's identifiers");
    await(cluster.erase("never-known"), "/state", "settled");
  }

  private void addVendor(String name, AtomicBoolean asked) throws IOException {
    ServiceServer.Routes routes =
        attested(
            target -> {
              asked.set(true);
              return Map.of("status", "done", "reference", "R");
            });
    stage.offer(name, routes, "--level", "attested", "--needs", "email");
  }

  private String filesWith(String text) throws IOException {
    return Run.of(cluster.layout.dir(), List.of("grep", "-rlsF", text, ".")).output();
  }

  @Test
  void aLinkedSubjectKeepsAnErasurePartialUntilItIsErasedToo(@TempDir Path files)
      throws IOException {
    addDirectory("accounts", "bo@example.com", "cus-8", "device-8");
    String id = cluster.erase("cus-8");
    assertThat(await(id, "/stores/accounts/stored_as/0", "device-8").get("state").asText())
        .isEqualTo("partial");

    try (Browser browser = signedIn(files, "erasures")) {
      browser.press("New erasure");
      browser.fill("E-mail address", "bo@example.com" + Keys.ENTER);
      browser.awaitText("device-8");
      browser.screenshot("by-address");
      browser.press("Erase 1 subject…");
      browser.press("Erase");
      cluster.awaitComplete(id);
    }
  }

  @Test
  void anAddressThatReallyIsAnIdCanBeErased() throws IOException {
    cluster.put("ledger-0", "keyed@example.com", 1, "k").expect(200);
    stage.command(0, "erase", "keyed@example.com", "--yes", "--wait");
    cluster.awaitComplete(cluster.erase("keyed@example.com"));

    stage.command(0, "hold", "place", "held@example.com", "--reason", "Case 2", "--literal-ids");
    stage.command(0, "erase", "rowless@example.com", "--literal-ids", "--yes");
    cluster
        .operate("POST", "/v1/erasures", Map.of("subject", "too@example.com", "literal_ids", true))
        .expect(202);
  }
}
