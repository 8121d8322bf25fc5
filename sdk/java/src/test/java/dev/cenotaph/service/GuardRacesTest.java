package dev.cenotaph.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Sweeps race with transactions that the library has joined, at each isolation level. */
class GuardRacesTest {
  private static final int RACES = 60;
  private static final int WRITERS = 4;

  static Stream<Arguments> everyLevel() {
    return Stream.of("READ UNCOMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
        .flatMap(level -> Stream.of(Server.values()).map(server -> Arguments.of(server, level)));
  }

  @ParameterizedTest
  @MethodSource("everyLevel")
  @Execution(ExecutionMode.CONCURRENT)
  void noRowOutlivesASweep(Server server, String level) throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port())) {
      shop.turnLocal();
      Random random = new Random(1);
      for (int race = 0; race < RACES; race++) {
        String subject = "racer" + race;
        if (race % 2 == 0) {
          shop.write(subject, 1);
        }
        CountDownLatch begun = new CountDownLatch(WRITERS);
        List<Future<?>> writers = new ArrayList<>();
        for (int i = 0; i < WRITERS; i++) {
          writers.add(threads.submit(() -> writeUntilRefused(shop, subject, level, begun)));
        }
        begun.await();
        LockSupport.parkNanos(random.nextInt(3_000_000));
        await()
            .pollDelay(Duration.ZERO)
            .atMost(Duration.ofMinutes(1))
            .until(() -> shop.erase(100_000, subject));
        for (Future<?> writer : writers) {
          writer.get();
        }
        assertThat(shop.stored(subject)).as(subject).isZero();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  @ParameterizedTest
  @MethodSource("everyLevel")
  @Execution(ExecutionMode.CONCURRENT)
  void aSnapshotFromBeforeTheSweepLetsNothingIn(Server server, String level) throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port())) {
      shop.turnLocal();
      shop.write("known", 1);
      shop.write("known", 1);
      for (String subject : List.of("known", "new")) {
        assertThatThrownBy(
                () ->
                    shop.database()
                        .write(
                            tx -> {
                              begin(tx, level);
                              assertThat(
                                      CompletableFuture.supplyAsync(() -> erase(shop, subject))
                                          .join())
                                  .isTrue();
                              shop.service.join(tx).write(subject, 1);
                              return true;
                            }))
            .matches(e -> e instanceof RefusedException || isConflict(e));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("everyLevel")
  @Execution(ExecutionMode.CONCURRENT)
  void firstWritesOfNeighboursDoNotWaitForEachOther(Server server, String level) throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port());
        Connection one = shop.pool.getConnection();
        Connection other = shop.pool.getConnection()) {
      shop.turnLocal();
      shop.write("busy", 1);
      for (Connection tx : List.of(one, other)) {
        tx.setAutoCommit(false);
        begin(tx, level);
        tx.setNetworkTimeout(Runnable::run, 30_000);
        shop.service.join(tx).write(Map.of("busy", 1L, "new" + tx.hashCode(), 1L));
      }

      assertThat(shop.erase(0, "other")).isTrue();
      assertThat(shop.erase(0, "busy")).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("everyLevel")
  @Execution(ExecutionMode.CONCURRENT)
  void aSnapshotFromBeforeTheSweepShowsNothing(Server server, String level) throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port());
        Connection tx = shop.pool.getConnection()) {
      shop.turnLocal();
      shop.write("ann", 1);
      tx.setAutoCommit(false);
      begin(tx, level);
      assertThat(shop.erase(100, "ann")).isTrue();
      gate.generation = 2;

      assertThat(shop.service.read(tx, "ann", same -> shop.count(same, "ann")))
          .isEqualTo(new Reading<>(2, true, null));
    }
  }

  @ParameterizedTest
  @MethodSource("everyLevel")
  @Execution(ExecutionMode.CONCURRENT)
  void aReadInATransactionNeedsNoHubAndSeesPastItsSnapshot(Server server, String level)
      throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port());
        Connection tx = shop.pool.getConnection()) {
      shop.turnLocal();
      shop.write("bo", 1);
      gate.down = true;
      tx.setAutoCommit(false);
      boolean mySql = server != Server.POSTGRESQL;
      for (boolean readOnly : mySql ? List.of(false, true) : List.of(false)) {
        tx.setReadOnly(readOnly);
        shop.write("known" + readOnly, 1);
        for (String erased : List.of("known" + readOnly, "unguarded" + readOnly)) {
          begin(tx, level);
          assertThat(shop.erase(0, erased)).isTrue();
          assertThat(shop.service.read(tx, "bo", same -> "rows").value()).isEqualTo("rows");
          try {
            assertThat(shop.service.read(tx, erased, same -> "rows"))
                .isEqualTo(new Reading<>(2, true, null));
          } catch (SQLException e) {
            assertThat(isConflict(e)).as("%s", e).isTrue();
          }
          assertThat(shop.service.isLocal()).isTrue();
          tx.rollback();
        }
        assertThat(shop.service.read(tx, "new" + readOnly, same -> "rows").value())
            .isEqualTo("rows");
        tx.rollback();
      }
    }
  }

  @Test
  void aConnectionWithNoSnapshotNeedsNoHub() throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(Server.POSTGRESQL, gate.port());
        Connection tx = shop.pool.getConnection()) {
      shop.turnLocal();
      gate.down = true;
      assertThat(shop.service.read(tx, "ann", same -> "rows").value()).isEqualTo("rows");
      tx.setAutoCommit(false);
      begin(tx, "READ COMMITTED");
      assertThat(shop.service.read(tx, "ann", same -> "rows").value()).isEqualTo("rows");
    }
  }

  @ParameterizedTest
  @CsvSource({"off, local", "remote_apply, remote_apply"})
  void aSweepWaitsForTheDisk(String ofSession, String ofSweep) throws Exception {
    try (var pool = Server.POSTGRESQL.newDatabase(1)) {
      pool.setConnectionInitSql("SET synchronous_commit = " + ofSession);
      Database database = Database.open(pool);
      Work<String> setting =
          tx -> Database.query(tx, row -> row.getString(1), "SHOW synchronous_commit").get(0);

      assertThat(database.sweep(setting)).isEqualTo(ofSweep);
      assertThat(database.write(setting)).isEqualTo(ofSession);
    }
  }

  private static boolean erase(Shop shop, String subject) {
    try {
      return shop.erase(100, subject);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean writeUntilRefused(
      Shop shop, String subject, String level, CountDownLatch begun) throws SQLException {
    while (true) {
      try {
        shop.database()
            .write(
                tx -> {
                  begin(tx, level);
                  begun.countDown();
                  FencedTransaction fenced = shop.service.join(tx);
                  fenced.write(subject, 1);
                  shop.fill(tx, subject);
                  fenced.check();
                  return true;
                });
      } catch (RefusedException e) {
        return true;
      } catch (SQLException e) {
        if (!isConflict(e)) {
          throw e;
        }
      }
    }
  }

  /** The caller has read something before it comes to the fence. */
  private static void begin(Connection tx, String level) throws SQLException {
    try (Statement statement = tx.createStatement()) {
      statement.execute("SET TRANSACTION ISOLATION LEVEL " + level);
    }
    Database.query(tx, row -> true, "SELECT count(*) FROM ledger");
  }

  private static boolean isConflict(Throwable failure) {
    return failure instanceof SQLException e && "40001".equals(e.getSQLState());
  }
}
