package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.HeldException;
import dev.cenotaph.system.TestCluster.Answer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Legal holds, and the intake and list around them, on real processes. */
class HoldsTest extends SharedCluster {
  @Test
  void aHeldRequestTouchesNothingAndStartsWhenTheLastHoldIsLifted() throws IOException {
    cluster.put("ledger-0", "ann", 1, "before").expect(200);
    String first = hold("ann", "Case 1");
    assertThat(hold("twin", "Case 1")).isNotEqualTo(hold("twin", "Case 1"));
    assertThat(cli(0, "hold", "place", "ann", "--reason", "Case 2")).contains("until it is lifted");

    Answer held = post("/v1/erasures", Map.of("subject", "ann", "ticket", "T-1")).expect(423);
    String id = held.text("id");
    assertThat(held.json().at("/request/holds/1/reason").asText()).isEqualTo("Case 2");
    assertThat(post("/v1/erasures", Map.of("subject", "ann")).expect(423).text("id")).isEqualTo(id);
    assertThat(cluster.audit("ann", "erasure_held")).hasSize(1);
    assertThat(cli(0, "status", "ann")).contains("is held; nothing is erased", "Case 1");
    try (CenotaphClient client = cluster.client(cluster.tokens.operator())) {
      assertThatThrownBy(() -> client.authority().erase("ann").join())
          .hasCauseInstanceOf(HeldException.class);
      assertThatThrownBy(() -> client.authority().erase("ann", 1).join())
          .hasCauseInstanceOf(HeldException.class);
    }

    post("/v1/holds/" + first + "/lift", Map.of()).expect(200);
    cluster.put("ledger-0", "ann", 1, "during").expect(200);
    assertThat(cluster.count("ledger-0", "ann")).isEqualTo(2);
    assertThat(cluster.erasure(id).get("state").asText()).isEqualTo("held");
    String second = cluster.look("/v1/holds?subject=ann").items().get(0).get("id").asText();
    assertThat(cli(0, "hold", "lift", second, "--yes")).contains("has started");
    cluster.put("ledger-0", "ann", 1, "after").expect(409);

    JsonNode erasure = cluster.awaitComplete(id);
    assertThat(erasure.get("request_id").asText()).isEqualTo(id);
    assertThat(erasure.get("ticket").asText()).isEqualTo("T-1");
    assertThat(erasure.get("due_at")).isEqualTo(held.json().at("/request/due_at"));
    assertThat(cluster.count("ledger-0", "ann")).isZero();
    assertThat(cluster.audit("ann", "hold_lifted")).hasSize(2);
    assertThat(post("/v1/erasures/" + id + "/cancel", Map.of()).expect(409).text("reason"))
        .isEqualTo("erased");
    assertThat(cli(4, "hold", "place", "ann", "--reason", "Late")).contains("already erased");
    assertThat(cluster.audit("ann", "hold_placed")).hasSize(2);
  }

  @Test
  void aCancelledRequestNeverStartsAndCanBeMadeAgain() throws IOException {
    String hold = hold("bob", "Case 3");
    String id = post("/v1/erasures", Map.of("subject", "bob")).expect(423).text("id");
    assertThat(cli(0, "cancel", id)).contains("bob is not erased");
    post("/v1/holds/" + hold + "/lift", Map.of()).expect(200);

    assertThat(cluster.erasure(id).get("state").asText()).isEqualTo("cancelled");
    cluster.put("ledger-0", "bob", 1, "still-here").expect(200);
    assertThat(cluster.audit("bob", "erasure_cancelled")).hasSize(1);
    cluster.awaitComplete(cluster.erase("bob"));
    assertThat(cli(0, "erasures", "--subject", "bob")).contains("cancelled", "complete");
  }

  @Test
  void aHoldRacingAnErasureHasExactlyOneWinner() {
    String token = cluster.tokens.operator();
    for (int i = 0; i < 100; i++) {
      String body = "{\"subject\": \"racer-" + i + "\"";
      String holdNode = "authority-" + i % 3;
      CompletableFuture<Answer> hold =
          CompletableFuture.supplyAsync(
              () ->
                  cluster.send(
                      holdNode, token, "POST", "/v1/holds", body + ", \"reason\": \"r\"}"));
      Answer erasure =
          cluster.send("authority-" + i / 3 % 3, token, "POST", "/v1/erasures", body + "}");
      // After a 503 the outcome is unknown, and either may have won.
      assertThat(List.of(hold.join().status(), erasure.status()))
          .isNotIn(List.of(201, 202), List.of(409, 423));
      boolean erased = cluster.look("/v1/subjects/racer-" + i).json().get("erased").asBoolean();
      assertThat(cluster.look("/v1/holds?subject=racer-" + i).items()).hasSize(erased ? 0 : 1);
    }
  }

