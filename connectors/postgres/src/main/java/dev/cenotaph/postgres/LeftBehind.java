package dev.cenotaph.postgres;

import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rows that an erasure may have left in a joined table, because the join was not attached when it
 * swept, or the table has been restored since, or they have lost their owner unnoted. It recorded
 * no keys for them, so counting again finds none, and would certify the table as clean. They have
 * no owner, and cannot be told from rows that never had one. So any such row is a fault until the
 * team has deleted it or vouched for the table.
 */
final class LeftBehind {
  private static final String PROBLEM =
      "has rows with no owner, which erasures cannot reach, after a restore, a new join or the loss of their parents; delete"
          + " them, or if they are no erased subject's, name the table in \"accept\", and attach again";

  private static final String NOTE = "INSERT INTO cenotaph.left_behind VALUES (%d, %b);\n";

  private static final String TABLES =
      "SELECT relation::text FROM cenotaph.left_behind JOIN cenotaph.attached ON id = attached";

  /** The tables and partitions that have gone, or were emptied, with their keys unnoted. */
  private static final String LOST_PARTS =
      "FROM cenotaph.judged j WHERE NOT leaving AND j.relation NOT IN (SELECT relation FROM cenotaph.member JOIN pg_class c ON c.oid = relation)";

  private static final String TAKE_ARRIVED =
      """
      WITH taken AS (DELETE FROM cenotaph.arrived RETURNING relation)
      SELECT id, relation::text FROM taken JOIN cenotaph.member USING (relation)""";

  /** Joined tables that would outlast a crash, each with a part of its target that would not. */
  private static final String UNLOGGED_TARGETS =
      """
      FROM cenotaph.attached joined, jsonb_array_elements(joined.rule #> '{listed,via}') via,
        cenotaph.attached target JOIN cenotaph.member part USING (id) JOIN pg_class c ON c.oid = part.relation
      WHERE target.rule #>> '{listed,name}' = via ->> 'table' AND relkind = 'r' AND relpersistence = 'u' AND EXISTS (
        SELECT FROM cenotaph.member m JOIN pg_class own ON own.oid = m.relation
        WHERE m.id = joined.id AND own.relkind = 'r' AND own.relpersistence = 'p')""";

  private static final String UNLOGGED =
      "is unlogged, so a crash or a restore would empty it and leave the rows of %s with no owner;"
          + " make it LOGGED, or give that table a subject column in place of the join";

  private final Sql sql;
  private final int format;
  final boolean anyErased;

  /** For an attach of a database in this format, which is 0 if it is not attached. */
  LeftBehind(Sql sql, int format) throws SQLException {
    this.sql = sql;
    this.format = format;
    anyErased =
        format > 0 && sql.holds("SELECT EXISTS (SELECT FROM cenotaph.fence WHERE generation > 1)");
  }

  static List<StoreFault> faults(Sql sql) throws SQLException {
    List<StoreFault> faults =
        sql.list(TABLES, row -> Faults.of(StoreFault.Kind.COPY, row.getString(1), PROBLEM, true));
    faults.addAll(
        sql.list(
            "SELECT part.relation::text, joined.relation::text " + UNLOGGED_TARGETS,
            row ->
                Faults.of(
                    StoreFault.Kind.COPY,
                    row.getString(1),
                    UNLOGGED.formatted(row.getString(2)),
                    true)));
    return faults;
  }

  /** A statement for a part that is emptied of rows which its own snapshot may not show. */
  static String noteUnseen(PersonalTable table) {
    return """
        IF current_setting('transaction_isolation') <> 'read committed' THEN
          INSERT INTO cenotaph.judged VALUES (0, %d);
        END IF;"""
        .formatted(table.id);
  }

  /**
   * For the agent, before it lists the faults. It reads the tables that join a lost partition. An
   * unlogged one may be lost at any time, so it is looked at once more when it is logged.
   */
  static void followLostParts(Sql sql) throws SQLException {
    searchUnderLostParts(sql);
    searchNewParts(sql);
    sql.run(
        "INSERT INTO cenotaph.judged SELECT 0, id FROM (SELECT target.id "
            + UNLOGGED_TARGETS
            + " EXCEPT SELECT attached FROM cenotaph.judged WHERE relation = 0) unnoted");
  }

