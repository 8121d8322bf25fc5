package dev.cenotaph.postgres;

import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Generations;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The other erased subjects that some rows name, read just before a sweep deletes the rows.
 *
 * <p>A sweep usually cuts its own link and leaves such a row to them. A link with no column to cut
 * does not allow that, so the row goes, and each of them gets a credit that its own sweep counts.
 * Its erasure could otherwise report that no row was found.
 */
final class CoOwners {
  private static final String NAMED =
      "SELECT DISTINCT t.tableoid::text || t.ctid, c.subject, c.generation FROM ONLY %s t, LATERAL (%s) c WHERE %s";

  private static final String CREDIT =
      """
      INSERT INTO cenotaph.key SELECT uuid_send(gen_random_uuid()), subject, generation, 'credit', 0
      FROM unnest(?::text[], ?::bigint[]) given (subject, generation)""";

  private static final String REDEEM =
      """
      , used AS (DELETE FROM cenotaph.key WHERE ctid = ANY (ARRAY(
        SELECT found.ctid FROM w, LATERAL (SELECT k.ctid FROM cenotaph.key k
          WHERE k.subject || ' ' || k.kind = w.subject || ' credit' AND k.kind = 'credit'
            AND k.generation <= w.through LIMIT w.room) found)) RETURNING subject)
      SELECT w.n, count(*) FROM used JOIN w USING (subject) GROUP BY w.n""";

  private record Named(String row, String subject, long generation) {}

  private final Sql sql;
  private final List<Named> named = new ArrayList<>();

  CoOwners(Sql sql, Claims claims, List<LockedRow> rows) throws SQLException {
    this.sql = sql;
    for (var part : LockedRow.byTable(rows).entrySet()) {
      PersonalTable table = part.getKey().root();
      if (givesCredits(table)) {
        String owners =
            Quote.join(
                table.directLinks(), " UNION ALL ", link -> "(" + claims.of(link, "t") + ")");
        named.addAll(
            sql.list(
                NAMED.formatted(part.getKey().name(), owners, LockedRow.AT_PLACES),
                row -> new Named(row.getString(1), row.getString(2), row.getLong(3)),
                LockedRow.places(part.getValue())));
      }
    }
  }

  /** Credits them with the rows that another subject's sweep has deleted. */
  void credit(List<LockedRow> gone) throws SQLException {
    if (named.isEmpty()) {
      return;
    }
    Map<String, String> sweptFor = new HashMap<>();
    StoredIds ids = StoredIds.of(sql);
    for (LockedRow row : gone) {
      sweptFor.put(row.id(), ids.stored(row.owner().subject())[0]);
    }
    List<Named> owed =
        named.stream()
            .filter(
                one -> sweptFor.containsKey(one.row) && !one.subject.equals(sweptFor.get(one.row)))
            .toList();
    if (!owed.isEmpty()) {
      sql.run(
          CREDIT,
          owed.stream().map(Named::subject).toArray(String[]::new),
          owed.stream().mapToLong(Named::generation).toArray());
    }
  }

  /** Credits each target with so many rows, which were changed ahead of its sweep. */
  static void credit(Sql sql, Map<Target, Long> rows) throws SQLException {
    List<String> subjects = new ArrayList<>();
    rows.forEach(
        (target, count) ->
            subjects.addAll(Collections.nCopies(count.intValue(), target.subject())));
    if (!subjects.isEmpty()) {
      sql.run(
          CREDIT,
          StoredIds.of(sql).stored(subjects.toArray(String[]::new)),
          subjects.stream().mapToLong(each -> Generations.FIRST).toArray());
    }
  }

  /**
   * A statement for a trigger, which credits the subject of a claim with a row that it has lost.
   */
  static String creditClaim(String claim) {
    return """
        INSERT INTO cenotaph.key
        VALUES (uuid_send(gen_random_uuid()), %1$s ->> 'subject', (%1$s -> 'generation')::bigint, 'credit', 0);
        """
        .formatted(claim);
  }

  /** Uses up as many credits as each target has room for, and says how many that was. */
  static Map<Target, Long> redeem(Sql sql, Schema schema, Targets targets) throws SQLException {
    Map<Target, Long> used = new HashMap<>();
    if (schema.tables.stream().anyMatch(table -> table.links.size() > 1)
        || SharedRows.canExist(schema)) {
      targets.query(
          sql,
          REDEEM,
          row -> used.merge(targets.list().get(row.getInt(1)), row.getLong(2), Long::sum));
    }
    return used;
  }

  private static boolean givesCredits(PersonalTable table) {
    return !table.directLinks().isEmpty()
        && table.links.stream().anyMatch(link -> link.cutBy().isEmpty());
  }
}
