package dev.cenotaph.service;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Steps that need a transaction of their own, after the caller's. One that is dropped or fails is
 * left to the subject's next write. Thread-safe.
 */
final class Chores {
  private static final Logger LOG = System.getLogger(Chores.class.getName());
  private static final int MOST = 10_000;

  private record Chore(Claim claim, boolean deletesLeftovers) {}

  private final Rows rows;
  private final Executor janitor;
  private final Set<Chore> waiting = ConcurrentHashMap.newKeySet();

  Chores(Rows rows, Executor janitor) {
    this.rows = rows;
    this.janitor = janitor;
  }

  void deleteLeftovers(Claim reopened) {
    later(new Chore(reopened, /* deletesLeftovers= */ true));
  }

  void makeGuard(Claim claim) {
    later(new Chore(claim, /* deletesLeftovers= */ false));
  }

  private void later(Chore chore) {
    if (waiting.size() < MOST && waiting.add(chore)) {
      janitor.execute(() -> run(chore));
    }
  }

  private void run(Chore chore) {
    waiting.remove(chore);
    try {
      if (chore.deletesLeftovers) {
        rows.deleteLeftovers(chore.claim);
      } else {
        rows.database().sweep(tx -> rows.guards().lock(tx, chore.claim.subject()));
      }
    } catch (SQLException | RuntimeException e) {
      LOG.log(Level.DEBUG, "Cannot prepare a subject's next write", e);
    }
  }
}
