package dev.cenotaph.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.zaxxer.hikari.HikariDataSource;
import java.io.File;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs sdk/fence-cases.json. The Python library's test_fence_cases.py describes it. */
class FenceCasesTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String BEGIN =
      "[{\"erase\": [], \"local\": {\"epoch\": 2, \"guarded\": 5}}, {\"fence\": \"local\"}]";

  private OpenGate hub;
  private Shop shop;

  static List<Arguments> cases() throws IOException {
    List<Arguments> all = new ArrayList<>();
    for (JsonNode one : JSON.readTree(new File("../fence-cases.json"))) {
      for (Server server : Server.values()) {
        String name = server.name().toLowerCase(Locale.ROOT);
        if (one.path("not_for").valueStream().noneMatch(left -> left.asText().equals(name))) {
          all.add(Arguments.of(Named.of(one.get("name").asText(), one), server));
        }
      }
    }
    return all;
  }

  @ParameterizedTest
  @MethodSource("cases")
  @Execution(ExecutionMode.CONCURRENT)
  void holds(JsonNode one, Server server) throws Exception {
    HikariDataSource pool = server.newDatabase(6);
    try (Connection first = pool.getConnection()) {
      for (JsonNode statement : one.path("before")) {
        run(first, statement.asText());
      }
      pool.getHikariPoolMXBean().softEvictConnections();
    }
    try (OpenGate gate = new OpenGate();
        Shop opened = new Shop(server, gate.port(), pool)) {
      gate.judges = true;
      hub = gate;
      shop = opened;
      play(JSON.readTree(BEGIN), null);
      play(one.get("steps"), null);
    }
  }

  private void play(JsonNode steps, Connection tx) throws Exception {
    for (JsonNode step : steps) {
      String verb = step.fieldNames().next();
      Object got;
      try {
        got = act(verb, step.get(verb), step, tx);
      } catch (RefusedException e) {
        got = "refused";
      } catch (UnavailableException e) {
        got = "unavailable";
      }
      assertThat(got)
          .as("%s", step)
          .hasToString(step.path("gives").asText(verb.equals("erase") ? "200" : ""));
    }
  }

  private Object act(String verb, JsonNode what, JsonNode step, Connection tx) throws Exception {
    String text = what.asText();
    switch (verb) {
      case "hub" -> say(named(what));
      case "own" -> run(tx, text);
      case "sql" -> shop.execute(text);
      case "fence" -> soon(() -> shop.service.isLocal() == text.equals("local"));
      case "audited" -> soon(() -> hub.recorded.size() == what.asInt());
      case "vouches" -> {
        int wanted = hub.vouches.get() + what.asInt();
        soon(() -> hub.vouches.get() >= wanted);
      }
      case "erase" -> {
        return erase(what, step);
      }
      case "write" -> {
        return write(text, step);
      }
      case "read" -> {
        Reading<Long> reading = shop.service.read(text, same -> shop.count(same, text));
        return reading.erased() ? "erased" : reading.value();
      }
      case "stored" -> {
        return shop.stored(text);
      }
      case "count" -> {
        JsonNode answer = shop.call("count", Map.of("subjects", List.of(text)));
        return answer.at(answer.has("unlisted") ? "/unlisted/0" : "/results/0/rows").asText();
      }
      default -> throw new IllegalArgumentException(verb);
    }
    return "";
  }

  private void say(JsonNode says) {
    hub.generation = says.path("generation").asLong(hub.generation);
    hub.down = says.has("status") ? says.get("status").asInt() != 200 : hub.down;
    hub.vouchStatus = says.path("vouch_status").asInt(hub.vouchStatus);
    hub.vouch = hub.vouch.deepCopy().setAll((ObjectNode) says);
  }

  private int erase(JsonNode subjects, JsonNode step) throws IOException {
    ObjectNode call = JSON.createObjectNode().put("progress", "").put("limit", 100);
    call.put("mark", UUID.randomUUID().toString())
        .set("expect", shop.call("state", null).get("mark"));
    var targets = call.putArray("targets");
    subjects.forEach(one -> targets.addObject().put("generation", 2).set("subject", one));
    if (step.has("local")) {
      call.set("local", named(step.get("local")));
    }
    JsonNode answer = shop.call("erase", call);
    if (step.has("guard")) {
      assertThat(answer.at("/results/0/guard")).isEqualTo(step.get("guard"));
    }
    return answer.get("http").asInt();
  }

  private String write(String subject, JsonNode step) throws Exception {
    try (Connection tx = shop.pool.getConnection()) {
      tx.setAutoCommit(false);
      FencedTransaction fenced = shop.service.join(tx);
      fenced.write(subject, step.path("generation").asLong(1));
      play(step.path("during"), tx);
      shop.fill(tx, subject);
      fenced.commit();
    }
    return "written";
  }

  private JsonNode named(JsonNode fields) throws IOException {
    return fields.path("server").asText().equals("own")
        ? fields.<ObjectNode>deepCopy().set("server", shop.call("state", null).at("/local/server"))
        : fields;
  }

  private static void run(Connection tx, String sql) throws SQLException {
    try (Statement statement = tx.createStatement()) {
      statement.execute(sql);
    }
  }

  private static void soon(Callable<Boolean> holds) {
    await().pollDelay(Duration.ZERO).atMost(Duration.ofMinutes(2)).until(holds);
  }
}
