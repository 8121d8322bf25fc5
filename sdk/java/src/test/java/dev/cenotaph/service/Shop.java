package dev.cenotaph.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.zaxxer.hikari.HikariDataSource;
import dev.cenotaph.gate.HubGate;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** A service with two tables and a ledger that it keeps, on any of the servers. */
class Shop implements Tables<Connection>, Kept.Expiry<Connection>, TestRoutes, AutoCloseable {
  static final String TOKEN = "the-services-token";

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final List<String> TABLES = List.of("orders", "notes");
  private static final List<String> ALL =
      List.of("cenotaph_state", "cenotaph_guard", "orders", "notes", "ledger");

  final HikariDataSource pool;
  final Service service;
  final Endpoint endpoint;
  private final Server server;
  private final Map<String, List<Object[]>> backup = new LinkedHashMap<>();

  Shop(Server server, int gatePort) throws Exception {
    this(server, gatePort, 20);
  }

  Shop(Server server, int gatePort, int connections) throws Exception {
    this(server, gatePort, server.newDatabase(connections));
  }

  Shop(Server server, int gatePort, HikariDataSource pool) throws Exception {
    this.server = server;
    this.pool = pool;
    String text = server == Server.POSTGRESQL ? "text" : "VARBINARY(128)";
    for (String table : List.of("orders", "notes", "ledger")) {
      execute("CREATE TABLE " + table + " (id VARCHAR(40) PRIMARY KEY, customer " + text + ")");
      execute("CREATE INDEX " + table + "_customer ON " + table + " (customer)");
    }
    URI hub = URI.create("http://127.0.0.1:" + gatePort);
    HubGate gate = new HubGate("shop", List.of(hub), "any", null, Duration.ofSeconds(5));
    // A hub that is up must not count as down because this JVM has paused for a second.
    service = Service.open(new Hubs(gate, Duration.ofMinutes(1)), pool, this);
    endpoint = new Endpoint(service, TOKEN, this);
  }

  @Override
  public long delete(Connection tx, String subject, int limit) throws SQLException {
    long removed = 0;
    for (String table : TABLES) {
      String which = "customer = ? LIMIT ?";
      if (server == Server.POSTGRESQL) {
        which = "id IN (SELECT id FROM " + table + " WHERE " + which + ")";
      }
      removed +=
          Database.update(tx, "DELETE FROM " + table + " WHERE " + which, subject, limit - removed);
    }
    return removed;
  }

  @Override
  public long count(Connection tx, String subject) throws SQLException {
    return rowsIn("orders", tx, subject) + rowsIn("notes", tx, subject);
  }

  @Override
  public List<Kept<Connection>> kept() {
    return List.of(new Kept<>("ledger", "Tax law", (tx, one) -> rowsIn("ledger", tx, one), this));
  }

  @Override
  public Kept.Dates dates(Connection tx, String subject) {
    return new Kept.Dates(
        Instant.parse("2020-01-01T00:00:00Z"), Instant.parse("2040-01-01T00:00:00Z"));
  }

  @Override
  public long deleteDue(Connection tx, String subject, int limit) throws SQLException {
    return Database.update(tx, "DELETE FROM ledger WHERE customer = ? AND id = 'due'", subject);
  }

  @Override
  public List<Row> export(Connection tx, String subject, String after, int limit)
      throws SQLException {
    return Database.query(
        tx,
        row -> new Row(row.getString(1), subject.getBytes(UTF_8)),
        "SELECT id FROM orders WHERE customer = ? AND id > ? ORDER BY id LIMIT ?",
        subject,
        after,
        limit);
  }

  @Override
  public void fill(Connection tx, String subject) throws SQLException {
    for (String table : TABLES) {
      String id = UUID.randomUUID().toString();
      Database.update(tx, "INSERT INTO " + table + " VALUES (?, ?)", id, subject);
    }
  }

  @Override
  public void backup() throws SQLException {
    database()
        .read(
            tx -> {
              for (String table : ALL) {
                backup.put(table, Database.query(tx, Shop::columns, "SELECT * FROM " + table));
              }
              return true;
            });
  }

  @Override
  public void restore() throws SQLException {
    database()
        .write(
            tx -> {
              for (String table : ALL) {
                Database.update(tx, "DELETE FROM " + table);
                for (Object[] row : backup.get(table)) {
                  String places = "?" + ",?".repeat(row.length - 1);
                  Database.update(tx, "INSERT INTO " + table + " VALUES (" + places + ")", row);
                }
              }
              return true;
            });
  }

  Database database() {
    return service.rows().database();
  }

  /** As a team's own code would, in a transaction that the library joins. */
  void write(String subject, long generation) throws SQLException {
    database()
        .write(
            tx -> {
              FencedTransaction fenced = service.join(tx);
              fenced.write(subject, generation);
              fill(tx, subject);
              fenced.check();
              return true;
            });
  }

  long stored(String subject) throws SQLException {
    return database().read(tx -> count(tx, subject));
  }

  Long shown(String subject) throws SQLException {
    return service.read(subject, tx -> count(tx, subject)).value();
  }

  final void execute(String sql) throws SQLException {
    try (Connection connection = pool.getConnection()) {
      Database.update(connection, sql);
    }
  }

  /** Plays a hub. The answer also has its status. */
  JsonNode call(String path, Object body) throws IOException {
    Endpoint.Response response =
        endpoint.respond(
            body == null ? "GET" : "POST",
            Endpoint.PREFIX + path,
            "Bearer " + TOKEN,
            new ByteArrayInputStream(JSON.writeValueAsBytes(body)));
    return ((ObjectNode) JSON.readTree(response.body())).put("http", response.status());
  }

  /** Whether the call succeeded. It also turns the fence local. */
  boolean erase(int limit, String... subjects) throws IOException {
    Map<String, Object> call =
        Map.of(
            "expect", call("state", null).path("mark").asText(),
            "mark", UUID.randomUUID().toString(),
            "progress", "",
            "limit", limit,
            "local", Map.of("epoch", 2, "guarded", 1),
            "targets",
                Stream.of(subjects).map(one -> Map.of("subject", one, "generation", 2)).toList());
    return call("erase", call).path("http").asInt() == 200;
  }

  void turnLocal() throws IOException {
    assertThat(erase(0)).isTrue();
    await().atMost(Duration.ofMinutes(1)).until(service::isLocal);
  }

  @Override
  public void close() {
    service.close();
    pool.close();
  }

  private static long rowsIn(String table, Connection tx, String subject) throws SQLException {
    String query = "SELECT count(*) FROM " + table + " WHERE customer = ?";
    return Database.query(tx, row -> row.getLong(1), query, subject).get(0);
  }

  private static Object[] columns(ResultSet row) throws SQLException {
    Object[] values = new Object[row.getMetaData().getColumnCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row.getObject(i + 1);
    }
    return values;
  }
}
