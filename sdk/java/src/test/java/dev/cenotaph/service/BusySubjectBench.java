package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Prints the rate of sixteen writers of one subject, with no fence, with the local fence with and
 * without its last check, and with an exclusive lock on the guard. The four take turns. Run it with
 * {@code -Dtest=BusySubjectBench}.
 */
class BusySubjectBench {
  private static final int WRITERS = 16;
  private static final int ROUNDS = 6;
  private static final long TURN_MS = 1500;

  @ParameterizedTest
  @EnumSource
  void sixteenWriters(Server server) throws Exception {
    server.durable = true;
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(server, gate.port())) {
      shop.turnLocal();
      for (int round = 0; round < ROUNDS; round++) {
        long plain = rate(shop, tx -> same -> true);
        long local = rate(shop, tx -> fence(shop, tx, /* checks= */ true));
        long unchecked = rate(shop, tx -> fence(shop, tx, /* checks= */ false));
        long alone =
            rate(
                shop,
                tx -> {
                  shop.service.rows().guards().lock(tx, "merchant");
                  return same -> true;
                });
        System.out.printf(
            Locale.ROOT,
            "%s: %d/s unfenced, %d%% with the local fence, %d%% without its last check, %d%% with an exclusive lock%n",
            server,
            plain,
            100 * local / plain,
            100 * unchecked / plain,
            100 * alone / plain);
      }
    }
  }

  private static Work<?> fence(Shop shop, Connection tx, boolean checks) throws SQLException {
    FencedTransaction fenced = shop.service.join(tx);
    fenced.write("merchant", 1);
    return same -> {
      if (checks) {
        fenced.check();
      }
      return true;
    };
  }

  /** The fence gives the transaction's last step. */
  private static long rate(Shop shop, Work<Work<?>> fence) throws Exception {
    long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TURN_MS);
    AtomicLong writes = new AtomicLong();
    ExecutorService threads = Executors.newFixedThreadPool(WRITERS);
    Callable<Boolean> writer =
        () -> {
          try (Connection tx = shop.pool.getConnection()) {
            tx.setAutoCommit(false);
            for (; System.nanoTime() < end; writes.incrementAndGet()) {
              Work<?> last = fence.run(tx);
              shop.fill(tx, "merchant");
              last.run(tx);
              tx.commit();
            }
          }
          return true;
        };
    for (Future<Boolean> one : threads.invokeAll(Collections.nCopies(WRITERS, writer))) {
      one.get();
    }
    threads.shutdown();
    return writes.get() * 1000 / TURN_MS;
  }
}
