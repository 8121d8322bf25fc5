package dev.cenotaph.system;

import static dev.cenotaph.postgres.TestServer.sql;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.client.PostgresFence;
import dev.cenotaph.core.Io;
import dev.cenotaph.postgres.TestServer;
import dev.cenotaph.system.SqlHistory.Kind;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SQL clients at every isolation level, and erasures, while the server is killed and restored. */
class PostgresFaultsTest {
  private static final int ERASURES_PER_PHASE = 5;
  private static final int NEARBY_SUBJECTS = 8;

  private interface Step {
    void run(Connection connection) throws Exception;
  }

  private final SqlHistory history = new SqlHistory();
  private final AtomicInteger erased = new AtomicInteger();
  private final AtomicInteger rowNumbers = new AtomicInteger();

  /** The subject of each row that was refused with CE002. */
  private final Multiset<String> unverified = ConcurrentHashMultiset.create();

  private volatile boolean running = true;

  @SuppressWarnings("NullAway.Init") // Set as the run begins.
  private PostgresStage stage;

  @Test
  void thePromisesHoldThroughCrashesAndRestores(@TempDir Path dir) throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try (PostgresStage opened = PostgresStage.withArchive(dir)) {
      stage = opened;
      List<Future<?>> clients = new ArrayList<>();
      for (String level : List.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")) {
        Random random = new Random(level.hashCode());
        clients.add(threads.submit(() -> repeat("app", link -> work(link, level, random))));
      }
      clients.add(threads.submit(() -> repeat("postgres", this::lookBeneath)));

      injectFaults(stage.server);

      running = false;
      for (Future<?> client : clients) {
        client.get();
      }
      judge();
    } finally {
      threads.shutdownNow();
      history.save(Path.of("target", "postgres-faults.jsonl"));
    }
  }

  /** The run above meets such refusals only by chance, because it reads before it writes. */
  @Test
  void rowsRefusedWhileClosedAreAuditedAfterARestore(@TempDir Path dir) throws Exception {
    try (PostgresStage opened = new PostgresStage(dir)) {
      stage = opened;
      stage.server.baseBackup();
      stage.cluster.node("authority-0").kill();
      stage.cluster.node("authority-1").kill();
      soon().until(() -> !stage.isOpen());
      for (String level : List.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")) {
        try (Connection app = stage.server.connect("app")) {
          sql(app, "BEGIN ISOLATION LEVEL " + level);
          assertThatThrownBy(() -> sql(app, "INSERT INTO notes VALUES ('ann', 'x')"))
              .hasFieldOrPropertyWithValue("SQLState", PostgresFence.UNVERIFIED);
          unverified.add("ann");
        }
      }

      stage.killAgent();
      stage.server.restoreBaseBackup(false);
      stage.cluster.processes.startAll();
      stage.startAgent();
      stage.awaitOpen();
      assertUnverifiedRowsAreAudited();
    }
  }

  @Test
  void theJudgeNoticesEachBrokenPromise() {
    history.add(Kind.ACKNOWLEDGED, "a", "", System.nanoTime());
    history.add(Kind.COMPLETE, "a", "", System.nanoTime());
    for (Kind kind : List.of(Kind.WROTE, Kind.READ_ROWS, Kind.HELD_ROWS)) {
      history.add(kind, "a", "left", System.nanoTime() + 1);
    }
    history.add(Kind.WROTE, "b", "lost", System.nanoTime());
    history.add(Kind.REFUSED, "b", "", System.nanoTime());

    assertThat(history.violations(Set.of("left"), Map.of())).hasSize(7);
  }

  private void injectFaults(TestServer server) throws Exception {
    eraseSome();
    server.kill();
    String meanwhile = erase();
    server.boot();
    complete(meanwhile);
    eraseSome();

    stage.killAgent();
    meanwhile = erase();
    stage.startAgent();
    complete(meanwhile);

    restore(server::dump, server::restoreDump);
    restore(server::baseBackup, () -> server.restoreBaseBackup(false));
    restore(
        server::baseBackup,
        () -> {
          server.restoreBaseBackup(true);
          server.promote();
        });
    eraseSome();
  }

  private void restore(Io.Action backUp, Io.Action putBack) throws Exception {
    long backedUp = System.nanoTime();
    backUp.run();
    eraseSome();
    putBack.run();
    history.add(Kind.WRITES_UNDONE, "", "", backedUp);
    stage.awaitOpen();
  }

  /** Each erasure waits for writes to succeed first, so a store that stays closed fails the run. */
  private void eraseSome() {
    for (int i = 0; i < ERASURES_PER_PHASE; i++) {
      long written = history.of(Kind.WROTE).count();
      soon().until(() -> history.of(Kind.WROTE).count() > written + 3 * NEARBY_SUBJECTS);
      complete(erase());
    }
  }

  private String erase() {
    String subject = "s" + erased.getAndIncrement();
    long began = System.nanoTime();
    String id = stage.cluster.erase(subject);
    history.add(Kind.ACKNOWLEDGED, subject, id, began);
    return id;
  }

  private void complete(String id) {
    long began = System.nanoTime();
    history.add(Kind.COMPLETE, stage.cluster.awaitComplete(id).get("subject").asText(), id, began);
  }

  private Void repeat(String role, Step step) throws Exception {
    while (running) {
      long began = System.nanoTime();
      try (Connection connection = stage.server.connect(role)) {
        while (running) {
          step.run(connection);
        }
      } catch (SQLException e) {
        history.add(Kind.FAILED, "", String.valueOf(e.getSQLState()), began);
        Thread.sleep(20);
      }
    }
    return null;
  }

  /** The snapshot comes first and the work later, so that erasures fall between them. */
  private void work(Connection connection, String level, Random random) throws Exception {
    int number = erased.get() + random.nextInt(2 * NEARBY_SUBJECTS) - NEARBY_SUBJECTS;
    String subject = random.nextInt(4) == 0 ? "bystander" : "s" + number;
    sql(connection, "BEGIN ISOLATION LEVEL " + level + "; SELECT 1");
    Thread.sleep(random.nextInt(10));
    long began = System.nanoTime();
    if (!sql(connection, "SELECT 1 FROM notes WHERE customer = '" + subject + "' LIMIT 1")
        .isEmpty()) {
      history.add(Kind.READ_ROWS, subject, level, began);
    }
    String body = "row " + rowNumbers.incrementAndGet();
    began = System.nanoTime();
    try {
      sql(connection, "INSERT INTO notes VALUES ('%s', '%s')".formatted(subject, body));
      Thread.sleep(random.nextInt(10));
      sql(connection, "COMMIT");
      history.add(Kind.WROTE, subject, body, began);
    } catch (SQLException e) {
      if (PostgresFence.UNVERIFIED.equals(e.getSQLState())) {
        unverified.add(subject);
      }
      if (!PostgresFence.REFUSED.equals(e.getSQLState())) {
        throw e;
      }
      history.add(Kind.REFUSED, subject, level, began);
      sql(connection, "ROLLBACK");
    }
  }

  private void lookBeneath(Connection connection) throws Exception {
    long began = System.nanoTime();
    if (sql(connection, "SELECT cenotaph.leased()").contains("t")) {
      for (String subject : sql(connection, "SELECT DISTINCT customer FROM notes")) {
        history.add(Kind.HELD_ROWS, subject, "", began);
      }
    }
    Thread.sleep(20);
  }

  private void judge() throws Exception {
    Set<String> rows = Set.copyOf(stage.server.sql("SELECT body FROM notes"));
    soon().untilAsserted(() -> assertThat(history.violations(rows, audited())).isEmpty());
    assertThat(history.of(Kind.REFUSED).map(SqlHistory.Event::detail).distinct()).hasSize(3);
    assertUnverifiedRowsAreAudited();
    System.out.println("CE002 for a row " + unverified.size());
    for (Kind kind : Kind.values()) {
      System.out.println(kind + " " + history.of(kind).count());
    }
  }

  private void assertUnverifiedRowsAreAudited() {
    unverified.forEachEntry(
        (subject, rows) ->
            soon()
                .untilAsserted(
                    () ->
                        assertThat(audited(subject, "unverified"))
                            .as(subject)
                            .isGreaterThanOrEqualTo(rows)));
  }

  private long audited(String subject, String reason) {
    return stage
        .cluster
        .look("/v1/audit?type=write_refused&limit=1000&subject=" + subject)
        .items()
        .stream()
        .filter(event -> event.get("reason").asText().equals(reason))
        .count();
  }

  private Map<String, Long> audited() {
    Map<String, Long> events = new HashMap<>();
    for (int i = 0; i < erased.get(); i++) {
      String subject = "s" + i;
      events.put(subject, audited(subject, "erased"));
    }
    return events;
  }
}