  @Test
  void aHoldExpiresUnderANewLeader() throws IOException {
    cluster.put("ledger-0", "cy", 1, "row").expect(200);
    String leader = new HttpApi(cluster.layout.cluster(), cluster.tokens.operator()).leader();
    String lasting = hold("cy", "Until the leader is gone");
    String id = post("/v1/erasures", Map.of("subject", "cy")).expect(423).text("id");
    String expiry = Instant.now().plusSeconds(4).toString();
    post("/v1/holds", Map.of("subject", "cy", "reason", "Brief", "expires_at", expiry)).expect(201);
    post("/v1/holds/" + lasting + "/lift", Map.of()).expect(200);
    cluster.node(leader).kill();

    cluster.awaitCount("ledger-0", "cy", 0);
    assertThat(Instant.now()).isAfter(Instant.parse(expiry));
    cluster.restart(leader);
    cluster.awaitComplete(id);
    soon().until(() -> cluster.audit("cy", "hold_expired").size() == 1);
  }

  @Test
  void aBatchGivesAResultForEachSubjectAndIsListedByTicketAndRisk() {
    cluster.erase("old");
    hold("kept", "Case 4");
    Map<String, ?> batch =
        Map.of(
            "subjects", List.of("new", "old", "kept", "new", "other"),
            "ticket", "DSAR 7/ü",
            "due_at", Instant.now().plus(Duration.ofDays(2)).toString());
    JsonNode first = post("/v1/erasures/batch", batch).expect(207).json();
    assertThat(first.findValuesAsText("result"))
        .containsExactly("new", "already_erased", "held", "already_erased", "new");
    assertThat(post("/v1/erasures/batch", batch).expect(207).json().findValuesAsText("id"))
        .isEqualTo(first.findValuesAsText("id"));
    first.findValuesAsText("id").stream()
        .filter(id -> !id.startsWith("h"))
        .forEach(cluster::awaitComplete);

    String ticket = "/v1/erasures?ticket=DSAR+7%2F%C3%BC";
    assertThat(subjects(ticket + "&limit=1")).containsExactly("kept", "other", "new");
    assertThat(subjects(ticket + "&state=complete")).containsExactly("other", "new");
    assertThat(subjects(ticket + "&older_than_s=3600")).isEmpty();
    assertThat(subjects(ticket + "&newer_than_s=3600")).hasSize(3);
    assertThat(subjects("/v1/erasures?at_risk=true")).containsExactly("kept");
    assertThat(cluster.look("/v1/erasures/counts").text("at_risk")).isEqualTo("1");
  }

  @Test
  void aPreviewPointsOutATypoAndAHold() {
    cluster.put("ledger-0", "dee", 1, "row").expect(200);
    cluster.awaitCount("copy-0", "dee", 1);
    hold("dee", "Case 5");
    List<JsonNode> previews =
        post("/v1/previews", Map.of("subjects", List.of("dee", "dea"))).items();
    assertThat(previews.get(0).get("rows").asInt()).isEqualTo(2);
    assertThat(previews.get(0).get("warnings")).hasToString("[\"held\"]");
    assertThat(previews.get(1).get("warnings")).hasToString("[\"not_found\"]");
  }

  private List<String> subjects(String path) {
    List<String> subjects = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = cluster.look(path + "&cursor=" + cursor).expect(200).json();
      subjects.addAll(page.findValuesAsText("subject"));
      cursor = page.get("next").textValue();
    }
    return subjects;
  }

  private String hold(String subject, String reason) {
    return post("/v1/holds", Map.of("subject", subject, "reason", reason)).expect(201).text("id");
  }

  private Answer post(String path, Map<String, ?> body) {
    return cluster.operate("POST", path, body);
  }

  private String cli(int exitCode, String... arguments) throws IOException {
    return Hosts.command(Map.of(), exitCode, cluster.layout.dir(), arguments);
  }
}
