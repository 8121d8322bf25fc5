package dev.cenotaph.postgres;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends the claims of keys' former holders. {@link KeyHolders} notes one even if it sees no row
 * under the key, since another transaction may be writing one. A claim that still leads to no row
 * must not outlast its subject's erasure. {@link VacantKeys} keeps it from the next row.
 */
final class FormerKeys {
  private static final String ANY_DUE =
      "SELECT EXISTS (SELECT FROM cenotaph.former WHERE check_at < now())";

  private static final String OLDEST_OPEN =
      "SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint";

  /** A transaction in the future is one of the server that a dump came from. */
  private static final String TAKE_DUE =
      """
      UPDATE cenotaph.former SET check_at = now() + '1 day', checked = true WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM cenotaph.former WHERE check_at < now()
          AND (checked OR left_by::text::bigint < ? OR left_by > pg_current_xact_id())
        ORDER BY check_at LIMIT 5000 FOR UPDATE SKIP LOCKED))
      RETURNING 1""";

  private static final String APPLY_RETAKEN =
      """
      WITH seen AS (DELETE FROM cenotaph.retaken RETURNING *)
      DELETE FROM cenotaph.former f USING seen WHERE f.hash = seen.hash AND f.n < seen.n""";

  /** A link, with one of the forms in which its keys have been filed. */
  record Use(Link.Via link, KeyForm form) {
    /** A test of the key {@code k} that the entry {@code f} has. */
    String test(String condition) {
      return "(SELECT %s FROM (SELECT %s) k)".formatted(condition, form.columns("f.key"));
    }
  }

  /** At some moment, the oldest open transaction, and one that began after all that were open. */
  private record Moment(long oldest, long later) {}

  private @Nullable Moment awaited;

  /** Transactions before this one ended before any writer that is still open began. */
  private long settled;

  /** Drops entries that have come to lead to no row, or to rows that someone else now holds. */
  synchronized boolean tidy(Sql sql) throws SQLException {
    if (sql.holds("SELECT EXISTS (TABLE cenotaph.retaken)")) {
      sql.run(APPLY_RETAKEN);
    }
    if (!sql.holds(ANY_DUE)) {
      return false;
    }
    followWriters(sql);
    if (sql.texts(TAKE_DUE, settled).isEmpty()) {
      return false;
    }
    for (List<Use> alike : byKind(Schema.read(sql))) {
      Use first = alike.get(0);
      sql.script(
          "DELETE FROM cenotaph.former f WHERE check_at = now() + '1 day' AND CASE kind WHEN %s THEN NOT %s OR %s END"
              .formatted(
                  Quote.text(first.form.kind()),
                  isNeeded(alike),
                  first.test(new Claims().joinsLiveRow(first.link, "k"))));
    }
    return true;
  }

  private void followWriters(Sql sql) throws SQLException {
    long later = sql.number("SELECT pg_current_xact_id()::text::bigint");
    long oldest = sql.number(OLDEST_OPEN);
    Moment moment = awaited == null ? new Moment(oldest, later) : awaited;
    if (oldest >= moment.later) {
      settled = moment.oldest;
      awaited = null;
    } else {
      awaited = moment;
    }
  }

  /** For a sweep, which has waited for every writer. */
  static void dropUnused(Sql sql, Schema schema, Targets targets) throws SQLException {
    for (List<Use> alike : byKind(schema)) {
      KeyForm form = alike.get(0).form;
      targets.run(
          sql,
          "DELETE FROM cenotaph.former f USING w WHERE %s AND CASE WHEN f.kind = %s AND f.generation <= w.through THEN NOT %s END"
              .formatted(JoinKeys.ofSubject("f", form), Quote.text(form.kind()), isNeeded(alike)));
    }
  }

  /** A statement that drops the entries whose keys are no values of the columns' new types. */
  static String dropUnreadable(KeyForm form) {
    String body =
        """
        DECLARE
          f cenotaph.former;
        BEGIN
          FOR f IN SELECT * FROM cenotaph.former WHERE kind = %s LOOP
            BEGIN
              PERFORM to_jsonb(k) FROM (SELECT %s) k;
            EXCEPTION WHEN data_exception THEN
              DELETE FROM cenotaph.former WHERE hash = f.hash;
            END;
          END LOOP;
        END"""
            .formatted(Quote.text(form.kind()), form.columns("f.key"));
    return "DO " + Quote.body(body) + ";\n";
  }

  private static String isNeeded(List<Use> alike) {
    return "(%s OR %s)".formatted(leadsToRows(alike), DeletedAccounts.had(alike.get(0).link));
  }

  static String leadsToRows(List<Use> alike) {
    return Quote.any(alike, use -> use.test(KeyHolders.hasRows(use.link)));
  }

  static List<List<Use>> byKind(Schema schema) {
    ListMultimap<String, Use> uses = LinkedListMultimap.create();
    for (Link.Via link : schema.viaLinks()) {
      link.forms().forEach(form -> uses.put(form.kind(), new Use(link, form)));
    }
    return uses.keySet().stream().map(uses::get).toList();
  }
}
