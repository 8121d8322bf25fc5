package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.levels.Levels;
import java.io.IOException;
import java.nio.file.Path;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the OpenAPI file that the nodes serve against their routes and their real answers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OpenApiTest {
  private static final String AUTHORITY = "authority-0";
  private static final String ROW = "/v1/subjects/ann/rows/k";

  private TestCluster cluster;
  private ApiFile api;

  @BeforeAll
  void up(@TempDir Path dir) throws IOException {
    List<StoreSpec> stores =
        List.of(
            new StoreSpec("search", StoreKind.SEARCH, 1, null),
            new StoreSpec("jobs", StoreKind.QUEUE, 1, null));
    cluster = TestCluster.up(dir, new Topology(3, stores));
    api = new ApiFile(cluster);
  }

  @AfterAll
  void down() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"authority-0, authority", "jobs-0, store"})
  void theFileListsExactlyTheRegisteredRoutes(String node, String tag) {
    Set<String> registered = new TreeSet<>();
    cluster
        .send(node, cluster.tokens.auditor(), "GET", "/v1/routes", "")
        .items()
        .forEach(route -> registered.add(route.asText()));
    assertThat(api.operations(tag))
        .filteredOn(operation -> !api.roles(operation).isEmpty())
        .containsExactlyInAnyOrderElementsOf(registered);
  }

  @ParameterizedTest
  @CsvSource({"authority-0, authority", "jobs-0, store"})
  void rolesThatTheFileLeavesOutAreTurnedAway(String node, String tag) {
    Map<String, String> tokens =
        Map.of(
            "operator", cluster.tokens.operator(),
            "auditor", cluster.tokens.auditor(),
            "writer", cluster.tokens.writer());
    for (String operation : api.operations(tag)) {
      List<String> roles = api.roles(operation);
      String call = operation.replaceAll("\\{\\w+}", "1");
      ask(node, "", call, "").expect(roles.isEmpty() ? 200 : 401);
      tokens.keySet().stream()
          .filter(role -> !roles.isEmpty() && !roles.contains(role))
          .forEach(role -> ask(node, tokens.get(role), call, "").expect(403));
    }
  }

  @Test
  void everyOperationAnswersAsTheFileSays() {
    useStores();
    eraseAndProve();
    holdAndCancel();
    brake();
    administer();
    rebalance();
    // MovedCopiesTest checks the calls that need another node.
    // These need a lost log, a store that has ids in other spellings, one with three copies, and
    // nodes laid out by the command line. LostCopyTest and RaisedCopiesTest check the write-off and
    // the raise against the file.
    // ServiceTest checks the calls that need hubs, and AuthorityMembersTest those that change the
    // members.
    assertThat(api.neverSucceeded())
        .containsExactly(
            "GET /v1/stores/{store}/objects/{file}",
            "POST /v1/accept-loss",
            "POST /v1/authority/members",
            "POST /v1/authority/members/{node}/remove",
            "POST /v1/erasures/{id}/attest",
            "POST /v1/erasures/{id}/delete-newer-rows",
            "POST /v1/erasures/{id}/other-subjects",
            "POST /v1/erasures/{id}/reopened-rows",
            "POST /v1/nodes/{node}/destroyed",
            "POST /v1/nodes/{node}/drain",
            "POST /v1/nodes/{node}/write-off",
            "POST /v1/resolve",
            "POST /v1/stores",
            "POST /v1/stores/{store}/copies",
            "POST /v1/stores/{store}/deletes",
            "POST /v1/stores/{store}/downloads",
            "POST /v1/stores/{store}/fence",
            "POST /v1/stores/{store}/gate",
            "POST /v1/stores/{store}/host",
            "POST /v1/stores/{store}/level",
            "POST /v1/stores/{store}/lists",
            "POST /v1/stores/{store}/move",
            "POST /v1/stores/{store}/nodes",
            "POST /v1/stores/{store}/screen",
            "POST /v1/stores/{store}/uploads",
            "POST /v1/stores/{store}/vouch");
  }

  private void brake() {
    String second =
        post("/v1/tokens", Map.of("name", "pia", "role", "operator"), 201).text("token");
    post("/v1/policy", Map.of("grace_s", 3600, "approve_above", 0), 200);
    post("/v1/erasures/check", Map.of("subjects", List.of("ann"), "list_key", "k"), 200);
    post("/v1/erasures/check", Map.of("subjects", List.of("ann"), "list_key", "k"), 200);
    post("/v1/tokens", Map.of("name", "quinn", "role", "operator"), 201);
    String request =
        "/v1/erasures/" + post("/v1/erasures", Map.of("subject", "di"), 423).text("id");
    post(
        "/v1/erasures/batch",
        Map.of("subjects", List.of("ed"), "batch_key", "k", "subjects_to_follow", 0),
        207);
    post(request + "/due-date", Map.of("due_at", "2999-01-01T00:00:00Z", "reason", "Complex"), 200);
    get("/v1/batches", "/v1/batches/b1", "/v1/batches/b1/requests", "/v1/erasures?state=waiting");
    post("/v1/policy", Map.of("grace_s", 1), 202);
    post("/v1/policy/proposals/p1/cancel", Map.of(), 200);
    post("/v1/policy", Map.of("grace_s", 0, "no_approval", true), 202);
    get("/v1/policy");
    for (String path :
        List.of(request, "/v1/batches/b2", "/v1/tokens/quinn", "/v1/policy/proposals/p2")) {
      post(path + "/approve", Map.of(), 409);
      ask(AUTHORITY, second, "POST " + path + "/approve", "").expect(200);
    }
    post("/v1/batches/b2/cancel", Map.of(), 200);
  }

  private void rebalance() {
    post("/v1/stores/jobs/rebalance", Map.of("preview", true), 200);
    post("/v1/stores/jobs/rebuild-after", Map.of("seconds", 0), 200);
    post("/v1/stores/jobs/abandon-moves", Map.of(), 200);
    post("/v1/nodes/jobs-0/drain", Map.of("preview", true), 409);
    post("/v1/nodes/jobs-7/drain", Map.of("preview", true), 404);
    get("/v1/moves");
    post("/v1/stores/jobs/split", Map.of("preview", true), 200);
    post("/v1/stores/jobs/split", Map.of(), 400);
    post("/v1/stores/jobs/split", Map.of("from_shards", 7), 409);
    post("/v1/stores/nothing/split", Map.of("from_shards", 1), 404);
    post("/v1/stores/jobs/abandon-split", Map.of(), 200);
    get("/v1/splits");
  }

  private void useStores() {
    for (String node : List.of("search-0", "jobs-0")) {
      write(node, "PUT " + ROW, "hello", 200);
      write(node, "GET /v1/subjects/ann/rows", "", 200);
      write(node, "GET /v1/subjects/ann/count", "", 200);
      write(node, "GET /v1/rows", "", 200);
    }
    write("search-0", "GET " + ROW, "", 200);
    write("search-0", "GET /v1/search?q=hello", "", 200);
    write("search-0", "DELETE " + ROW, "", 200);
    String batch =
        "{\"writes\": [{\"subject\": \"ann\", \"generation\": 1, \"key\": \"k\", \"delete\": true}]}";
    write("search-0", "POST /v1/writes", batch, 200);
    write("search-0", "POST /v1/writes", batch.replace("1", "9"), 207);
    String job =
        write("jobs-0", "POST /v1/jobs/take", "{\"max\": 1}", 200)
            .items()
            .get(0)
            .get("id")
            .asText();
    write("jobs-0", "POST /v1/jobs/" + job + "/ack", "", 200);
    write("jobs-0", "GET /v1/jobs/dead", "", 200);
    for (String call : List.of("GET /v1/status", "POST /v1/backup", "POST /v1/scrub")) {
      ask("jobs-0", cluster.tokens.operator(), call, "").expect(200);
    }
    ask("jobs-0", cluster.tokens.operator(), "POST /v1/accept-loss", "").expect(409);
  }

  private void eraseAndProve() {
    get("/v1/subjects/ann", "/v1/subjects/ann/preview", "/v1/subjects/ann/export");
    get("/v1/subjects/ann/export?format=html");
    post("/v1/previews", Map.of("subjects", List.of("ann")), 200);
    String id = post("/v1/erasures", Map.of("subject", "ann", "ticket", "T-1"), 202).text("id");
    cluster.awaitComplete(id);
    write("search-0", "PUT " + ROW, "late", 409);
    get("/v1/erasures", "/v1/erasures/counts", "/v1/erasures/" + id, "/v1/audit");
    get("/v1/erasures/" + id + "/certificate", "/v1/erasures/" + id + "/certificate?format=html");
    String report = "/v1/reports/" + YearMonth.now(ZoneOffset.UTC);
    get("/v1/erasures/" + id + "/certificates", report, report + "?format=csv");
    get("/v1/audit/export", "/v1/audit/checkpoint", "/v1/public-key");
    post("/v1/subjects/ann/recheck", Map.of(), 200);
    post("/v1/purge", Map.of(), 202);
    get("/v1/purge");
    post("/v1/subjects/ann/reopen", Map.of(), 200);
    post("/v1/erasures/batch", Map.of("subjects", List.of("bob")), 202);
  }

  private void holdAndCancel() {
    String hold = post("/v1/holds", Map.of("subject", "cy", "reason", "Case 7"), 201).text("id");
    String request = post("/v1/erasures", Map.of("subject", "cy"), 423).text("id");
    post("/v1/erasures/batch", Map.of("subjects", List.of("cy", "bob")), 207);
    get("/v1/holds/counts");
    get("/v1/holds", "/v1/holds/" + hold, "/v1/erasures/" + request, "/v1/erasures");
    post("/v1/erasures/" + request + "/cancel", Map.of(), 200);
    post("/v1/holds/confirm", Map.of(), 200);
    post("/v1/holds/" + hold + "/lift", Map.of(), 200);
  }

  private void administer() {
    post("/v1/tokens", Map.of("name", "dana", "role", "auditor"), 201);
    post("/v1/tokens/dana/revoke", Map.of(), 200);
    post("/v1/public-key/rotate", Map.of(), 200);
    get("/v1/upgrade", "/v1/authority/members");
    post("/v1/upgrade", Map.of("level", Levels.NEWEST), 200);
    post("/v1/upgrade", Map.of("level", Levels.NEWEST + 1), 409);
    post("/v1/backup", Map.of(), 200);
    post(
        "/v1/csv/write",
        Map.of("columns", List.of("subject", "erasure_id"), "rows", List.of()),
        200);
    ask(AUTHORITY, cluster.tokens.operator(), "POST /v1/csv/read", "subject\nann\nann\n1.2E+11\n")
        .expect(200);
    get("/readyz", "/metrics", "/openapi.yaml", "/v1/routes", "/v1/cluster", "/v1/me");
    get("/v1/shards", "/v1/shards?store=jobs", "/v1/nodes", "/v1/health");
    get("/v1/tokens", "/v1/stores", "/v1/alerts", "/v1/webhooks", "/v1/archive");

    // A stopped store keeps the erasure partial, and so open to a retry.
    cluster.node("search-0").kill();
    post("/v1/erasures/" + cluster.erase("eve") + "/retry", Map.of(), 202);
    for (String verb : List.of("pause", "resume", "retry")) {
      post("/v1/stores/search/" + verb, Map.of(), 200);
    }
    post("/v1/stores/search/limit", Map.of("rows_per_s", 100), 200);
    post("/v1/stores/search/lease", Collections.singletonMap("seconds", null), 200);
    post("/v1/stores/search/retire", Map.of("reason", "Switched off"), 200);
    get("/v1/audit");
  }

  private void get(String... paths) {
    for (String path : paths) {
      ask(AUTHORITY, cluster.tokens.operator(), "GET " + path, "").expect(200);
    }
  }

  private TestCluster.Answer post(String path, Map<String, ?> body, int status) {
    JsonNode json = Json.MAPPER.valueToTree(body);
    if (!body.isEmpty()) {
      api.checkRequest("POST " + path, json);
    }
    String text = body.isEmpty() ? "" : json.toString();
    return ask(AUTHORITY, cluster.tokens.operator(), "POST " + path, text).expect(status);
  }

  private TestCluster.Answer write(String node, String call, String body, int status) {
    return ask(node, cluster.tokens.writer(), call, body, "Cenotaph-Generation", "1")
        .expect(status);
  }

  private TestCluster.Answer ask(
      String node, String token, String call, String body, String... headers) {
    int space = call.indexOf(' ');
    TestCluster.Answer answer =
        cluster.send(
            node, token, call.substring(0, space), call.substring(space + 1), body, headers);
    api.checkAnswer(call, answer);
    return answer;
  }
}
