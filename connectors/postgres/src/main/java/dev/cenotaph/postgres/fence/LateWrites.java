package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.util.LinkedHashMap;
import java.util.Map;

/** Fills in table/late.sql, for a table that has joins. See swept-keys.sql. */
final class LateWrites {
  private static final String CHECK =
      """
      IF '?' = ANY (NEW.${stamp}) AND (TG_ARGV[0] = 'commit' OR ${checked_at_once}) THEN
          PERFORM cenotaph_private.refuse_late(${swept_owner}) WHERE ${has_no_other_claim}
            AND NOT EXISTS (SELECT FROM ${rows} p WHERE ${finds})
            AND EXISTS (SELECT FROM ${table} t WHERE t.tableoid = TG_RELID AND t.ctid = NEW.ctid);
        END IF;
      """;

  private LateWrites() {}

  static String function(PersonalTable table) {
    return Scripts.template("late", table)
        .with("late", table.object("late"))
        .with("checks", Quote.join(table.joins(), "  ", LateWrites::check))
        .sql();
  }

  /** By name. Both sort before the server's own. */
  static Map<String, String> triggers(PersonalTable table) {
    String definition =
        "AFTER INSERT OR UPDATE ON %s %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION %s('%s')";
    String pending = Followers.isPending(table, "NEW");
    String late = table.object("late");
    Map<String, String> triggers = new LinkedHashMap<>();
    triggers.put(
        "!cenotaph_late", definition.formatted(Scripts.MEMBER, "", pending, late, "statement"));
    triggers.put(
        "!cenotaph_late_at_commit",
        definition.formatted(Scripts.MEMBER, Scripts.AT_COMMIT, pending, late, "commit"));
    return triggers;
  }

  /**
   * A row that others point at has the key itself, and is a new row if anything gives it an owner.
   */
  private static String check(Link.Join link) {
    boolean toParent = link instanceof Link.Parent;
    return Scripts.withTable(Template.of(CHECK), link.table())
        .with("stamp", link.stamp().sql())
        .with(
            "checked_at_once",
            !toParent
                ? "false"
                : "cenotaph_private.is_checked_at_once(TG_RELID, ARRAY[%s]::name[])"
                    .formatted(Quote.list(link.columns(), column -> Quote.text(column.name()))))
        .with("swept_owner", Owners.swept(link, "NEW"))
        .with(
            "has_no_other_claim",
            toParent
                ? "true"
                : "%s <@ %s AND NOT %s"
                    .formatted(
                        Owners.of(link.table(), "NEW"),
                        Owners.PENDING,
                        Owners.referredOtherwise(link, "NEW")))
        .with("rows", link.target().object("rows"))
        .with("finds", link.finds("NEW", "p"))
        .sql();
  }
}
