package dev.cenotaph.postgres.agent;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.sweep.Targets;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/**
 * Tells logical subscribers of this database's sweeps, and waits for word of its publishers'.
 *
 * <p>A subscriber with no rows of an erased subject cannot confirm, because writes from before the
 * fence may still be on their way. So a publisher's agent writes a marker once it has swept, which
 * is after the last such write has committed. A subscription applies transactions in the order of
 * their commits, so the marker comes after those writes and after the sweep's own.
 */
final class SweepMarkers {
  /** The newest erasure that each target covers. */
  private static final String ERASURES =
      """
      , erasure AS (
        SELECT cenotaph_private.marker(w.subject) AS marker, least(w.through, f.generation) / 2 * 2 AS generation
        FROM w, LATERAL (SELECT generation FROM cenotaph.fence WHERE subject = w.subject OFFSET 0) f)
      """;

  private static final String WRITE =
      ERASURES
          + "INSERT INTO cenotaph.swept SELECT * FROM erasure WHERE generation > 0 ON CONFLICT DO NOTHING";

  private static final String UNHEARD =
      ERASURES
          + """
          SELECT subname, subenabled FROM pg_subscription s
          WHERE s.oid IN (SELECT srsubid FROM pg_subscription_rel JOIN cenotaph.member ON relation = srrelid)
            AND EXISTS (SELECT FROM erasure e WHERE generation > 0 AND NOT EXISTS (SELECT FROM cenotaph.heard h
              WHERE h.marker = e.marker AND h.subscription = s.subname AND h.generation >= e.generation))
          ORDER BY subenabled LIMIT 1""";

  private static final String DISABLED =
      "Waiting for the subscription %s, which is disabled and may have rows of this subject to"
          + " come. Enable it, or drop it";

  private static final String LAGGING =
      "Waiting for the subscription %s to bring its publisher's sweep of this subject. If that does"
          + " not pass, see that the publisher is a store that has swept it, that the subscription"
          + " has copied cenotaph.swept, and that the server's log shows no error of it";

  private SweepMarkers() {}

  /** Throws while any subscription to a personal table has yet to bring a target's marker. */
  static void requireHeard(Sql sql, Targets targets) throws SQLException, IOException {
    List<String> waits =
        targets.query(
            sql,
            UNHEARD,
            row -> (row.getBoolean(2) ? LAGGING : DISABLED).formatted(row.getString(1)));
    if (!waits.isEmpty()) {
      throw new IOException(waits.get(0));
    }
  }

  /** Call it only once the targets' writers have ended and their rows have been swept. */
  static void write(Sql sql, Targets targets) throws SQLException {
    targets.run(sql, WRITE);
  }
}
