package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.proof.CertificateWords;
import dev.cenotaph.system.MemoryService.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counted, attested and manual stores, and the raising of a level. */
class WeakerServicesTest extends WeakerServicesFixture {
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
  void aReopeningCountsAgainAndPassesOffNoLateRow() throws IOException {
    Map<String, Integer> rows = new ConcurrentHashMap<>();
    AtomicReference<String> failing = new AtomicReference<>("");
    stage.offer(
        "lake",
        (path, body) ->
            switch (path.equals(failing.get()) ? "failing" : path) {
              case "failing" -> new Reply(500, "");
              case "/export" ->
                  Reply.of(
                      Map.of(
                          "items",
                          Collections.nCopies(
                              rows.getOrDefault(body.get("subject").asText(), 0),
                              Map.of("key", "k", "value", ""))));
              default -> counted(rows).answer(path, body);
            },
        "--level",
        "counted");
    String id = cluster.erase("lagging");
    await(id, "/state", "settled");

    failing.set("/count");
    assertThat(stage.command(4, "reopen", "lagging")).contains("lake gave no count");
    failing.set("");
    rows.put("lagging", 1);
    try (CenotaphClient client = cluster.client(cluster.tokens.operator())) {
      assertThatThrownBy(client.authority().reopen("lagging")::get)
          .hasMessageContaining("Rows of the subject have come back in lake");
    }
    soon().until(rows::isEmpty);
    await(id, "/state", "settled");
    assertThat(certificate(id).at("/stores/lake/lapses")).hasSize(1);

    stage.reopen("lagging");
    stage.command(0, "export", "lagging");
    rows.put("lagging", 1);
    stage.reopen("lagging");
    assertThat(stage.command(4, "export", "lagging")).contains("no fence", "--without lake");
    stage.command(0, "export", "lagging", "--without", "lake");
    assertThat(rows).containsKey("lagging");
  }

  @Test
  void aCountedStoreThatKeepsRowsSettlesNothing() throws IOException {
    Object ledger = Map.of("table", "ledger", "rows", 1, "why", "Tax law");
    stage.offer(
        "keeper",
        (path, body) ->
            path.equals("/count")
                ? results(
                    body.get("subjects"),
                    one ->
                        Map.of(
                            "rows",
                            0,
                            "retained",
                            one.asText().equals("taxed") ? List.of(ledger) : List.of()))
                : counted(new ConcurrentHashMap<>()).answer(path, body),
        "--level",
        "counted");

    stage.awaitError(cluster.erase("taxed"), "keeper", "only a fenced store");
    await(cluster.erase("untaxed"), "/state", "settled");
  }

  @Test
  void aReopeningCountsAFencedServicesKeptRowsAgain() throws IOException {
    MemoryService books = stage.join("upgraded");
    String id = cluster.erase("returning");
    cluster.awaitComplete(id);
    Object ledger = List.of(Map.of("table", "ledger", "rows", 1, "why", "Tax law"));
    stage.offer(
        "upgraded",
        (path, body) ->
            path.equals("/count") && body.at("/subjects/0").asText().equals("returning")
                ? results(
                    body.get("subjects"),
                    one ->
                        Map.of(
                            "rows",
                            0,
                            "generation",
                            books.guard(one.asText()),
                            "retained",
                            one.asText().equals("returning") ? ledger : List.of()))
                : books.answer(path, body));

    assertThat(stage.command(4, "reopen", "returning")).contains("upgraded keeps rows");
    await(id, "/state", "settled");
  }

  @Test
  void aCertificateSaysThatAStoreWasRetiredBeforeItAnswered() throws IOException {
    stage.command(0, "store", "add", "cellar", "--kind", "manual", "--level", "attested");
    String id = cluster.erase("boxed");
    await(id, "/stores/cellar/waiting", "true");
    stage.command(0, "store", "retire", "cellar", "--reason", "Flooded", "--yes");
    await(id, "/state", "settled");

    assertThat(new CertificateWords(certificate(id)).cautions())
        .filteredOn(caution -> caution.contains("cellar was NOT checked"))
        .singleElement()
        .asString()
        .contains("because it was retired");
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
}
