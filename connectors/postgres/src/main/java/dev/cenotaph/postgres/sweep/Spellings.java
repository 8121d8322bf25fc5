package dev.cenotaph.postgres.sweep;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.ValueType;
import dev.cenotaph.protocol.Ids;
import java.sql.SQLException;
import java.util.List;

/** Finds live subjects whose ids a column takes for a target's, such as 42 for 0042. */
public final class Spellings {
  private static final String FIND =
      """
      SELECT w.n, found.* FROM w, LATERAL (
        SELECT DISTINCT %s FROM %s t WHERE %s AND %s AND %1$s <> w.subject AND %s LIMIT 16) found""";

  private Spellings() {}

  /** By each target's place in the list. */
  public static SetMultimap<Integer, String> find(Sql sql, Schema schema, Targets targets)
      throws SQLException {
    SetMultimap<Integer, String> found = TreeMultimap.create();
    for (PersonalTable table : schema.tables) {
      for (Link.Subject link : table.subjectLinks()) {
        ValueType type = link.type();
        if (!link.owns() || (type.isText() && !type.caseBlind())) {
          continue;
        }
        // An integer or a UUID prints in one way only, so most ids need no look at the table.
        boolean printsOneWay = !type.isText() && !type.name().equals("numeric");
        targets.query(
            sql,
            FIND.formatted(
                link.subject("t"),
                table.name,
                printsOneWay ? type.idOf("w") + "::text <> w.subject" : "true",
                link.matches("t", "w"),
                "cenotaph_private.erased(ARRAY[" + Owners.named(link, "t") + "]) = '{}'"),
            row -> found.put(row.getInt(1), Ids.escape(row.getString(2))));
      }
    }
    return found;
  }

  /** Throws if the column's new type spells a fenced subject's id as one with another fence. */
  public static void requireStillFenced(Sql sql, Link.Subject link) throws SQLException {
    String type = link.type().name();
    String readable =
        switch (type) {
          case "bigint" -> "[+-]?\\d{1,18}";
          case "numeric" -> Targets.NUMBER.pattern();
          case "uuid" -> Targets.UUID.pattern().replace("(?i)", "").replace("}}", "}\\}");
          default -> "";
        };
    String query =
        """
        SELECT format('%%s as %%s', f.subject, now.spelling)
        FROM cenotaph.fence f, LATERAL (SELECT CASE WHEN f.subject ~* ? THEN f.subject::%s::text END OFFSET 0) now (spelling),
          LATERAL (SELECT coalesce(max(generation), 1) FROM cenotaph.fence WHERE subject = now.spelling) other (generation)
        WHERE now.spelling <> f.subject AND other.generation <> f.generation
          AND (other.generation %% 2 = 1 OR f.generation %% 2 = 1) LIMIT 1""";
    List<String> respelled =
        readable.isEmpty() ? List.of() : sql.texts(query.formatted(type), "^(" + readable + ")$");
    checkArgument(
        respelled.isEmpty(),
        "The new type of %s in %s spells the subject %s, which its fence does not cover. Erase that spelling too, and reopen it if the subject has been reopened",
        link.column().name(),
        link.table().name,
        String.join("", respelled));
  }
}