  private static void searchUnderLostParts(Sql sql) throws SQLException {
    if (!sql.holds("SELECT EXISTS (SELECT " + LOST_PARTS + ")")
        || !Faults.ofTheFence(sql).isEmpty()) {
      return;
    }
    List<String> lost = sql.texts("DELETE " + LOST_PARTS + " RETURNING attached");
    Schema schema = Schema.read(sql);
    LeftBehind check = new LeftBehind(sql, Attachment.FORMAT);
    for (Link.Via link : schema.viaLinks()) {
      if (lost.contains(Integer.toString(link.target().id))) {
        check.search(schema, link, link.table().name);
      }
    }
  }

  /** A sweep records no key that its subject had left, if the rows under it are away. */
  private static void searchNewParts(Sql sql) throws SQLException {
    if (!sql.holds("SELECT EXISTS (TABLE cenotaph.arrived)") || !Faults.ofTheFence(sql).isEmpty()) {
      return;
    }
    Schema schema = Schema.read(sql);
    LeftBehind check = new LeftBehind(sql, Attachment.FORMAT);
    for (var part : sql.list(TAKE_ARRIVED, row -> Map.entry(row.getInt(1), row.getString(2)))) {
      for (Link.Via link : schema.viaLinks()) {
        if (check.anyErased && link.table().id == part.getKey()) {
          check.search(schema, link, "ONLY " + part.getValue());
        }
      }
    }
  }

  private void search(Schema schema, Link.Via link, String part) throws SQLException {
    PersonalTable table = link.table();
    if (link.listed()
        && !schema.enforced(link)
        && !sql.holds("SELECT ? IN (TABLE cenotaph.accepted)", table.name)
        && hasOwnerless(table, part, table.rule, table.links, link.present("t"))) {
      sql.run("INSERT INTO cenotaph.left_behind VALUES (?) ON CONFLICT DO NOTHING", table.id);
    }
  }

  /**
   * The statement that makes the table a fault, if it has such rows. It may read all of the table,
   * so it is asked before attach takes its locks.
   */
  String note(
      Schema schema, PersonalTable table, Schema.@Nullable Entry was, Map<String, Column> stored)
      throws SQLException {
    boolean foundBefore =
        format > 1
            && sql.holds("SELECT ? IN (SELECT attached FROM cenotaph.left_behind)", table.id);
    boolean nulledBefore =
        format > 2
            && sql.holds(
                "SELECT ? IN (SELECT attached FROM cenotaph.left_behind WHERE nulled)", table.id);
    Rule before = was == null ? null : was.rule();
    List<Link> links = table.links.stream().filter(link -> isStored(link, stored)).toList();
    boolean found = false;
    for (Link.Via link : table.viaLinks().stream().filter(Link::listed).toList()) {
      boolean nulled =
          wasCutUnnoted(link, was, stored)
              || (nulledBefore
                  && (table.rule.nulled().isEmpty() || LooseRows.isNulled(link, table.rule)));
      if (nulled && hasCutLoose(link, before, links)) {
        return NOTE.formatted(table.id, true);
      }
      boolean unjudged =
          was == null || was.oid() != table.oid || !was.has(link) || lostItsKeys(link, was);
      boolean orphaned =
          foundBefore
              // That format kept no record of the keys that subjects had left.
              || (format == 2 && was != null)
              || (anyErased && unjudged)
              || (was != null && lostItsKeys(link, was) && hasFormerHolders(link))
              || hasLostPart(link.target());
      found =
          found
              || ((nulled || (orphaned && !schema.enforced(link)))
                  && hasOwnerless(table, before, links, link.present("t")));
    }
    return (found ? NOTE.formatted(table.id, false) : "") + stillCleared(table, before, links);
  }

  /** A noted column that no link has may have been renamed, so all links are then looked at. */
  private String stillCleared(PersonalTable table, @Nullable Rule before, List<Link> links)
      throws SQLException {
    Set<Column> linking = new LinkedHashSet<>();
    table.listedLinks().forEach(link -> linking.addAll(link.columns()));
    List<String> noted = format > 2 ? ClearedRows.noted(sql, table) : List.of();
    if (linking.stream().map(Column::name).toList().containsAll(noted)) {
      linking.removeIf(column -> !noted.contains(column.name()));
    }
    StringBuilder notes = new StringBuilder();
    for (Column column : linking) {
      for (Link link : table.listedLinks()) {
        if (link.columns().contains(column) && hasCutLoose(link, before, links)) {
          notes.append(ClearedRows.note(table, column));
          break;
        }
      }
    }
    return notes.toString();
  }

