package dev.cenotaph.postgres;

import java.util.List;
import java.util.Map;

/**
 * Keeps a row with its owners when a foreign key sets its join column to null.
 *
 * <p>The row gets a random key in a column of its own, and its owners are filed as that key's
 * former holders. That column is one more join, to a table that has no rows, so the row is hidden,
 * exported and swept like any other whose parent has gone.
 */
final class LooseRows {
  static final Column KEY =
      new Column("cenotaph_loose", "uuid", false, "", false, "", false, false);

  private static final Column SUBJECT = Column.added("subject", "text");
  private static final Column GENERATION = Column.added("generation", "bigint");

  private static final String NO_ROWS =
      "(SELECT NULL::uuid AS %s, NULL::text AS subject, NULL::bigint AS generation WHERE false)"
          .formatted(KEY.sql());

  /**
   * About 8 MB. A larger table would stay locked while it is read, so doctor asks for the index.
   */
  private static final int MOST_PAGES_TO_INDEX = 1000;

  private LooseRows() {}

  /** Whether a foreign key can take a row's last owner away. */
  static boolean canArise(Schema schema, PersonalTable table) {
    return table.viaLinks().stream()
        .anyMatch(
            link -> schema.foreignKeys.stream().anyMatch(key -> key.nulls() && key.backs(link)));
  }

  /** The table's last link, if its rule has one. */
  static Link.Via link(PersonalTable table) {
    PersonalTable nowhere =
        new PersonalTable(new Schema.Entry(table.id, 0, NO_ROWS, table.rule), Map.of());
    nowhere.links.add(new Link.Direct(nowhere, 1, SUBJECT, GENERATION));
    return new Link.Via(
        table,
        table.links.size() + 1,
        nowhere,
        List.of(new Link.Pair(KEY, KEY, ValueType.of(KEY))),
        List.of(KEY));
  }

  static String addColumn(PersonalTable table) {
    String body =
        """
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
                Quote.text(KEY.name()),
                table.name,
                KEY.sql(),
                MOST_PAGES_TO_INDEX);
    return table.rule.loose() ? "DO " + Quote.body(body) + ";\n" : "";
  }

  static String functions(PersonalTable table) {
    return table.rule.loose() ? KeyHolders.defineHasRows(linkOf(table)) : "";
  }

  /** The judge's first step. A row that is joined again is its new owner's alone. */
  static String rejoin(PersonalTable table) {
    return table.rule.loose()
        ? "  IF %s THEN %s := NULL; END IF;\n".formatted(joined(table, "NEW"), KEY.in("NEW"))
        : "";
  }

  /** The judge's step for an update that has been let take the row's links away. */
  static String cut(PersonalTable table) {
    if (!table.rule.loose()) {
      return "";
    }
    Claims claims = new Claims();
    KeyForm form = linkOf(table).form();
    // A subscriber keeps its publisher's key, by which later changes may name the row.
    return """
          IF TG_OP = 'UPDATE' AND %1$s AND NOT %2$s AND NOT cenotaph.sweeping() AND %3$s -> 'live' = 'true' THEN
            %4$s := coalesce(%4$s, gen_random_uuid());
            INSERT INTO cenotaph.former SELECT DISTINCT %5$s, c.subject, c.generation, %6$s, %7$s
            FROM (%8$s) c WHERE c.standing AND %9$s ON CONFLICT DO NOTHING;
            PERFORM cenotaph_private.note_move(to_jsonb(NEW));
            RETURN NEW;
          END IF;
        """
        .formatted(
            Quote.any(
                table.listedLinks().stream().filter(Link.Via.class::isInstance).toList(),
                link -> link.present("OLD")),
            joined(table, "NEW"),
            TableFunctions.bestClaim(table, "OLD"),
            KEY.in("NEW"),
            form.hash("NEW"),
            Quote.text(form.kind()),
            form.texts("NEW"),
            claims.all(table, "OLD"),
            claims.isLive("c"));
  }

  private static Link.Via linkOf(PersonalTable table) {
    return (Link.Via) table.links.get(table.links.size() - 1);
  }

  private static String joined(PersonalTable table, String row) {
    return Quote.any(table.listedLinks(), link -> link.present(row));
  }
}
