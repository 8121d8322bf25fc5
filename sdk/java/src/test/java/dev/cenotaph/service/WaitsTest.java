package dev.cenotaph.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One subject's calls hold up no other's. */
class WaitsTest {
  @ParameterizedTest
  @EnumSource
  void aRefusalIsDurableBeforeItIsToldAndTakesNoSecondConnection(Server server) throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port(), 1)) {
      shop.turnLocal();
      shop.erase(0, "ann");
      assertThatThrownBy(() -> shop.write("ann", 1)).isInstanceOf(RefusedException.class);
      assertThat(gate.recorded).containsExactly("ann");

      gate.down = true;
      try (Connection tx = shop.pool.getConnection()) {
        tx.setAutoCommit(false);
        shop.fill(tx, "ann");
        FencedTransaction fenced = shop.service.join(tx);
        assertThatThrownBy(() -> fenced.write("ann", 1)).isInstanceOf(RefusedException.class);
        assertThatThrownBy(fenced::commit).isInstanceOf(RefusedException.class);
        tx.rollback();
        assertThat(number(tx, "SELECT count(*) FROM cenotaph_unanswered")).isOne();
        assertThat(shop.count(tx, "ann")).isZero();
      }
    }
  }

  @Test
  void aReturningCustomerWaitsForHubsThatAreDownOnlyOnce() throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(Server.POSTGRESQL, gate.port())) {
      shop.turnLocal();
      shop.erase(0, "ann");
      // No answer that is under way may end the rest.
      shop.service.close();
      gate.down = true;
      Runnable write =
          () ->
              assertThatThrownBy(() -> shop.write("ann", 3))
                  .isInstanceOf(UnavailableException.class);
      write.run();

      Awaitility.await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> {
                int asked = gate.verdicts.get();
                write.run();
                return gate.verdicts.get() == asked;
              });
    }
  }

  @Test
  void aTransactionTakesFewOfPostgresLocks() throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(Server.POSTGRESQL, gate.port());
        Connection tx = shop.pool.getConnection()) {
      shop.turnLocal();
      tx.setAutoCommit(false);
      FencedTransaction fenced = shop.service.join(tx);
      for (int customer = 0; customer < 200; customer++) {
        fenced.write("customer-" + customer, 1);
      }
      fenced.check();

      String locks = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'";
      assertThat(number(tx, locks + " AND pid = pg_backend_pid()")).isEqualTo(64);
      assertThat(shop.erase(0, "customer-199")).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"MYSQL", "MARIADB"})
  void aWriteThatTheGateHasPassedHoldsUpNoChangeOfMode(Server server) throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port());
        Connection tx = shop.pool.getConnection()) {
      tx.setAutoCommit(false);
      FencedTransaction fenced = shop.service.join(tx);
      fenced.write(Map.of("merchant", 1L));

      shop.turnLocal();
      fenced.commit();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWriteBetweenTheTallyAndTheCountIsNoRestore(Server server) throws Exception {
    AtomicBoolean writeFirst = new AtomicBoolean();
    try (OpenGate gate = new OpenGate();
        Shop shop =
            new Shop(server, gate.port()) {
              @Override
              public long count(Connection tx, String subject) throws SQLException {
                if (writeFirst.getAndSet(false)) {
                  write(subject, 3);
                }
                return super.count(tx, subject);
              }
            };
        Connection reader = shop.pool.getConnection()) {
      gate.generation = 3;
      shop.write("ann", 3);
      writeFirst.set(true);

      assertThat(shop.service.read(reader, "ann", tx -> shop.count(tx, "ann")).value())
          .isEqualTo(4);
    }
  }

  private static long number(Connection tx, String query) throws SQLException {
    return Database.query(tx, row -> row.getLong(1), query).get(0);
  }
}