  /** Another owner keeps such a row, but the one that it has lost would have had it anonymized. */
  private boolean hasCutLoose(Link link, @Nullable Rule before, List<Link> links)
      throws SQLException {
    List<Link> deciding =
        links.stream()
            .filter(
                each ->
                    !link.table().anonymizes()
                        || each.equals(link)
                        || each.equals(LooseRows.standIn(link).orElse(null)))
            .toList();
    return hasOwnerless(link.table(), before, deciding, "NOT " + link.present("t"));
  }

  /**
   * Whether a foreign key may have set the join to null with no record of the owner. Before the
   * join was attached, that matters only if it may have been an erasure's doing, or the column
   * named the subject.
   */
  private boolean wasCutUnnoted(
      Link.Via link, Schema.@Nullable Entry was, Map<String, Column> stored) {
    boolean nulled = LooseRows.isNulled(link, link.table().rule);
    if (was == null || !was.has(link)) {
      boolean wasSubject =
          was != null
              && link.columns().stream()
                  .map(Column::name)
                  .anyMatch(was.rule().listed().subject()::contains);
      return nulled && (wasSubject || (anyErased && (was != null || format == 1)));
    }
    return (nulled || LooseRows.isNulled(link, was.rule()))
        && LooseRows.standIn(link)
            .filter(loose -> was.has(loose) && isStored(loose, stored))
            .isEmpty();
  }

  static boolean isStored(Link link, Map<String, Column> stored) {
    return stored.containsKey(link.columns().get(0).name());
  }

  private boolean hasFormerHolders(Link.Via link) throws SQLException {
    Object kinds = link.forms().stream().map(KeyForm::kind).toArray(String[]::new);
    return format > 2
        && sql.holds(
            "SELECT EXISTS (SELECT FROM cenotaph.former WHERE kind = ANY (?::text[]))", kinds);
  }

  private boolean hasLostPart(PersonalTable table) throws SQLException {
    return format > 2
        && sql.holds("SELECT EXISTS (SELECT " + LOST_PARTS + " AND attached = ?)", table.id);
  }

  /** After such a change of type, the recorded keys may match no value. */
  static boolean lostItsKeys(Link.Via link, Schema.Entry was) {
    return link.columns().stream()
        .anyMatch(
            column -> {
              ValueType before = was.rule().types().get(column.name());
              return before != null && !ValueType.of(column).includes(before);
            });
  }

  /** Whether one of these rows {@code t} has no owner by any of the links. */
  boolean hasOwnerless(PersonalTable table, @Nullable Rule was, List<Link> links, String rows)
      throws SQLException {
    return hasOwnerless(table, table.name, was, links, rows);
  }

  private boolean hasOwnerless(
      PersonalTable table, String part, @Nullable Rule was, List<Link> links, String rows)
      throws SQLException {
    boolean anonymized = was != null && was.listed().anonymize() != null;
    return sql.holdsPlain(
        "SELECT EXISTS (SELECT FROM %s t WHERE %s AND %s AND %s)"
            .formatted(
                part,
                rows,
                Quote.all(links, this::leadsNowhere),
                anonymized && table.anonymizes()
                    ? unrecorded("key", "k.hash = " + KeyedHash.of(table.anonymizedKey("t")))
                    : "true"));
  }

  /** As {@link Claims#leadsNowhere}, but from the tables themselves, since no rule exists yet. */
  private String leadsNowhere(Link link) {
    if (!(link instanceof Link.Via via)) {
      return "NOT " + link.present("t");
    }
    return "NOT EXISTS (SELECT FROM %s j WHERE %s) AND %s AND %s"
        .formatted(
            via.target().name,
            Claims.on(via, "t", "j"),
            unrecorded("key", "NOT k.released AND " + via.files("k", "t")),
            format < 3 ? "true" : unrecorded("former", via.files("k", "t")));
  }

  private String unrecorded(String table, String condition) {
    return format < 2
        ? "true"
        : "NOT EXISTS (SELECT FROM cenotaph.%s k WHERE %s)".formatted(table, condition);
  }
}
