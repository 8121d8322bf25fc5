package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.system.MemoryService.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** A cluster with two hubs and a webhook. Each test's services are retired after it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class WeakerServicesFixture {
  static final Reply NO_SUCH_CALL = new Reply(404, "");

  Receiver receiver;
  ServiceStage stage;
  TestCluster cluster;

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

  static Reply results(JsonNode asked, Function<JsonNode, Object> result) {
    return Reply.of(Map.of("results", asked.valueStream().map(result).toList()));
  }

  /** It has a number of rows for each subject, and no guard, mark or progress. */
  static ServiceServer.Routes counted(Map<String, Integer> rows) {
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

  static ServiceServer.Routes attested(Function<JsonNode, Object> result, String... needs) {
    return (path, body) ->
        switch (path) {
          case "/state" -> Reply.of(Map.of("protocol", 1, "level", "attested", "needs", needs));
          case "/erase" -> results(body.get("targets"), result);
          default -> NO_SUCH_CALL;
        };
  }

  JsonNode await(String id, String pointer, String value) {
    return soon().until(() -> cluster.erasure(id), now -> now.at(pointer).asText().equals(value));
  }

  JsonNode certificate(String id) {
    return cluster.look("/v1/erasures/" + id + "/certificate").expect(200).json();
  }

  void awaitWebhook(String type, String id) {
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

  Browser signedIn(Path files, String route) {
    String home = cluster.layout.spec("authority-0").http();
    Browser browser = new Browser(files);
    browser.open(home);
    browser.fill("Token", cluster.tokens.operator() + Keys.ENTER);
    browser.awaitText("Sign out");
    browser.open(home + "/console/#/" + route);
    return browser;
  }
}
