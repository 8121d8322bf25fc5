package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.ParticipationGrpc;
import dev.cenotaph.protocol.v1.Receipt;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Services on two hubs. Each test has services and subjects of its own, and leaves none failing.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ServiceTest {
  private ServiceStage stage;
  private TestCluster cluster;

  @BeforeAll
  void up(@TempDir Path dir) throws IOException {
    stage = new ServiceStage(dir, 2);
    cluster = stage.cluster;
  }

  @AfterAll
  void down() {
    stage.close();
  }

  @Test
  void aServiceJoinsByCommandAndIsOnTheCertificate() throws IOException {
    MemoryService crm = stage.service("crm");
    IntStream.range(0, 3).forEach(row -> crm.plant("ann", 1));
    crm.plant("Ann", 1);
    stage.gate("hub-0", "crm", ServiceStage.write("ann", 1)).expect(404);
    stage.add(0, "crm", stage.url("crm"), "--hub", "hub-1");
    stage.hubs.forEach(
        hub -> assertThat(stage.verdict(hub, "crm", "ann", 1)).isEqualTo("accepted"));
    soon().until(() -> stage.sweepersOf("crm"), List.of("hub-1")::equals);

    assertThat(cluster.look("/v1/subjects/ann/preview").json().at("/stores/crm/rows").asInt())
        .isEqualTo(3);
    assertThat(cluster.look("/v1/subjects/ann/export").expect(200).body().lines())
        .hasSize(3)
        .allMatch(
            line -> line.contains("\"store\":\"crm\"") && line.contains("\"value\":\"YW5u\""));

    String id = cluster.erase("ann");
    stage.hubs.forEach(hub -> assertThat(stage.verdict(hub, "crm", "ann", 1)).isEqualTo("erased"));
    assertThat(cluster.audit("ann", "write_refused"))
        .hasSize(2)
        .allMatch(event -> event.get("store").asText().equals("crm"));
    JsonNode done = cluster.awaitComplete(id);
    assertThat(done.at("/stores/crm/rows_removed").asInt()).isEqualTo(3);
    assertThat(done.get("stores").has("hub")).isFalse();
    assertThat(crm.rows("ann")).isEmpty();
    assertThat(crm.rows("Ann")).hasSize(1);
    assertThat(cluster.look("/v1/erasures/" + id + "/certificate").expect(200).body())
        .contains("\"crm\"")
        .doesNotContain("\"hub\"");

    stage.command(0, "store", "move", "crm", "--hub", "hub-0");
    soon().until(() -> stage.sweepersOf("crm"), List.of("hub-0")::equals);
    assertThat(stage.command(0, "status")).contains("hub-0", "crm");
    assertThat(cluster.look("/v1/nodes").items())
        .filteredOn(node -> node.get("store").asText().equals("(hub)"))
        .hasSize(2)
        .allMatch(node -> node.get("state").asText().equals("serving"));
    assertThat(stage.add(2, "crm-again", stage.url("crm"))).contains("has joined already");
    assertThat(stage.add(2, "ledger", stage.url("other"))).contains("another kind");
    assertThat(stage.add(2, "plain", "http://crm.example")).contains("must be https");
  }

  @Test
  void theGateAnswersAsTheApiFileSays() throws IOException {
    ApiFile api = new ApiFile(cluster);
    stage.join("gated");
    api.checkPost(cluster, "/v1/stores/gated/move", Map.of("hub", "hub-0"));
    api.checkAnswer(
        "POST /v1/stores/gated/host",
        cluster
            .operate("POST", "/v1/stores/gated/host", Map.of("kind", "service", "level", "fenced"))
            .expect(201));
    cluster.awaitComplete(cluster.erase("back"));
    stage.reopen("back");
    cluster.erase("gone");
    List<Object> writes =
        List.of(
            Map.of("subject", "back", "generation", 3),
            Map.of("subject", "back", "generation", 1),
            Map.of("subject", "new", "generation", 3),
            Map.of("subject", "new"),
            Map.of("subject", "gone", "generation", 2));
    TestCluster.Answer answer =
        stage
            .gate(
                "hub-1", "gated", Map.of("writes", writes, "reads", List.of("gone", "back", "new")))
            .expect(200);
    api.checkAnswer("POST /v1/stores/gated/gate", answer);
    api.checkPost(cluster, "/v1/stores/gated/fence", Map.of("fence", "gate"));
    TestCluster.Answer vouch =
        cluster.send(
            "hub-0",
            cluster.tokens.writer(),
            "POST",
            "/v1/stores/gated/vouch",
            "{\"epoch\":2,\"guarded\":1}");
    api.checkAnswer("POST /v1/stores/gated/vouch", vouch.expect(200));
    assertThat(vouch.json().get("vouched").asBoolean()).isFalse();
    assertThat(answer.json().get("writes").findValuesAsText("reason"))
        .containsExactly(
            "null", "stale_generation", "future_generation", "missing_generation", "erased");
    assertThat(answer.json().get("reads").findValuesAsText("generation"))
        .containsExactly("2", "3", "1");

    stage.gate("hub-0", "gated", ServiceStage.write("two words", 1)).expect(400);
    stage.gate("hub-0", "ledger", ServiceStage.write("ann", 1)).expect(404);
    cluster
        .send("hub-0", cluster.tokens.auditor(), "POST", "/v1/stores/gated/gate", "{}")
        .expect(403);
    String limited =
        cluster
            .operate(
                "POST",
                "/v1/tokens",
                Map.of("name", "gated-app", "role", "writer", "stores", List.of("gated")))
            .expect(201)
            .text("token");
    soon()
        .until(
            () ->
                cluster.send("hub-0", limited, "POST", "/v1/stores/gated/gate", "{}").status()
                    == 200);
    cluster.send("hub-0", limited, "POST", "/v1/stores/other/gate", "{}").expect(403);

    stage.command(0, "store", "retire", "gated", "--reason", "Switched off", "--yes");
    soon().until(() -> stage.gate("hub-0", "gated", ServiceStage.write("new", 1)).status() == 404);
  }

  @Test
  void joiningNeverDeletesAReopenedSubjectsRowsUnasked() throws IOException {
    Map<String, String> ids = new HashMap<>();
    for (String subject : List.of("kept", "stale", "absent", "erased")) {
      ids.put(subject, cluster.erase(subject));
      cluster.awaitComplete(ids.get(subject));
    }
    List.of("kept", "stale", "absent").forEach(stage::reopen);
    MemoryService late = stage.service("late");
    List.of("kept", "kept", "stale", "erased").forEach(subject -> late.plant(subject, 1));
    MemoryService.Backup beforeJoining = late.backup();
    stage.join("late");

    stage.awaitError(ids.get("kept"), "late", "reopened before the store joined, and has 2 rows");
    stage.awaitError(ids.get("stale"), "late", "has 1 rows");
    cluster.awaitComplete(ids.get("absent"));
    cluster.awaitComplete(ids.get("erased"));
    assertThat(late.rows("erased")).isEmpty();
    assertThat(late.guard("absent")).isEqualTo(1);
    soon().until(() -> stage.verdict("hub-0", "late", "absent", 3).equals("accepted"));
    // A write would raise the guard, and delete the rows.
    stage.hubs.forEach(
        hub -> assertThat(stage.verdict(hub, "late", "kept", 3)).isEqualTo("unverified"));
    assertThat(
            cluster
                .send(
                    "authority-0", cluster.tokens.operator(), "GET", "/v1/subjects/kept/export", "")
                .expect(503)
                .body())
        .contains("old or new");
    cluster
        .operate(
            "POST",
            "/v1/erasures/" + ids.get("erased") + "/reopened-rows",
            Map.of("store", "late", "rows", "new", "reason", "Wrong"))
        .expect(409);

    dateRows("late", ids.get("kept"), "new");
    cluster.awaitComplete(ids.get("kept"));
    assertThat(late.read("kept", 3)).hasSize(2);
    assertThat(late.rows("stale")).hasSize(1);
    dateRows("late", ids.get("stale"), "old");
    cluster.awaitComplete(ids.get("stale"));
    assertThat(late.rows("stale")).isEmpty();
    assertThat(cluster.audit("kept", "reopened_rows_declared")).hasSize(1);
    soon().until(() -> stage.sparingVerdict("hub-1", "late", "kept", 3).equals("undated"));

    // While no sweep can raise the guard again, a write would delete the rows that were called new.
    late.tampering =
        (path, honest) -> path.equals("/erase") ? new MemoryService.Reply(500, "") : honest.get();
    late.restore(beforeJoining);
    try {
      stage.hubs.forEach(
          hub -> assertThat(stage.verdict(hub, "late", "kept", 3)).isEqualTo("unverified"));
    } finally {
      late.tampering = (path, honest) -> honest.get();
    }
    soon().until(() -> late.rows("erased").isEmpty());

    // The answers were given for other data, so they are asked for again.
    stage.awaitError(ids.get("stale"), "late", "old or new");
    assertThat(late.rows("stale")).hasSize(1);
    assertThat(late.read("stale", 3)).isEmpty();
    dateRows("late", ids.get("stale"), "old");
    cluster.awaitComplete(ids.get("stale"));
    assertThat(late.rows("stale")).isEmpty();
    stage.awaitError(ids.get("kept"), "late", "old or new");
    assertThat(late.guard("kept")).isEqualTo(1);
    dateRows("late", ids.get("kept"), "new");
    cluster.awaitComplete(ids.get("kept"));
    assertThat(late.read("kept", 3)).hasSize(2);
    assertThat(stage.sparingVerdict("hub-0", "late", "kept", 3)).isEqualTo("undated");
  }

  @Test
  void aRestoreIsSweptAgainAndSparesAReopenedSubjectsNewRows() throws IOException {
    MemoryService shop = stage.join("shop");
    shop.write("bo", 1, () -> {});
    shop.write("cy", 1, () -> {});
    cluster.awaitComplete(cluster.erase("cy"));
    stage.reopen("cy");
    shop.write("cy", 3, () -> {});
    MemoryService.Backup backup = shop.backup();
    String id = cluster.erase("bo");
    cluster.awaitComplete(id);

    shop.restore(backup);
    soon().until(() -> shop.rows("bo").isEmpty());
    assertThat(shop.rows("cy")).containsExactly(3L);
    soon()
        .until(
            () ->
                cluster
                    .look("/v1/erasures/" + id + "/certificate")
                    .body()
                    .matches("(?s).*\"restores_survived\" ?: ?\\[\\s*\\{.*"));
    assertThat(cluster.erasure(id).at("/stores/shop/lapses").asInt()).isZero();
  }

  @Test
  void aRowThatWentAroundTheGuardIsFoundAndRemoved() throws IOException {
    MemoryService leaky = stage.join("leaky");
    String id = cluster.erase("di");
    cluster.awaitComplete(id);
    leaky.plant("di", 1);
    cluster.operate("POST", "/v1/subjects/di/recheck", Map.of());

    soon().until(() -> leaky.rows("di").isEmpty());
    assertThat(cluster.awaitComplete(id).at("/stores/leaky/lapses").asInt()).isEqualTo(1);
  }

  @Test
  void aServiceWithNoExportFailsOnlyTheExportsThatWouldLackItsRows() throws IOException {
    MemoryService terse = stage.join("terse");
    terse.tampering =
        (path, honest) -> path.equals("/export") ? new MemoryService.Reply(404, "") : honest.get();
    terse.write("eve", 1, () -> {});

    cluster.look("/v1/subjects/nobody/export").expect(200);
    assertThat(
            cluster
                .send(
                    "authority-0", cluster.tokens.operator(), "GET", "/v1/subjects/eve/export", "")
                .expect(409)
                .body())
        .contains("terse", "offers no export");
  }

  @Test
  void aServiceThatHangsOrAnswersNonsenseConfirmsNothingAndDelaysNoOther() throws IOException {
    CountDownLatch mended = new CountDownLatch(1);
    MemoryService elsewhere = stage.service("elsewhere");
    Map<String, String> errors = new LinkedHashMap<>();
    Map<String, MemoryService.Tampering> faults = new LinkedHashMap<>();
    for (Fault fault :
        List.of(
            new Fault("hangs", "got no answer within", (path, honest) -> hang(mended)),
            new Fault(
                "slow-erase",
                "POST /erase got no answer",
                (path, honest) -> path.equals("/erase") ? hang(mended) : honest.get()),
            new Fault(
                "redirects",
                "follows no redirect",
                (path, honest) ->
                    new MemoryService.Reply(307, stage.url("elsewhere") + "/cenotaph/v1" + path)),
            Fault.on("html", "/count", 200, "<p>ann@example.com</p>", "no JSON object"),
            Fault.on("empty", "/count", 200, "{\"results\":[]}", "as long as the request"),
            Fault.on(
                "negative",
                "/count",
                200,
                "{\"results\":[{\"rows\":-1,\"generation\":2}]}",
                "\"rows\" is not"),
            Fault.on(
                "no-guard",
                "/count",
                200,
                "{\"results\":[{\"rows\":0,\"generation\":1}]}",
                "guard is below"),
            Fault.on(
                "high-guard",
                "/count",
                200,
                "{\"results\":[{\"rows\":5,\"generation\":99}]}",
                "guard is above"),
            Fault.on(
                "rows-left",
                "/count",
                200,
                "{\"results\":[{\"rows\":5,\"generation\":2}]}",
                "found 5 rows"),
            Fault.on("huge", "/count", 200, " ".repeat(9 << 20), "over 8 MiB"),
            Fault.on("broken", "/erase", 500, "", "answered 500"),
            new Fault("endless", "does not fall", (path, honest) -> neverDone(honest.get())),
            new Fault("locked", "token", (path, honest) -> new MemoryService.Reply(401, "")),
            Fault.on(
                "forgetful",
                "/state",
                200,
                "{\"protocol\":1,\"level\":\"fenced\",\"mark\":\"\",\"progress\":\"\"}",
                "mark"))) {
      stage.join(fault.store);
      errors.put(fault.store, fault.error);
      faults.put(fault.store, fault.tampering);
    }
    stage.join("sound");
    cluster.awaitComplete(cluster.erase("before"));
    faults.forEach((store, tampering) -> stage.service(store).tampering = tampering);
    stage.add(0, "absent", "http://127.0.0.1:" + PortLane.findFree(ServiceStage.topology(0)));
    errors.put("absent", "could not connect");
    try {
      // Only a look at its mark gives this one away.
      soon()
          .until(
              () ->
                  cluster.look("/v1/stores").items().stream()
                      .anyMatch(
                          store ->
                              store.get("name").asText().equals("forgetful")
                                  && store.get("state").asText().equals("faulty")));
      String id = cluster.erase("fay");
      errors.forEach((store, error) -> stage.awaitError(id, store, error));
      assertThat(cluster.erasure(id).get("pending_stores"))
          .map(JsonNode::asText)
          .containsExactlyInAnyOrderElementsOf(errors.keySet());
      assertThat(cluster.erasure(id).toString()).doesNotContain("example.com");
      assertThat(elsewhere.calls).hasValue(0);
      assertThat(stage.verdict("hub-0", "hangs", "fay", 1)).isEqualTo("erased");
    } finally {
      faults
          .keySet()
          .forEach(store -> stage.service(store).tampering = (path, honest) -> honest.get());
      mended.countDown();
      stage.service("absent");
      assertThat(stage.add(4, "absent", stage.url("absent"))).contains("--new-address");
      stage.add(0, "absent", stage.url("absent"), "--new-address");
    }
    cluster.awaitComplete(cluster.erase("fay"));
  }

  @Test
  void onlyAHubSpeaksForAServiceAndItSpeaksForNoOtherStore() throws IOException {
    stage.join("spoken");
    soon().until(() -> confirm("hub-0", "spoken-0"), Status.Code.OK::equals);
    assertThat(confirm("ledger-0", "spoken-0")).isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(confirm("hub-0", "ledger-0")).isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(confirm("hub-0", "hub-1")).isEqualTo(Status.Code.PERMISSION_DENIED);
  }

  /** Sends a receipt that no incarnation has made. */
  private Status.Code confirm(String caller, String node) {
    ManagedChannel channel =
        Channels.peer(cluster.layout.config(caller), cluster.layout.spec("authority-0").rpc());
    try {
      Incarnation.Builder from = Incarnation.newBuilder().setNode(node).setShards(1).setShard(0);
      ParticipationGrpc.newBlockingStub(channel)
          .confirm(Receipt.newBuilder().setFrom(from).build());
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    } finally {
      channel.shutdownNow();
    }
  }

  private record Fault(String store, String error, MemoryService.Tampering tampering) {
    static Fault on(String store, String call, int status, String body, String error) {
      return new Fault(
          store,
          error,
          (path, honest) ->
              path.equals(call) ? new MemoryService.Reply(status, body) : honest.get());
    }
  }

  private static MemoryService.Reply neverDone(MemoryService.Reply honest) {
    String body =
        honest.body().replace("\"done\"", "\"more\"").replace("\"removed\":0", "\"removed\":99999");
    return new MemoryService.Reply(honest.status(), body);
  }

  private static MemoryService.Reply hang(CountDownLatch until) {
    Uninterruptibles.awaitUninterruptibly(until);
    return new MemoryService.Reply(500, "");
  }

  @Test
  void anExportGoesThroughWhicheverHubReachesTheService() throws IOException {
    stage.join("one-sided").write("gus", 1, () -> {});
    for (String hub : stage.hubs) {
      Path file = Hubs.storesFolder(cluster.layout.spec(hub)).resolve("one-sided.json");
      Path aside = Files.move(file, file.resolveSibling("aside"));
      try {
        assertThat(
                cluster
                    .send(
                        "authority-0",
                        cluster.tokens.operator(),
                        "GET",
                        "/v1/subjects/gus/export",
                        "")
                    .expect(200)
                    .body())
            .contains("one-sided");
      } finally {
        Files.move(aside, file);
      }
    }
  }

  @Test
  void aHubThatAloneCannotReachAServiceHandsItOver() throws IOException {
    stage.join("walled");
    cluster.operate("POST", "/v1/stores/walled/move", Map.of("hub", "hub-0")).expect(200);
    Path file = Hubs.storesFolder(cluster.layout.spec("hub-0")).resolve("walled.json");
    Path aside = Files.move(file, file.resolveSibling("aside"));
    try {
      cluster.awaitComplete(cluster.erase("hal"));
    } finally {
      Files.move(aside, file);
    }
    soon().until(() -> stage.sweepersOf("walled"), List.of("hub-0")::equals);
  }

  private void dateRows(String store, String erasure, String age) throws IOException {
    stage.command(
        0, "store", "reopened-rows", store, erasure, age, "--reason", "Looked at", "--yes");
  }
}
