package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Reuse;
import dev.cenotaph.postgres.model.Template;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Records whose some keys were, just before a sweep deletes or clears their rows. There are three
 * kinds:
 *
 * <ul>
 *   <li>{@code key}: one that a join goes by, and that will lead to no owner.
 *   <li>{@code cleared}: the primary key of a row that stays, with columns that must stay empty.
 *   <li>{@code unlinked}: the primary key of a row that only its stamp tied to its owner, or that
 *       may have changed hands. A late copy of it would be nobody's, or a former owner's.
 * </ul>
 */
final class SweptKeys {
  private static final String GOING = "ARRAY[given.owner]";

  private static final String RECORD =
      """
      WITH added AS (INSERT INTO cenotaph.swept_key
      SELECT DISTINCT ON (1, 2, 3) k.attached, k.kind, k.digest, given.owner
      FROM unnest(?::text[]::tid[], ?::text[]) given (place, owner),
        LATERAL (SELECT * FROM ONLY ${table} t WHERE t.ctid = given.place OFFSET 0) t,
        LATERAL (${keys}) k (attached, kind, digest)
      ON CONFLICT (attached, kind, digest) DO UPDATE SET owner = excluded.owner RETURNING *)
      INSERT INTO cenotaph.swept_batch SELECT attached, kind, owner, string_agg(digest, '') FROM added GROUP BY 1, 2, 3""";

  private static final String ROW_DIGEST =
      "SELECT digest FROM cenotaph_private.row_digest_sql(?, ?, ?::bigint::oid) digest WHERE digest IS NOT NULL";

  private SweptKeys() {}

  static void record(Sql sql, Schema schema, List<LockedRow> all) throws SQLException {
    for (var part : LockedRow.byTable(all).entrySet()) {
      Set<String> keys = joined(schema, part.getKey().root());
      keys.addAll(primary(sql, part.getKey()));
      if (!keys.isEmpty()) {
        sql.run(
            Template.of(RECORD)
                .with("table", part.getKey().name())
                .with("keys", String.join(" UNION ALL ", keys))
                .sql(),
            LockedRow.places(part.getValue()),
            LockedRow.owners(part.getValue()));
      }
    }
  }

  /** Whether a row of the table that still has its link can be deleted with no record. */
  static boolean none(Schema schema, PersonalTable table) {
    return (!table.changesHands() || schema.traits(table).key().isEmpty())
        && joined(schema, table).isEmpty();
  }

  private static Set<String> joined(Schema schema, PersonalTable table) {
    Set<String> keys = new LinkedHashSet<>();
    for (Link.Join link : schema.linksTo(table)) {
      if (link instanceof Link.Parent) {
        keys.add(entry(table, "key", link.targetDigest("t"), givesUp(table, link.targetColumns())));
      }
    }
    for (Link.Join link : table.joins()) {
      String goes = givesUp(table, link.columns()) + " AND " + link.present("t");
      if (link instanceof Link.Referrer) {
        keys.add(entry(table, "key", link.digest("t"), goes));
      } else if (!schema.enforced(link) && (!link.owns() || link.choice().reuse() != Reuse.NEVER)) {
        // Only such rows still know an address that their subject had given up.
        String orphan =
            " AND %s AND NOT EXISTS (SELECT FROM %s p WHERE %s)"
                .formatted(Fates.loses(link, "t", GOING), link.target().name, link.finds("t", "p"));
        keys.add(entry(link.target(), "key", link.digest("t"), goes + orphan));
      }
    }
    return keys;
  }

  private static Set<String> primary(Sql sql, Table part) throws SQLException {
    PersonalTable table = part.root();
    Set<String> keys = new LinkedHashSet<>();
    for (String digest : sql.texts(ROW_DIGEST, table.id, "cleared", part.oid())) {
      keys.add(
          entry(
              table,
              "cleared",
              digest,
              Fates.stays(table, "t", GOING) + " AND " + Fates.marks(table, "t", GOING)));
    }

    for (String digest : sql.texts(ROW_DIGEST, table.id, "unlinked", part.oid())) {
      keys.add(
          entry(
              table,
              "unlinked",
              digest,
              "NOT (%s OR %s)"
                  .formatted(
                      Fates.stays(table, "t", GOING),
                      table.changesHands()
                          ? "false"
                          : Quote.any(table.owningLinks(), link -> link.present("t")))));
    }
    return keys;
  }

  /** That the row loses its last owner, or one of these columns. */
  private static String givesUp(PersonalTable table, List<Column> key) {
    return "((%1$s && %2$s AND %1$s <@ %2$s) OR %3$s)"
        .formatted(
            Owners.of(table, "t"),
            GOING,
            Quote.any(key, column -> Fates.clears(table, column, "t", GOING)));
  }

  private static String entry(PersonalTable table, String kind, String digest, String condition) {
    return "SELECT %s, '%s'::text, %s WHERE %s".formatted(table.id, kind, digest, condition);
  }
}
