package dev.cenotaph.postgres.agent;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.postgres.catalog.LostMoves;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Subscriptions;
import dev.cenotaph.postgres.model.PersonalTable;
import java.sql.SQLException;
import java.time.Duration;

/**
 * A logical subscriber that lags can have a row under its former owner, and would show it after the
 * present one's erasure. So a publisher writes a marker for each fence, which follows every move
 * that had committed, and such a subscriber serves only while it has them all. A sweep's marker
 * comes later, and counts too. Only for the thread that installs fences.
 */
final class FenceMarkers {
  private static final String IS_PUBLISHED =
      "SELECT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = 'cenotaph.swept'::regclass)";

  private static final String WRITE =
      """
      INSERT INTO cenotaph.swept SELECT cenotaph_private.marker('fence of ' || subject), generation / 2 * 2
      FROM cenotaph.fence WHERE position > ? AND generation > 1 ON CONFLICT DO NOTHING""";

  private static final String ANY_UNHEARD =
      """
      SELECT EXISTS (SELECT FROM pg_subscription s
        WHERE s.oid IN (SELECT srsubid FROM pg_subscription_rel JOIN cenotaph.member ON relation = srrelid)
          AND EXISTS (SELECT FROM cenotaph.fence f WHERE position > ? AND generation > 1 AND NOT EXISTS (
            SELECT FROM cenotaph.heard h WHERE h.subscription = s.subname AND h.generation >= f.generation / 2 * 2
              AND h.marker IN (cenotaph_private.marker(subject), cenotaph_private.marker('fence of ' || subject)))))""";

  private long heardThrough;
  private long writtenThrough;

  /**
   * Waits for the markers of the fences between two positions, and then passes them on. It gives
   * false if the database must not serve without those that are missing.
   */
  boolean relay(Sql sql, long after, long through, Duration patience) throws SQLException {
    if (through > heardThrough) {
      long deadline = System.nanoTime() + patience.toNanos();
      boolean matters = false;
      while (sql.holds(ANY_UNHEARD, Math.max(after, heardThrough))) {
        matters = matters || hasRowsThatCanMove(sql);
        if (!matters) {
          break;
        } else if (System.nanoTime() - deadline >= 0) {
          return false;
        }
        Uninterruptibles.sleepUninterruptibly(OpenWriters.POLL);
      }
      heardThrough = through;
    }
    if (through > writtenThrough && sql.holds(IS_PUBLISHED)) {
      sql.run(WRITE, Math.max(after, writtenThrough));
      writtenThrough = through;
    }
    return true;
  }

  private static boolean hasRowsThatCanMove(Sql sql) throws SQLException {
    Schema schema = Schema.read(sql);
    for (PersonalTable table : Subscriptions.fedTables(sql, schema)) {
      if (LostMoves.canHappenIn(sql, table)) {
        return true;
      }
    }
    return false;
  }
}
