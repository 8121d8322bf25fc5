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
   * A key is recorded for all its erased owners, so that no check depends on another's sweep. A
   * live former holder had lost it to them, and must not get it back when their rows go.
   */
  private static final String RECORD =
      """
      , found AS MATERIALIZED (
        SELECT w.subject AS asked, c.subject, c.generation, %1$s AS hash, %2$s AS key
        FROM w, LATERAL (SELECT * FROM (%3$s) k WHERE %4$s AND %5$s OFFSET 0) k, LATERAL (%6$s) c),
      passed_on AS (DELETE FROM cenotaph.former f USING found WHERE f.hash = found.hash AND %11$s),
      hinted AS (
        INSERT INTO cenotaph.hint SELECT DISTINCT subject, %7$s, hash, key FROM found f
        WHERE %8$b AND subject = asked AND NOT EXISTS (
          SELECT FROM cenotaph.hint h
          WHERE h.subject = f.subject AND h.kind = %7$s AND h.hash = f.hash OFFSET 0))
      INSERT INTO cenotaph.key AS k SELECT DISTINCT hash, subject, found.generation, %7$s,
        %9$s
      FROM found JOIN cenotaph.fence USING (subject) ON CONFLICT (hash, subject, generation) DO %10$s""";

  /** A key that {@link ErasureRecord} has put back has no position yet. */
  private static final String RENEW =
      """
      UPDATE SET released = false, position = coalesce(nullif(k.position, 0), excluded.position)
      WHERE k.released OR k.position = 0""";

  /** A kept row still has a key that has passed on, and does not make it a shared one. */
  private static final String SHARERS =
      """
      SELECT * FROM (%s) c WHERE c.subject = w.subject AND NOT (%s) AND NOT %s AND NOT EXISTS (
        SELECT FROM cenotaph.key r WHERE %s AND r.subject = c.subject AND r.generation = c.generation AND r.position > 0)""";

  /** The keys that erased subjects had left are recorded by now, or are someone else's. */
  private static final String FORGET_FORMER =
      "DELETE FROM cenotaph.former f USING w WHERE %s AND f.generation <= w.through AND NOT (%s)";

  private static final String UNHINTED =
      """
      SELECT FROM cenotaph.key k WHERE %s
        AND k.generation <= w.through
        AND NOT EXISTS (SELECT FROM cenotaph.hint h
          WHERE h.subject = k.subject AND h.kind = %s AND h.hash = k.hash OFFSET 0)""";

  private static final String RECOVER =
      """
      INSERT INTO cenotaph.hint SELECT DISTINCT k.subject, %s, k.hash, %s
      FROM %s t, LATERAL (SELECT * FROM cenotaph.key k WHERE %s OFFSET 0) k
      WHERE k.subject IN (SELECT subject FROM w)""";

  private static final String PAGES =
      """
      SELECT sum(pg_relation_size(relation)) / current_setting('block_size')::bigint
      FROM cenotaph.member WHERE id = ?""";

  private JoinKeys() {}

  /**
   * That an entry of {@code cenotaph.key} or {@code cenotaph.former} is of the subject {@code w}.
   */
  static String ofSubject(String entry, KeyForm form) {
    return "%1$s.subject || ' ' || %1$s.kind = w.subject || ' ' || %2$s AND %1$s.kind = %2$s"
        .formatted(entry, Quote.text(form.kind()));
  }

  /** A key that a live subject has too is recorded apart, as a share. */
  static void record(Sql sql, Schema schema, Targets targets, boolean byPlace) throws SQLException {
    Claims claims = Claims.sparingUndated();
    OwnedRows rows = new OwnedRows(claims, OwnedRows.Scope.LEFT, byPlace);
    Set<List<Object>> done = new HashSet<>();
    for (Link.Via link : schema.viaLinks()) {
      KeyForm form = link.form();
      List<ValueType> types = link.pairs().stream().map(Link.Pair::type).toList();
      if (done.add(List.of(form.kind(), types))) {
        targets.run(
            sql,
            RECORD.formatted(
                form.hash("k"),
                form.texts("k"),
                rows.joinedKeys(link),
                link.present("k"),
                "NOT " + claims.joinsLive(link, "k"),
                claims.byJoin(link, "k"),
                Quote.text(form.kind()),
                true,
                "max(position) OVER (PARTITION BY hash)",
                RENEW,
                claims.isLive("f")));
      }
      if (schema.mayShare(link) && done.add(List.of(form.kind(), types, Shares.anonymizes(link)))) {
        targets.run(
            sql,
            RECORD.formatted(
                form.shared().hash("k"),
                form.texts("k"),
                rows.joinedKeys(link),
                link.present("k"),
                claims.joinsLive(link, "k"),
                SHARERS.formatted(
                    claims.byJoin(link, "k"),
                    claims.isLive("c"),
                    Shares.allRecorded(link, "c"),
                    link.files("r", "k")),
                Quote.text(form.shared().kind()),
                Shares.anonymizes(link),
                "coalesce(%s, position)"
                    .formatted(Retention.ofErasure("position", "found", link.table())),
                "NOTHING",
                false));
      }
    }
    for (KeyForm form :
        schema.viaLinks().stream()
            .flatMap(link -> link.forms().stream())
            .filter(form -> done.add(List.of(form.kind())))
            .toList()) {
      targets.run(sql, FORGET_FORMER.formatted(ofSubject("f", form), claims.isLive("f")));
    }
  }

  /**
   * Finds the rows of recorded keys that have no hint, by hashing every row's key. That is needed
   * only for a subject that has been verified before, or after a crash.
   */
  static void recoverHints(Sql sql, Schema schema, Targets targets) throws SQLException {

    List<String> scans = new ArrayList<>();
    for (Link.Via link : schema.viaLinks()) {
      if (lacksHints(sql, targets, link.forms()) && !tooLargeToScan(sql, schema, link)) {
        scans.add(scan(link, link.forms()));
      }
      if (Shares.anonymizes(link) && lacksHints(sql, targets, Shares.forms(link))) {
        scans.add(scan(link, Shares.forms(link)));
      }
    }
    for (String scan : scans) {
      targets.run(sql, scan);
    }
  }

  /** Hints are always in the first form, which is the present one. */
  private static boolean lacksHints(Sql sql, Targets targets, List<KeyForm> forms)
      throws SQLException {
    String unhinted =
        Quote.join(
            forms,
            " UNION ALL ",
            form -> UNHINTED.formatted(ofSubject("k", form), Quote.text(forms.get(0).kind())));
    String query = "SELECT FROM w, LATERAL (%s LIMIT 1) k LIMIT 1".formatted(unhinted);
    return !targets.query(sql, query, row -> true).isEmpty();
  }

  private static String scan(Link.Via link, List<KeyForm> forms) {
    return RECOVER.formatted(
        Quote.text(forms.get(0).kind()),
        link.form().texts("t"),
        link.table().name,
        KeyForm.matches(forms, "k.hash", "t"));
  }

  /** A foreign key leaves no row behind a deleted one, but it does behind an anonymized one. */
  private static boolean tooLargeToScan(Sql sql, Schema schema, Link.Via link) throws SQLException {
    return schema.enforced(link)
        && !link.target().anonymizes()
        && sql.number(PAGES, link.table().id) > MOST_PAGES_TO_SCAN;
  }

  static void dropHints(Sql sql, String[] subjects) throws SQLException {
    sql.run(
        "DELETE FROM cenotaph.hint WHERE subject = ANY (?::text[])",
        (Object) StoredIds.of(sql).stored(subjects));
  }
}
