package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A subject's rows under its guard: what the writes, the reads and the hubs' calls all do to them.
 */
record Rows(Database database, Guards guards, Tally tally, Tables<Connection> tables) {
  private static final int LEFTOVERS_AT_ONCE = 10_000;

  /** {@code guard} is where the subject's guard now stands. */
  record Removal(String status, long removed, long guard) {}

  /** Kept rows count too. */
  boolean exist(Connection tx, String subject) throws SQLException {
    return tables.count(tx, subject) > 0 || !retained(tx, subject).isEmpty();
  }

  List<Map<String, Object>> retained(Connection tx, String subject) throws SQLException {
    List<Map<String, Object>> retained = new ArrayList<>();
    for (Kept<Connection> kept : tables.kept()) {
      long rows = kept.count().run(tx, subject);
      if (rows != 0) {
        Map<String, Object> described =
            new TreeMap<>(Map.of("table", kept.table(), "rows", rows, "why", kept.why()));
        Kept.Expiry<Connection> expiry = kept.expiry();
        if (expiry != null) {
          Kept.Dates dates = expiry.dates(tx, subject);
          described.put("first_due", dates.first().toString());
          described.put("until", dates.last().toString());
        }
        retained.add(described);
      }
    }
    return retained;
  }

  /** With {@code expire}, the kept rows that are due go too. */
  Removal sweep(Connection tx, Claim target, int limit, boolean expire) throws SQLException {
    long guard = guards.seize(tx, target.subject());
    if (guard > target.generation()) {
      return new Removal("done", 0, guard);
    }
    guards.set(tx, target.subject(), target.generation());
    long removed = limit > 0 ? tables.delete(tx, target.subject(), limit) : 0;
    for (Kept<Connection> kept : tables.kept()) {
      Kept.Expiry<Connection> expiry = kept.expiry();
      if (expire && expiry != null && removed < limit) {
        removed += expiry.deleteDue(tx, target.subject(), (int) (limit - removed));
      }
    }
    if (!Claim.isTombstone(target.generation())) {
      // An operator has said which of a reopened subject's rows are to stay.
      accept(tx, target);
    }
    return new Removal(removed < limit ? "done" : "more", removed, target.generation());
  }

  /** Sweeps what a restore has brought back of a subject that is now reopened. */
  void deleteLeftovers(Claim reopened) throws SQLException {
    Claim tombstone = new Claim(reopened.subject(), reopened.generation() - 1);
    while (database
        .sweep(tx -> sweep(tx, tombstone, LEFTOVERS_AT_ONCE, /* expire= */ false))
        .status
        .equals("more")) {
      // Each chunk is a transaction of its own.
    }
  }

  /** The transaction holds the subject's guard. */
  void accept(Connection tx, Claim reopened) throws SQLException {
    tally.take(tx, reopened);
    tally.callKeptRowsNew(tx, reopened);
  }
}
