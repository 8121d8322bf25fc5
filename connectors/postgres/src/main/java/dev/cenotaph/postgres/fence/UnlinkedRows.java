package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Fills in table/unlinked.sql. A new row with no link would be nobody's, though it may be a late
 * copy of a swept row.
 */
final class UnlinkedRows {
  private UnlinkedRows() {}

  static String functions(PersonalTable table) {
    return Scripts.template("unlinked", table)
        .with("check_key", table.object("check_key"))
        .with("new_owners", Owners.of(table, "NEW"))
        .sql();
  }

  /** By name. */
  static Map<String, String> triggers(PersonalTable table) {
    Map<String, String> triggers = new LinkedHashMap<>();
    if (table.changesHands()) {
      triggers.put(
          "!cenotaph_swept_key",
          "AFTER INSERT ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION %s()"
              .formatted(
                  Scripts.MEMBER,
                  "CASE WHEN %s = '{}' THEN current_setting('cenotaph.unlinked', true) = 'true' ELSE %s END"
                      .formatted(Owners.of(table, "NEW"), table.moves()),
                  table.object("check_key")));
    }
    return triggers;
  }

  /** That the new row has no key in any of these links, and states no owner. */
  static String isUnlinked(List<Link> links) {
    return Quote.all(
        links,
        link -> "NOT %s AND %s IS NULL".formatted(link.present("NEW"), link.stamp().in("NEW")));
  }
}
