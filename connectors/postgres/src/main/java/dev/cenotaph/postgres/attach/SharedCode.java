package dev.cenotaph.postgres.attach;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.SharedScripts;
import dev.cenotaph.postgres.online.Session;
import java.sql.SQLException;

/**
 * Keeps the functions that all tables share at this release, as {@link Drift} does each table's
 * own. Releases of one format differ only in those two, so they need no attach.
 */
public final class SharedCode {
  private static final String ROUTINES = SharedScripts.routines();

  /**
   * It covers what is installed too, since an attach by 0.5.0 replaces that and leaves the note.
   */
  private static final String DIGEST =
      """
      (SELECT '%s' || encode(sha256(convert_to(string_agg(prosrc, '' ORDER BY prosrc COLLATE "C"), 'UTF8')), 'hex')
        FROM pg_proc WHERE pronamespace IN ('cenotaph'::regnamespace, 'cenotaph_private'::regnamespace))"""
          .formatted(Hashing.sha256().hashString(ROUTINES, UTF_8));

  /** Records that the functions are this release's. No table has the id 0. */
  static final String NOTE = Drift.note(0, DIGEST);

  private SharedCode() {}

  /** For an agent that takes charge. */
  public static void addTables(Sql sql) throws SQLException {
    if (sql.holds("SELECT to_regclass('cenotaph.missing_move') IS NULL")) {
      sql.script(
          "SET LOCAL cenotaph.changing = on;"
              + SharedScripts.ADDITIONS
              + SharedScripts.privileges());
    }
  }

  /** Replaces them if they are another release's. It gives false if an attach is in the way. */
  public static boolean renew(Sql sql) throws SQLException {
    if (sql.holds("SELECT " + DIGEST + " IN (SELECT digest FROM cenotaph.made_by)")) {
      return true;
    }
    if (!sql.holds("SELECT pg_try_advisory_xact_lock(" + Session.TURN + ")")) {
      return false;
    }
    sql.script("SET LOCAL cenotaph.changing = on;" + ROUTINES + NOTE);
    return true;
  }
}
