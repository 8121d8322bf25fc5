package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Fills in table/unlinked.sql. A new row with no link would be nobody's, though it may be a late
 * copy of a swept row, or a trigger's copy of a row whose link has been cleared.
 */
final class UnlinkedRows {
  private static final String NOTE =
      "current_setting('cenotaph.firing_' || pg_trigger_depth() - 1, true)";

  private UnlinkedRows() {}

  static String functions(PersonalTable table) {
    return Scripts.template("unlinked", table)
        .with("check_key", table.object("check_key"))
        .with("note_firing", table.object("note_firing"))
        .with("new_owners", Owners.of(table, "NEW"))
        .with("unnamed", Quote.list(table.clearableLinks(), UnlinkedRows::unnamed))
        .sql();
  }

  private static String unnamed(Link link) {
    return "%s, CASE WHEN NOT (%s AND (TG_OP = 'DELETE' OR %s)) THEN nullif(array_remove(%s, '?'), '{}') END"
        .formatted(
            Quote.text(link.name()),
            link.present("OLD"),
            link.present("NEW"),
            Owners.of(link, "OLD"));
  }

  /** By name. The first of each pair sorts before the team's triggers, and the second after. */
  static Map<String, String> triggers(Schema schema, PersonalTable table) {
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
    for (String timing :
        table.clearableLinks().isEmpty() ? List.<String>of() : schema.traits(table).timings()) {
      String definition =
          "%s UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION %s"
              .formatted(timing, Scripts.MEMBER, table.object("note_firing"));
      triggers.put("!cenotaph_firing_" + timing, definition + "('begin')");
      triggers.put("zzz_cen_fired_" + timing, definition + "('end')");
    }
    return triggers;
  }

  /**
   * The judge's step for a trigger's insert. A link with no key gets what the firing row's link of
   * that name had. A row that would still be nobody's gets all those owners.
   */
  static String adopt(PersonalTable table) {
    List<Link> links = table.clearableLinks();
    if (links.isEmpty()) {
      return "";
    }
    String byName =
        Quote.join(
            links, "\n", link -> adopt(link, isUnlinked(List.of(link)), Quote.text(link.name())));
    return "IF TG_OP = 'INSERT' AND %s <> '' THEN\n%s\n%s\nEND IF;"
        .formatted(NOTE, byName, adopt(links.get(0), isUnlinked(table.owningLinks()), "NULL"));
  }

  private static String adopt(Link link, String condition, String name) {
    return "IF %s THEN %s := cenotaph_private.noted_owners(%s::jsonb, %s); END IF;"
        .formatted(condition, link.stamp().in("NEW"), NOTE, name);
  }

  /** That the new row has no key in any of these links, and states no owner. */
  static String isUnlinked(List<Link> links) {
    return Quote.all(
        links,
        link -> "NOT %s AND %s IS NULL".formatted(link.present("NEW"), link.stamp().in("NEW")));
  }
}
