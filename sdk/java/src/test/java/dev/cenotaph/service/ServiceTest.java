package dev.cenotaph.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ServiceTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @ParameterizedTest
  @EnumSource
  void aWriteCostsOneStatementAndItsLastCheckAnother(Server server) throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port());
        Connection tx = shop.pool.getConnection()) {
      shop.turnLocal();
      AtomicInteger statements = new AtomicInteger();
      Connection counted =
          (Connection)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Connection.class},
                  (proxy, method, arguments) -> {
                    statements.addAndGet(method.getName().endsWith("Statement") ? 1 : 0);
                    return method.invoke(tx, arguments);
                  });
      tx.setAutoCommit(false);
      List<Integer> costs = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        FencedTransaction fenced = shop.service.join(counted);
        fenced.write("ann", 1);
        fenced.commit();
        costs.add(statements.getAndSet(0));
      }

      assertThat(costs)
          .isEqualTo(server == Server.POSTGRESQL ? List.of(2, 2, 2, 2) : List.of(4, 2, 2, 2));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aServerThatHasRestartedIsNotTrustedUntilAHubAnswers(Server server) throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port())) {
      shop.turnLocal();
      gate.down = true;
      shop.write("ann", 1);

      // No look can come between the restart and the write.
      shop.service.close();
      Thread.sleep(2000);
      server.restart();
      shop.pool.getHikariPoolMXBean().softEvictConnections();
      assertThat(shop.service.isLocal()).isTrue();
      assertThatThrownBy(() -> shop.write("ann", 1)).isInstanceOf(UnavailableException.class);
      assertThatThrownBy(() -> shop.shown("ann")).isInstanceOf(UnavailableException.class);
      gate.down = false;
      shop.write("ann", 1);
      assertThat(shop.shown("ann")).isEqualTo(4);
    }
  }

  @Test
  void aRefusalIsAuditedEvenIfTheWriterHoldsTheOnlyConnection() throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(Server.POSTGRESQL, gate.port(), 1)) {
      shop.turnLocal();
      gate.down = true;
      shop.erase(0, "ann");

      assertThatThrownBy(() -> shop.write("ann", 1)).hasMessageEndingWith("erased");
      assertThatThrownBy(() -> shop.write("ann", 2)).hasMessageEndingWith("erased");
      gate.down = false;
      await().atMost(PATIENCE).until(() -> gate.recorded.equals(List.of("ann", "ann")));
    }
  }

  @Test
  void autocommitAndBadIdsAreRefused() throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(Server.POSTGRESQL, gate.port());
        Connection connection = shop.pool.getConnection()) {
      assertThatThrownBy(() -> shop.service.join(connection)).hasMessageContaining("autocommit");
      assertThatThrownBy(() -> shop.write(Guards.EPOCH, 1)).hasMessageContaining("no space");
      assertThatThrownBy(() -> shop.shown("")).hasMessageContaining("no space");
      assertThat(shop.call("count", Map.of("subjects", List.of(7))).path("http").asInt())
          .isEqualTo(400);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aReopenedSubjectGetsNeitherItsOldRowsNorStrayOnes(Server server) throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port())) {
      shop.turnLocal();
      shop.write("ann", 1);
      shop.erase(0, "ann");
      gate.generation = 3;
      assertThat(shop.service.read("ann", tx -> 1)).isEqualTo(new Reading<>(3, false, null));

      assertThatThrownBy(() -> shop.write("ann", 3)).hasMessageContaining("try again");
      await().atMost(PATIENCE).until(() -> shop.stored("ann") == 0);
      shop.write("ann", 3);
      assertThat(shop.shown("ann")).isEqualTo(2);
      assertThatThrownBy(() -> shop.write("ann", 1)).hasMessageEndingWith("stale_generation");

      shop.execute("INSERT INTO notes VALUES ('restored', 'ann')");
      assertThatThrownBy(() -> shop.shown("ann")).hasMessageContaining("acceptRows");
      assertThatThrownBy(() -> shop.write("ann", 3)).hasMessageContaining("acceptRows");
      shop.service.acceptRows("ann");
      assertThat(shop.shown("ann")).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyTableIsCountedKeptOrListed(Server server) throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port())) {
      Map<String, Object> ann = Map.of("subjects", List.of("ann"));
      shop.execute("CREATE TABLE flyway_schema_history (id INT)");
      shop.execute("INSERT INTO ledger VALUES ('1', 'ann')");
      assertThat(shop.call("count", ann).at("/results/0/retained/0/why").asText())
          .isEqualTo("Tax law");
      assertThatThrownBy(() -> shop.write("ann", 3)).hasMessageContaining("kept rows from before");

      shop.execute("CREATE TABLE letters (customer TEXT)");
      assertThat(shop.call("count", ann).path("unlisted")).hasToString("[\"letters\"]");
    }
  }

  @Test
  void keptRowsGoOnlyWhenAHubSaysSo() throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(Server.POSTGRESQL, gate.port())) {
      shop.execute("INSERT INTO ledger VALUES ('due', 'ann'), ('later', 'ann')");
      shop.erase(10, "ann");
      Map<String, Object> ann = Map.of("subjects", List.of("ann"));
      JsonNode kept = shop.call("count", ann).at("/results/0/retained/0");
      assertThat(kept.path("rows").asInt()).isEqualTo(2);
      assertThat(kept.path("until").asText()).isEqualTo("2040-01-01T00:00:00Z");

      var target = Map.of("subject", "ann", "generation", 2, "expire", true);
      String mark = shop.call("state", null).path("mark").asText();
      shop.call(
          "erase",
          Map.of(
              "expect",
              mark,
              "mark",
              "next",
              "progress",
              "",
              "limit",
              10,
              "targets",
              List.of(target)));
      assertThat(shop.call("count", ann).at("/results/0/retained/0/rows").asInt()).isOne();
    }
  }

  @Test
  void aTableIsReadOnlyIfAStatementTakesRowsFromIt() {
    for (String query :
        List.of(
            "SELECT count(*) FROM orders o, `notes` AS n",
            "SELECT (SELECT count(*) FROM orders) + (SELECT count(*) FROM\nnotes)",
            "SELECT count(*) FROM (SELECT id, customer FROM orders) o, notes",
            "SELECT count(*) FROM (orders JOIN notes ON orders.id = notes.id)")) {
      assertThat(Statements.tablesIn(query)).as(query).containsExactly("notes", "orders");
    }
    for (String query :
        List.of(
            "SELECT count(*) FROM orders -- and later from notes",
            "SELECT count(*) FROM orders /* join notes */ WHERE id <> 'from notes'",
            "SELECT count(*) FROM (SELECT id, id AS notes FROM orders ORDER BY id, notes) o",
            "WITH notes AS (SELECT id FROM orders) SELECT count(*) FROM notes",
            "WITH notes (n, m) AS (SELECT id, id FROM orders) SELECT count(*) FROM notes")) {
      assertThat(Statements.tablesIn(query)).as(query).containsExactly("orders");
    }
  }

  @Test
  void anExportComesInPages() throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(Server.POSTGRESQL, gate.port())) {
      shop.execute("INSERT INTO orders SELECT n, 'ann' FROM generate_series(1, 600) AS n");
      JsonNode first = shop.call("export", Map.of("subject", "ann", "cursor", ""));
      JsonNode last = shop.call("export", Map.of("subject", "ann", "cursor", first.path("next")));

      assertThat(first.path("items").size() + last.path("items").size()).isEqualTo(600);
      assertThat(last.at("/items/0/value").asText()).isEqualTo("YW5u");
      assertThat(last.path("next").isNull()).isTrue();
    }
  }
}
