package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A subject's rows under its guard: what the writes, the reads and the hubs' calls all do to them.
 */
record Rows(Database database, Guards guards, Tally tally, Tables<Connection> tables) {
  private static final int LEFTOVERS_AT_ONCE = 10_000;

  record Retained(String table, long rows, String why) {}

  record Removal(String status, long removed) {}

  /** Kept rows count too. */
  boolean exist(Connection tx, String subject) throws SQLException {
    return tables.count(tx, subject) > 0 || !retained(tx, subject).isEmpty();
  }

  List<Retained> retained(Connection tx, String subject) throws SQLException {
    List<Retained> retained = new ArrayList<>();
    for (Kept<Connection> kept : tables.kept()) {
      long rows = kept.count().run(tx, subject);
      if (rows != 0) {
        retained.add(new Retained(kept.table(), rows, kept.why()));
      }
    }
    return retained;
  }

  Removal sweep(Connection tx, Claim target, int limit) throws SQLException {
    if (guards.seize(tx, target.subject()) > target.generation()) {
      return new Removal("done", 0);
    }
    guards.set(tx, target.subject(), target.generation());
    long removed = limit > 0 ? tables.delete(tx, target.subject(), limit) : 0;
    if (!Claim.isTombstone(target.generation())) {
      // An operator has said which of a reopened subject's rows are to stay.
      tally.take(tx, target);
    }
    return new Removal(removed < limit ? "done" : "more", removed);
  }

  /** Sweeps what a restore has brought back of a subject that is now reopened. */
  void deleteLeftovers(Claim reopened) throws SQLException {
    Claim tombstone = new Claim(reopened.subject(), reopened.generation() - 1);
    while (database.sweep(tx -> sweep(tx, tombstone, LEFTOVERS_AT_ONCE)).status.equals("more")) {
      // Each chunk is a transaction of its own.
    }
  }

  /** It waits for the subject's open write, and counts what that has left. */
  void takeTally(Claim written) throws SQLException {
    database.sweep(
        tx -> {
          if (guards.lock(tx, written.subject()) == written.generation()) {
            tally.take(tx, written);
          }
          return true;
        });
  }
}
