package dev.cenotaph.postgres;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toMap;

import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a row with its owners when a foreign key sets its join column to null.
 *
 * <p>Each such join has a column of its own. The row gets a random key there, and the join's owners
 * are filed as that key's former holders. The column is one more join, to a table that has no rows,
 * so the row is hidden, exported and swept like any other whose parent has gone.
 */
final class LooseRows {
  private static final String NAME = "cenotaph_loose";

  private static final Column SUBJECT = Column.added("subject", "text");
  private static final Column GENERATION = Column.added("generation", "bigint");

  private static final String NO_ROWS =
      "(SELECT NULL::uuid AS %s, NULL::text AS subject, NULL::bigint AS generation WHERE false)";

  /**
   * About 8 MB. A larger table would stay locked while it is read, so doctor asks for the index.
   */
  private static final int MOST_PAGES_TO_INDEX = 1000;

  private static final String NEEDS_COLUMN =
      "has a foreign key that sets %s to null, and takes no column in which such a row could keep"
          + " its owner. Give the key another action, or name the columns wherever whole rows of the"
          + " table are copied and list it with \"generation_column\": true. Then attach again";

  private LooseRows() {}

  /** Refuses a new join that would lose its rows' owners. One that is attached is a fault. */
  static void requireColumns(PersonalTable table, Schema.@Nullable Entry was) {
    for (Link.Via link : table.viaLinks()) {
      checkArgument(
          (was != null && was.has(link)) || !losesOwners(table.rule, on(link), link.columns()),
          "%s %s",
          table.name,
          needsColumn(on(link)));
    }
  }

  /** They last until an attach, which looks for the rows that were cut loose meanwhile. */
  static List<StoreFault> faults(Sql sql) throws SQLException {
    List<StoreFault> faults = new ArrayList<>();
    for (Schema.Entry entry : Schema.entries(sql)) {
      for (Map<String, String> join : entry.rule().nulled()) {
        List<Column> columns =
            Schema.storedColumns(sql, entry.oid()).values().stream()
                .filter(column -> join.containsKey(column.name()))
                .toList();
        if (losesOwners(entry.rule(), join, columns)) {
          faults.add(Faults.of(StoreFault.Kind.COPY, entry.name(), needsColumn(join), true));
        }
      }
    }
    return faults;
  }

  private static boolean losesOwners(Rule rule, Map<String, String> join, List<Column> columns) {
    return rule.nulled().contains(join)
        && !rule.loose().contains(join)
        && !columns.stream().allMatch(Column::notNull);
  }

  private static String needsColumn(Map<String, String> join) {
    return NEEDS_COLUMN.formatted(String.join(", ", join.keySet()));
  }

  /** Whether a foreign key could set the join's columns to null, when this rule was made. */
  static boolean isNulled(Link.Via link, Rule rule) {
    return rule.nulled().contains(on(link));
  }

  /** The joins whose columns a foreign key can set to null, each as the file's {@code on}. */
  static List<Map<String, String>> nulledJoins(Sql sql, PersonalTable table) throws SQLException {
    List<String> nulled = ClearedRows.nulledColumns(sql, table);
    return table.viaLinks().stream()
        .map(LooseRows::on)
        .filter(on -> !Collections.disjoint(on.keySet(), nulled))
        .distinct()
        .toList();
  }

  private static Map<String, String> on(Link.Via link) {
    return link.pairs().stream()
        .collect(toMap(pair -> pair.own().name(), pair -> pair.other().name()));
  }

  /** One for each of the rule's loose joins, in their order. */
  static List<Column> columns(Rule rule) {
    return IntStream.rangeClosed(1, rule.loose().size())
        .mapToObj(
            n ->
                new Column(
                    NAME + (n == 1 ? "" : "_" + n), "uuid", false, "", false, "", false, false))
        .toList();
  }

  /** The table's next link, which is by one of those columns. */
  static Link.Via link(PersonalTable table, Column key) {
    PersonalTable nowhere =
        new PersonalTable(
            new Schema.Entry(table.id, 0, NO_ROWS.formatted(key.sql()), table.rule), Map.of());
    nowhere.links.add(new Link.Direct(nowhere, 1, SUBJECT, GENERATION));
    return new Link.Via(
        table,
        table.links.size() + 1,
        nowhere,
        List.of(new Link.Pair(key, key, ValueType.of(key))),
        List.of(key),
        false);
  }

