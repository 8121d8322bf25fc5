package dev.cenotaph.postgres.catalog;

import dev.cenotaph.postgres.fence.TableFunctions;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.sweep.OwnedRows;
import java.io.IOException;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A live subject's rows that may be from before an erasure. See undated.sql. */
public final class UndatedRows {
  private static final String WAY_OUT =
      "As the agent's role, call cenotaph.rows_are_new or cenotaph.rows_are_old for each row of the"
          + " view cenotaph.undated. If a subject has both kinds, delete the old ones first";

  private static final String OF_SUBJECTS =
      """
      SELECT relation::text FROM cenotaph.undated, (SELECT ?::text[]) asked (subjects)
      WHERE (hidden AND subject = ANY (subjects)) OR predecessors && subjects ORDER BY 1 LIMIT 1""";

  private static final String BY_TABLE =
      "SELECT relation::text, count(*) FROM cenotaph.undated GROUP BY 1 ORDER BY 1";

  private UndatedRows() {}

  /** Throws if any of these subjects has such rows. */
  public static void requireNone(Sql sql, String... subjects) throws SQLException, IOException {
    for (String table : sql.texts(OF_SUBJECTS, (Object) StoredIds.of(sql).stored(subjects))) {
      throw new IOException(
          "%s has rows that may be this subject's from before its erasure, or may be new. %s"
              .formatted(table, WAY_OUT));
    }
  }

  /** Each table that has such rows, and its problem. */
  public static Map<String, String> tables(Sql sql) throws SQLException {
    Map<String, String> problems = new LinkedHashMap<>();
    sql.list(BY_TABLE, row -> Map.entry(row.getString(1), row.getLong(2)))
        .forEach(
            table ->
                problems.put(
                    table.getKey(),
                    "has rows that may be from before an erasure, of subjects (%d) who were reopened or took an erased subject's key. %s"
                        .formatted(table.getValue(), WAY_OUT)));
    return problems;
  }

  /** How the database names a link. Unlike its number, this outlasts a change of the rule. */
  public static String name(Link link) {
    return Quote.text(link instanceof Link.Direct direct ? direct.column().name() : "");
  }

  /** What asks for a search of this link, and of no join on other columns. */
  public static String ownName(Link link) {
    return Quote.text(link.columns().get(0).name());
  }

  public static List<Link> unstated(PersonalTable table) {
    return table.links.stream().filter(link -> !link.stated()).toList();
  }

  /** That the row is not live merely by a claim which is in doubt. */
  public static String shows(PersonalTable table, String row) {
    Claims all = new Claims();
    Claims trusted =
        all.onlyWhere(
            subject ->
                "NOT EXISTS (SELECT FROM cenotaph.undated \" u\" WHERE \" u\".hidden AND \" u\".attached = %d AND \" u\".subject = %s)"
                    .formatted(table.id, subject));
    return "NOT %s OR %s"
        .formatted(
            all.anyLive(unstated(table), row),
            Quote.any(table.links, link -> (link.stated() ? all : trusted).live(link, row)));
  }

  /** The table's own parts of find_undated() and date_rows(). */
  public static String functions(PersonalTable table, boolean gainsStamp) {
    return forEachLink(table, "find_undated", "name, regclass", UndatedRows::find)
        + forEachLink(
            table, "date_rows", "name, text, bigint, boolean, regclass", UndatedRows::date)
        + TableFunctions.function(
            table.object("unmark_refilled") + "(regclass) RETURNS void",
            "SET jit = off",
            "BEGIN\n" + unmarkRefilled(table) + "END")
        + TableFunctions.function(
            table.object("find_heirs") + "(regclass, boolean, name[] = ARRAY['']) RETURNS void",
            "SET jit = off",
            "#variable_conflict use_column\nBEGIN\n"
                + "PERFORM %s($1);\n".formatted(table.object("unmark_refilled"))
                + Quote.join(table.viaLinks(), "", link -> findHeirs(link, gainsStamp))
                + "END");
  }

  /** A restore brings a row back as it was, and leaves the record that it has been anonymized. */
  private static String unmarkRefilled(PersonalTable table) {
    return table.anonymized().isEmpty()
        ? ""
        : """
        IF EXISTS (SELECT FROM cenotaph.key WHERE kind = %s) THEN
          DELETE FROM cenotaph.key k USING %s t
          WHERE ($1 IS NULL OR t.tableoid = $1) AND num_nonnulls(%s) > 0 AND k.hash = %s;
        END IF;
        """
            .formatted(
                Quote.text(table.anonymizedKind()),
                table.name,
                Quote.list(table.anonymized(), column -> column.in("t")),
                KeyedHash.of(table.anonymizedKey("t")));
  }

