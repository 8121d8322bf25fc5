package dev.cenotaph.postgres;

import dev.cenotaph.postgres.FormerKeys.Use;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Keeps a former holder's claim from the next row under a key that has none. The key's rows may
 * only be out of sight, because another transaction is writing one, or this one is replacing them.
 * Both show in the {@link Announcements}, to which a writer adds each key that it takes a row from.
 * See vacant-keys.sql.
 */
final class VacantKeys {
  private VacantKeys() {}

  /**
   * Statements for the judge of a joined row. A sweep ends such claims by itself, and an id is
   * never vacant.
   */
  static String beforeWrite(Schema schema, Link.Via link) {
    if (link.isById()) {
      return "";
    }
    return forEachForm(
        schema,
        link,
        (use, alike) ->
            """
            PERFORM cenotaph_private.vacate(f, ARRAY[%s], ARRAY[%s], '%s')
            FROM (SELECT * FROM cenotaph.former_holder f WHERE f.hash = %s ORDER BY f.n DESC LIMIT 1) f
            WHERE CASE WHEN f.kind = %s AND NOT cenotaph.sweeping() THEN NOT %s AND NOT %s END;
            """
                .formatted(
                    Quote.list(alike, each -> each.test(Announcements.name(each.link(), "k"))),
                    Quote.list(alike, each -> Integer.toString(each.link().table().id)),
                    TableFunctions.questionName("used", link),
                    use.form().hash("NEW"),
                    Quote.text(use.form().kind()),
                    FormerKeys.leadsToRows(alike),
                    DeletedAccounts.had(link)));
  }

  static String functions(Schema schema, PersonalTable table) {
    if (joins(table).isEmpty()) {
      return "";
    }
    return Quote.join(joins(table), "", link -> askUsed(schema, link))
        + TableFunctions.function(
            table.object("removing") + "() RETURNS trigger",
            TableFunctions.AS_OWNER,
            """
            BEGIN
              IF coalesce(current_setting('cenotaph.truncated_%1$d', true), '') = '' THEN
                PERFORM set_config('cenotaph.truncated_%1$d', pg_current_snapshot()::text, true);
            %2$s  END IF;
              RETURN NULL;
            END"""
                .formatted(
                    table.id, Quote.join(joins(table), "", link -> announceLeft(schema, link))));
  }

  private static String askUsed(Schema schema, Link.Via link) {
    return TableFunctions.question(
        "used",
        link,
        "(SELECT CASE f.kind %s END FROM jsonb_populate_record(NULL::cenotaph.former, $1) f)"
            .formatted(
                forEachForm(
                    schema,
                    link,
                    (use, alike) ->
                        "WHEN %s THEN %s "
                            .formatted(
                                Quote.text(use.form().kind()), FormerKeys.leadsToRows(alike)))));
  }

  /**
   * A truncation does not read the whole table, so it knows only of the keys that have been left.
   */
  private static String announceLeft(Schema schema, Link.Via link) {
    return forEachForm(
        schema,
        link,
        (use, alike) ->
            "PERFORM %s FROM cenotaph.former f WHERE CASE WHEN f.kind = %s THEN %s END;\n"
                .formatted(
                    use.test(announceRemoved(List.of(link), "k")),
                    Quote.text(use.form().kind()),
                    use.test(KeyHolders.hasRows(link))));
  }

  static String truncateTrigger(PersonalTable table) {
    return joins(table).isEmpty()
        ? ""
        : FenceScript.statementTrigger("zzz_cen_removing", "TRUNCATE", table.object("removing"));
  }

  /**
   * By name. Their conditions do all the work, before the next row is written, and are never true.
   */
  static Map<String, String> triggers(PersonalTable table) {
    List<Link.Via> joins = joins(table);
    Map<String, String> triggers = new LinkedHashMap<>();
    if (!joins.isEmpty()) {
      List<Column> columns = joins.stream().flatMap(link -> link.columns().stream()).toList();
      triggers.put("zzz_cen_removed", trigger(table, "DELETE", "true"));
      triggers.put("zzz_cen_moved", trigger(table, "UPDATE", "NOT " + WriteJudge.same(columns)));
    }
    return triggers;
  }

  private static String trigger(PersonalTable table, String event, String condition) {
    return "AFTER %s ON %s FOR EACH ROW WHEN (%s AND NOT cenotaph.sweeping() AND %s IS NULL) EXECUTE FUNCTION %s()"
        .formatted(
            event,
            FenceScript.MEMBER,
            condition,
            announceRemoved(joins(table), "OLD"),
            table.object("removing"));
  }

  private static String announceRemoved(List<Link.Via> links, String row) {
    return "cenotaph_private.announce(%s)"
        .formatted(Quote.list(links, link -> "'removed ' || " + Announcements.name(link, row)));
  }

  private static List<Link.Via> joins(PersonalTable table) {
    return table.viaLinks().stream().filter(Link::listed).toList();
  }

  /** Each form in which the link's keys have been filed, with all the uses of that form. */
  private static String forEachForm(
      Schema schema, Link.Via link, BiFunction<Use, List<Use>, String> text) {
    StringBuilder all = new StringBuilder();
    for (List<Use> alike : FormerKeys.byKind(schema)) {
      for (Use use : alike) {
        if (link.listed() && use.link().equals(link)) {
          all.append(text.apply(use, alike));
        }
      }
    }
    return all.toString();
  }
}