  static String addColumns(PersonalTable table) {
    return Quote.join(columns(table.rule), "", key -> "DO " + Quote.body(add(table, key)) + ";\n");
  }

  private static String add(PersonalTable table, Column key) {
    return """
        BEGIN
          IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = %1$s::regclass AND attname = %2$s) THEN
            ALTER TABLE %3$s ADD %4$s uuid;
            IF (SELECT coalesce(sum(pg_relation_size(relid)), pg_relation_size(%1$s)) FROM pg_partition_tree(%1$s))
                <= %5$d * current_setting('block_size')::bigint THEN
              CREATE INDEX ON %3$s (%4$s) WHERE %4$s IS NOT NULL;
            END IF;
          END IF;
        END"""
        .formatted(
            Quote.text(table.name),
            Quote.text(key.name()),
            table.name,
            key.sql(),
            MOST_PAGES_TO_INDEX);
  }

  static String functions(PersonalTable table) {
    return Quote.join(
        table.viaLinks(), "", link -> link.listed() ? "" : KeyHolders.defineHasRows(link));
  }

  /**
   * The judge's first step. A join that is set again gives the row its new owners alone. If it is
   * no longer listed, any link that the row gains does.
   */
  static String rejoin(PersonalTable table) {
    String gainsLink =
        "TG_OP = 'UPDATE' AND "
            + Quote.any(
                table.listedLinks(),
                link -> "(%s AND NOT %s)".formatted(link.present("NEW"), link.present("OLD")));
    StringBuilder steps = new StringBuilder();
    for (Link.Via loose : table.viaLinks()) {
      if (!loose.listed()) {
        List<Link> joins =
            table.listedLinks().stream()
                .filter(link -> standIn(link).equals(Optional.of(loose)))
                .toList();
        steps.append(
            "  IF %s THEN %s := NULL; END IF;\n"
                .formatted(
                    joins.isEmpty() ? gainsLink : Quote.any(joins, link -> link.present("NEW")),
                    keyIn(loose)));
      }
    }
    return steps.toString();
  }

  /**
   * The judge's step for an update that changes a link whose owners it has found live. They are
   * filed even if a fence has come since. An app that clears one of a row's several links itself
   * takes that owner off it. A subscriber gets a key's action as a plain update, and knows it by
   * the parent that has gone, or by its publisher's key, which it keeps.
   */
  static String cut(Link link) {
    return standIn(link)
        .map(
            loose ->
                """
                ELSIF " claim" IS NOT NULL AND NOT %1$s AND NOT cenotaph.sweeping()
                    AND (pg_trigger_depth() > 1 OR NOT %2$s
                      OR cenotaph_private.replicating() AND (%3$s IS NOT NULL OR NOT %8$s)) THEN
                  %3$s := coalesce(%3$s, gen_random_uuid());
                  INSERT INTO cenotaph.former SELECT DISTINCT %4$s, c.subject, c.generation, %5$s, %6$s
                  FROM (%7$s) c WHERE c.standing ON CONFLICT DO NOTHING;
                """
                    .formatted(
                        link.present("NEW"),
                        Quote.any(link.table().listedLinks(), each -> each.present("NEW")),
                        keyIn(loose),
                        loose.form().hash("NEW"),
                        Quote.text(loose.form().kind()),
                        loose.form().texts("NEW"),
                        new Claims().of(link, "OLD"),
                        new Claims().joinsLiveRow((Link.Via) link, "OLD")))
        .orElse("");
  }

  /** The link that keeps this one's owners while it is null. */
  static Optional<Link.Via> standIn(Link link) {
    PersonalTable table = link.table();
    int index = link instanceof Link.Via via ? table.rule.loose().indexOf(on(via)) : -1;
    return index < 0
        ? Optional.empty()
        : Optional.of((Link.Via) table.links.get(table.listedLinks().size() + index));
  }

  private static String keyIn(Link.Via loose) {
    return loose.columns().get(0).in("NEW");
  }
}
