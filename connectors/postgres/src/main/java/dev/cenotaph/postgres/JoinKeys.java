package dev.cenotaph.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Records the keys that join rows to erased subjects. Once the joined rows are swept, these are all
 * that says whose the others were, so they are committed before anything is deleted.
 */
final class JoinKeys {
  /** About 8 MB. Above that, a foreign key and the patrol stand in for a scan. */
  private static final int MOST_PAGES_TO_SCAN = 1000;

  /**
   * A key is recorded for all its owners, so that none of their checks depends on another's sweep.
   */
  private static final String RECORD =
      """
      , found AS MATERIALIZED (
        SELECT w.subject AS asked, c.subject, c.generation, %1$s AS hash, %2$s AS key
        FROM w, LATERAL (SELECT * FROM (%3$s) k WHERE %4$s AND NOT %5$s OFFSET 0) k, LATERAL (%6$s) c),
      hinted AS (
        INSERT INTO cenotaph.hint SELECT DISTINCT subject, %7$s, hash, key FROM found f
        WHERE subject = asked AND NOT EXISTS (
          SELECT FROM cenotaph.hint h
          WHERE h.subject = f.subject AND h.kind = %7$s AND h.hash = f.hash OFFSET 0))
      INSERT INTO cenotaph.key AS k SELECT DISTINCT hash, subject, found.generation, %7$s,
        max(position) OVER (PARTITION BY hash)
      FROM found JOIN cenotaph.fence USING (subject)
      ON CONFLICT (hash, subject, generation) DO UPDATE SET released = false WHERE k.released""";

  private static final String UNHINTED =
      """
      SELECT FROM cenotaph.key k WHERE k.subject || ' ' || k.kind = w.subject || ' ' || %s
        AND k.generation <= w.through
        AND NOT EXISTS (SELECT FROM cenotaph.hint h
          WHERE h.subject = k.subject AND h.kind = k.kind AND h.hash = k.hash OFFSET 0)""";

  private static final String RECOVER =
      """
      INSERT INTO cenotaph.hint SELECT DISTINCT k.subject, k.kind, k.hash, %s
      FROM %s t, LATERAL (SELECT * FROM cenotaph.key k WHERE k.hash = %s OFFSET 0) k
      WHERE k.subject IN (SELECT subject FROM w)""";

  private static final String PAGES =
      """
      SELECT sum(pg_relation_size(relation)) / current_setting('block_size')::bigint
      FROM cenotaph.member WHERE id = ?""";

  private JoinKeys() {}

  /** Leaves out a key that a live subject has too. */
  static void record(Sql sql, Schema schema, Targets targets, boolean byPlace) throws SQLException {
    Claims claims = new Claims();
    OwnedRows rows = new OwnedRows(claims, OwnedRows.Scope.LEFT, byPlace);
    Set<List<Object>> done = new HashSet<>();
    for (Link.Via link : schema.viaLinks()) {
      if (done.add(List.of(link.kind(), link.pairs().stream().map(Link.Pair::type).toList()))) {
        targets.run(
            sql,
            RECORD.formatted(
                KeyedHash.of(link.key("k")),
                texts(link, "k"),
                rows.joinedKeys(link),
                link.present("k"),
                claims.joinsLive(link, "k"),
                claims.byJoin(link, "k"),
                Quote.text(link.kind())));
      }
    }
  }

  /**
   * Finds the rows of recorded keys that have no hint, by hashing every row's key. That is needed
   * only for a subject that has been verified before, or after a crash.
   */
  static void recoverHints(Sql sql, Schema schema, Targets targets) throws SQLException {

    List<Link.Via> unhinted = new ArrayList<>();
    for (Link.Via link : schema.viaLinks()) {
      String query =
          "SELECT FROM w, LATERAL (%s LIMIT 1) k LIMIT 1"
              .formatted(UNHINTED.formatted(Quote.text(link.kind())));
      if (!targets.query(sql, query, row -> true).isEmpty() && !tooLargeToScan(sql, schema, link)) {
        unhinted.add(link);
      }
    }
    for (Link.Via link : unhinted) {
      targets.run(
          sql, RECOVER.formatted(texts(link, "t"), link.table().name, KeyedHash.of(link.key("t"))));
    }
  }

  /** A foreign key leaves no row behind a deleted one, but it does behind an anonymized one. */
  private static boolean tooLargeToScan(Sql sql, Schema schema, Link.Via link) throws SQLException {
    return schema.enforced(link)
        && !link.target().anonymizes()
        && sql.number(PAGES, link.table().id) > MOST_PAGES_TO_SCAN;
  }

  static void dropHints(Sql sql, Object subjects) throws SQLException {
    sql.run("DELETE FROM cenotaph.hint WHERE subject = ANY (?::text[])", subjects);
  }

  private static String texts(Link.Via link, String row) {
    return "ARRAY["
        + Quote.list(
            link.pairs(), pair -> pair.type().cast(pair.own().in(row)) + "::text COLLATE \"C\"")
        + "]";
  }
}
