package dev.cenotaph.postgres.fence;

import static java.util.stream.Collectors.joining;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The SQL that says until when an erased row is kept: by its own table's rule, or because erased
 * rows that are kept refer to it, directly or through others.
 */
final class Retention {
  private static final String DESCENT =
      """
      WITH RECURSIVE below (id, part, place, due) AS (
        SELECT %d, %2$s.tableoid, %2$s.ctid, %3$s
        UNION SELECT next.* FROM below, LATERAL (%4$s) next)""";

  private static final String STEP =
      """
      SELECT %d, c.tableoid, c.ctid, %s FROM %s p, %s c
      WHERE below.id = %d AND p.tableoid = below.part AND p.ctid = below.place AND %s AND %s""";

  private final Schema schema;
  private final Claims claims;
  private final boolean erasedNow;

  /** {@code erasedNow} is for a preview, when the fences do not have the erasure's time. */
  Retention(Schema schema, Claims claims, boolean erasedNow) {
    this.schema = schema;
    this.claims = claims;
    this.erasedNow = erasedNow;
  }

  /** When the row falls due, which may be in the past, or null if no rule keeps it. */
  String due(PersonalTable table, String row) {
    return holders(table).isEmpty()
        ? ownDue(table, row)
        : "(" + descent(table, row) + " SELECT max(due) FROM below)";
  }

  /** That the row must stay for now. */
  String kept(PersonalTable table, String row) {
    return dueAfter(table, row, "now()");
  }

  /** The same by the clock, however long ago the transaction began. */
  String stillKept(PersonalTable table, String row) {
    return dueAfter(table, row, "clock_timestamp()");
  }

  /** That a rule keeps the row, or did until it fell due. */
  String everKept(PersonalTable table, String row) {
    return table.keep() != null ? "true" : dueAfter(table, row, "'-infinity'");
  }

  boolean mayKeep(PersonalTable table) {
    return !keepers(table).isEmpty();
  }

  String why(PersonalTable table) {
    PostgresConfig.Keep keep = table.keep();
    return keep != null
        ? keep.why()
        : keepers(table).stream()
            .map(keeper -> keeper.why())
            .distinct()
            .collect(joining("; ", "referred to by rows kept for: ", ""));
  }

  /** A column of the erasure that ended a claim to a row of the table, or null if none is noted. */
  static String ofErasure(String column, String claim, PersonalTable table) {
    return """
        (SELECT e.%s FROM cenotaph.erasure e WHERE e.subject = %2$s.subject AND e.generation > %2$s.generation
          AND e.last_table_id >= %3$d ORDER BY e.generation LIMIT 1)"""
        .formatted(column, claim, table.id);
  }

  /** The descent is lazy, so this stops at the first row that answers it. */
  private String dueAfter(PersonalTable table, String row, String time) {
    return holders(table).isEmpty()
        ? "(%s > %s) IS TRUE".formatted(ownDue(table, row), time)
        : "EXISTS (%s SELECT FROM below WHERE due > %s)".formatted(descent(table, row), time);
  }

  private String ownDue(PersonalTable table, String row) {
    PostgresConfig.Keep keep = table.keep();
    if (keep == null) {
      return "NULL::timestamptz";
    }
    List<String> starts = new ArrayList<>();
    if (keep.from() != null) {
      Column from = table.column(keep.from());
      boolean zoned = from.type().equals("timestamp with time zone");
      starts.add(from.in(row) + (zoned ? "" : "::timestamp AT TIME ZONE 'UTC'"));
    }
    if (!erasedNow) {
      starts.add(
          "(SELECT max(coalesce(%s, f.erased_at)) FROM (%s) claim JOIN cenotaph.fence f USING (subject))"
              .formatted(
                  ofErasure("at", "claim", table),
                  claims.all(table, row)
                      + Quote.join(
                          Shares.links(table),
                          "",
                          link -> " UNION ALL " + Shares.of(claims, link, row))));
    }
    starts.add("now()");
    // The bounds keep an infinite date from becoming no time at all.
    return "(least(greatest(coalesce(%s), '1900-01-01Z'), '8000-01-01Z') + %s::interval)"
        .formatted(String.join(", ", starts), Quote.text(keep.period()));
  }

  private String descent(PersonalTable table, String row) {
    String steps =
        Quote.join(
            holders(table),
            " UNION ALL ",
            key -> {
              PersonalTable child = Objects.requireNonNull(key.child());
              return STEP.formatted(
                  child.id,
                  ownDue(child, "c"),
                  key.parent().name,
                  key.from(),
                  key.parent().id,
                  key.refers("c", "p"),
                  claims.anyPending(child, "c"));
            });
    return DESCENT.formatted(table.id, row, ownDue(table, row), steps);
  }

  /** The foreign keys along which kept rows can hold back a row of this table. */
  private List<ForeignKey> holders(PersonalTable table) {
    return referrers(table).stream()
        .flatMap(each -> schema.keysTo(each).stream())
        .filter(key -> key.child() != null && mayKeep(key.child()))
        .toList();
  }

  private List<PostgresConfig.Keep> keepers(PersonalTable table) {
    return referrers(table).stream().flatMap(each -> Stream.ofNullable(each.keep())).toList();
  }

  /** The table, and every personal table whose foreign keys lead to it. */
  private List<PersonalTable> referrers(PersonalTable table) {
    List<PersonalTable> found = new ArrayList<>(List.of(table));
    for (int i = 0; i < found.size(); i++) {
      for (ForeignKey key : schema.keysTo(found.get(i))) {
        if (key.child() != null && !found.contains(key.child())) {
          found.add(key.child());
        }
      }
    }
    return found;
  }
}