  /**
   * Notes the live subjects who have rows under a key that an erased one had. The arguments are a
   * partition or null, whether to hide the rows, and which links to search. It reads all of them,
   * if any key is recorded. Only an upgrade leaves them in view. Until then, a table with no stamps
   * gave a reopened subject its own kept rows too.
   */
  private static String findHeirs(Link.Via link, boolean gainsStamp) {
    Claims claims = new Claims();
    return """
        IF $3 && ARRAY['', %s]::name[] AND EXISTS (SELECT FROM cenotaph.key WHERE kind IN (%s)) THEN
          INSERT INTO cenotaph.undated_link AS u SELECT DISTINCT c.subject, c.generation, %d, '', k.subject, $2
          FROM %s t, LATERAL (SELECT * FROM cenotaph.key k WHERE %s OFFSET 0) k, LATERAL (%s) c
          WHERE ($1 IS NULL OR t.tableoid = $1) AND c.standing AND %s
            AND (c.subject <> k.subject OR (%b AND NOT $2 AND c.generation > k.generation))
          ON CONFLICT ON CONSTRAINT undated_link_pkey DO UPDATE SET hidden = u.hidden OR $2;
        END IF;
        """
        .formatted(
            ownName(link),
            Quote.list(link.forms(), form -> Quote.text(form.kind())),
            link.table().id,
            link.table().name,
            link.files("k", "t"),
            claims.of(link, "t"),
            claims.isLive("c"),
            gainsStamp);
  }

  private static String forEachLink(
      PersonalTable table, String name, String parameters, Function<Link, String> step) {
    String steps =
        Quote.join(
            table.links,
            "",
            link ->
                "  IF $1 IN (%s, %s) THEN\n%s\n  END IF;\n"
                    .formatted(name(link), ownName(link), step.apply(link)));
    return TableFunctions.function(
        "%s(%s) RETURNS void".formatted(table.object(name), parameters),
        "SET jit = off",
        "#variable_conflict use_column\nBEGIN\n" + steps + "END");
  }

  private static String find(Link link) {
    String older =
        link.stated() ? mayBeNew((Link.Direct) link, "$2") : "($2 IS NULL OR t.tableoid = $2)";
    return """
        INSERT INTO cenotaph.undated_link (subject, generation, attached, link, part)
        SELECT w.subject, w.generation, %d, %s, %s FROM cenotaph_private.reopened w
        WHERE EXISTS (SELECT %s AND %s) ON CONFLICT DO NOTHING;"""
        .formatted(
            link.table().id,
            name(link),
            link.stated() ? "coalesce($2::oid, 0)" : "0",
            rows(link, OwnedRows.Scope.BOTH),
            older);
  }

  /** In a loaded partition, only the column's default is in doubt. Null is the whole table. */
  private static String mayBeNew(Link.Direct link, String part) {
    return "%1$s < w.generation AND (%2$s IS NULL OR (t.tableoid = %2$s AND %1$s = 1))"
        .formatted(new Claims().generation(link, "t"), part);
  }

  /** A link with no column cannot mark a row as old, so it must have none that would show. */
  private static String date(Link link) {
    String subject = "FROM cenotaph_private.as_target($2, $3) w WHERE true";
    String ifOld =
        link.stated()
            ? ""
            : """
            IF NOT $4 AND EXISTS (SELECT %s AND EXISTS (SELECT %s AND %s)) THEN
              RAISE 'cenotaph: these rows have no generation column, so they cannot be marked as old'
                USING HINT = 'Delete the old ones, and then call cenotaph.rows_are_new.';
            END IF;
            """
                .formatted(subject, rows(link, OwnedRows.Scope.LIVE), new Claims().live(link, "t"));
    return link instanceof Link.Direct direct
        ? ifOld + "IF $4 THEN\n" + renew(direct, subject) + ";\nEND IF;"
        : ifOld;
  }

  private static String renew(Link.Direct link, String subject) {
    PersonalTable table = link.table();
    Column generation = link.generation();
    if (generation == null) {
      return """
          INSERT INTO cenotaph.key SELECT key.hash, $2, $3, %s, f.position
          FROM cenotaph.fence f, LATERAL (SELECT w.* %s) w, LATERAL (SELECT %s AS hash %s) key
          WHERE f.subject = $2 ON CONFLICT DO NOTHING"""
          .formatted(
              Quote.text(link.generationKind()),
              subject,
              KeyedHash.of(link.generationKey("t")),
              rows(link, OwnedRows.Scope.BOTH));
    }
    String update =
        """
        UPDATE %s t SET %s = w.generation FROM cenotaph_private.reopened w, " asked" a
        WHERE %s AND %s = w.subject AND %s AND (w.subject, w.generation) = (a.subject, a.generation)"""
            .formatted(
                table.name,
                generation.sql(),
                OwnedRows.sameValue(link, "t"),
                link.subject("t"),
                mayBeNew(link, "a.part"));
    return """
        PERFORM cenotaph_private.quietly(%d,
          format('WITH " asked" (subject, generation, part) AS (SELECT %%L, %%s, %%L::oid) ', $2, $3, $5::oid) || %s)"""
        .formatted(table.id, Quote.text(update));
  }

  /** FROM and WHERE clauses for the rows {@code t} of the subject {@code w}. */
  private static String rows(Link link, OwnedRows.Scope scope) {
    return new OwnedRows(new Claims(), scope).from(link, link.table().name);
  }
}
