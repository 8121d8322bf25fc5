package dev.cenotaph.postgres.fence;

import static java.util.stream.Collectors.joining;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL that says until when an erased row is kept: by its own table's rule, or because erased
 * rows that are kept refer to it, directly or through others.
 */
public final class Retention {
  private static final String DESCENT =
      """
      WITH RECURSIVE below (id, part, place, due) AS (
        SELECT %s, %2$s.tableoid, %2$s.ctid, %3$s
        UNION SELECT next.* FROM below, LATERAL (%4$s) next)""";

  private static final String STEP =
      """
      SELECT %s, c.tableoid, c.ctid, %s FROM %s p, %s c
      WHERE below.id = %s AND p.tableoid = below.part AND p.ctid = below.place AND %s AND %s""";

  private final Schema schema;

  /** The owners who count as erased from now, whatever the fences say, or null. */
  private final @Nullable String doomed;

  /** What the answer is for. */
  private enum Use {
    CHANGE,
    READ,
    /** It gives the rules' own dates, whatever may be under a hold. */
    DATE
  }

  private final Use use;

  private Retention(Schema schema, @Nullable String doomed, Use use) {
    this.use = use;
    this.schema = schema;
    this.doomed = doomed;
  }

  public static Retention of(Schema schema) {
    return new Retention(schema, null, Use.CHANGE);
  }

  /** For a preview. The argument is the SQL for an array of the owners that would be erased. */
  public static Retention ifErased(Schema schema, String owners) {
    return new Retention(schema, owners, Use.DATE);
  }

  /** The same rules, as if no erasure could be under a hold. */
  public Retention withoutHolds() {
    return new Retention(schema, doomed, Use.DATE);
  }

  /** That an erasure which keeps rows names the row by one of these links, and may be held. */
  public static String mayBeHeld(List<Link> links, String row) {
    return "cenotaph_private.unless_held('1900-01-01Z', %s, true) > now()"
        .formatted(Owners.of(links, row));
  }

  /** When the row falls due, which may be in the past, or null if no rule keeps it. */
  public String due(PersonalTable table, String row) {
    return holders(table).isEmpty()
        ? ownDue(table, row)
        : "(" + descent(table, row) + " SELECT max(due) FROM below)";
  }

  /** That the row must stay for now. */
  public String kept(PersonalTable table, String row) {
    return dueAfter(table, row, "now()");
  }

  /** The same for a read, and by the clock, however long ago the transaction began. */
  public String stillKept(PersonalTable table, String row) {
    return new Retention(schema, doomed, Use.READ).dueAfter(table, row, "clock_timestamp()");
  }

  /** That a rule keeps the row, or did until it fell due. */
  public String everKept(PersonalTable table, String row) {
    return table.keep() != null ? "true" : dueAfter(table, row, "'-infinity'");
  }

  public boolean mayKeep(PersonalTable table) {
    return !keepers(table).isEmpty();
  }

  public String why(PersonalTable table) {
    PostgresConfig.Keep keep = table.keep();
    return keep != null
        ? keep.why()
        : keepers(table).stream()
            .map(keeper -> keeper.why())
            .distinct()
            .collect(joining("; ", "referred to by rows kept for: ", ""));
  }

  /**
   * Wraps one of the questions above, about the row {@code t}. A row that only mentions an erased
   * subject is kept only for an erased owner of its own.
   */
  public String unlessMentioned(PersonalTable table, String answer, String otherwise) {
    return table.links.stream().allMatch(Link::owns) || !mayKeep(table)
        ? answer
        : "CASE WHEN %s THEN %s ELSE %s END"
            .formatted(hasErasedOwner(table, "t"), answer, otherwise);
  }

  /** That the row has an owner whose erasure has yet to deal with it. */
  private String hasErasedOwner(PersonalTable table, String row) {
    return doomed == null
        ? Owners.anyDead(table, row)
        : "(%s && %s OR %s)".formatted(Owners.of(table, row), doomed, Owners.anyDead(table, row));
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
      // The rows that kept it may have been another subject's, and have gone on their date.
      return use == Use.DATE || !mayKeep(table)
          ? "NULL::timestamptz"
          : "nullif(%s, '-infinity')".formatted(unlessHeld("'-infinity'", table, row));
    }
    List<String> starts = new ArrayList<>();
    if (keep.from() != null) {
      Column from = table.column(keep.from());
      boolean zoned = from.type().equals("timestamp with time zone");
      starts.add(from.in(row) + (zoned ? "" : "::timestamp AT TIME ZONE 'UTC'"));
    }
    if (doomed == null) {
      starts.add("cenotaph_private.erased_at(" + Owners.of(table, row) + ", " + table.id + ")");
    }
    starts.add("now()");
    // The bounds keep an infinite date from becoming no time at all.
    String due =
        "(least(greatest(coalesce(%s), '1900-01-01Z'), '8000-01-01Z') + %s::interval)"
            .formatted(String.join(", ", starts), Quote.text(keep.period()));
    return use == Use.DATE ? due : unlessHeld(due, table, row);
  }

  /** Every erasure that the row names lists it as kept, so it waits for the word on each. */
  private String unlessHeld(String due, PersonalTable table, String row) {
    return "cenotaph_private.unless_held(%s, %s, %s)"
        .formatted(due, Owners.of(table.links, row), use == Use.CHANGE);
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
                  hasErasedOwner(child, "c"));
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
