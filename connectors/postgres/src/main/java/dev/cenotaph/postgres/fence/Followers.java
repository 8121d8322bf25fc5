package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.Template;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The triggers that change a row's stamps after it was written, because another row has. */
final class Followers {

  private Followers() {}

  /** The view through which other tables' rules read a table. It follows a renamed table. */
  static String view(Schema schema, PersonalTable target) {
    Set<Column> columns = schema.joinedColumns(target);
    columns.addAll(target.ownerColumns());
    if (target.anonymizes()) {
      columns.add(Rule.ANONYMIZED);
    }
    String block =
        Template.of(
                """
            BEGIN
              -- Writers lock the view and its table in either order, so it is replaced only if it must be.
              IF (SELECT array_agg(attname::text ORDER BY attnum) FROM pg_attribute WHERE attrelid = to_regclass('${view}'))
                  IS DISTINCT FROM ARRAY[${names}] THEN
                DROP VIEW IF EXISTS ${view};
                CREATE VIEW ${view} WITH (security_invoker) AS SELECT ${columns} FROM ${table};
              END IF;
            END""")
            .with("names", Quote.list(columns, column -> Quote.text(column.name())))
            .with("view", target.object("rows"))
            .with("columns", Quote.list(columns, Column::sql))
            .with("table", target.name)
            .sql();
    return "DO " + Quote.body(block) + ";\n";
  }

  /** The functions for the table's joins. */
  static String functions(PersonalTable table) {
    return table.joins().isEmpty()
        ? ""
        : settle(table)
            + LateWrites.function(table)
            + Quote.join(
                table.joins(),
                "",
                link ->
                    link instanceof Link.Parent ? handOn(link) + noteDeleted(link) : claim(link));
  }

  /** The table's own triggers, by name. */
  static Map<String, String> ownTriggers(PersonalTable table) {
    if (table.joins().isEmpty()) {
      return Map.of();
    }
    Map<String, String> triggers = aroundTheServersChecks(table);
    triggers.putAll(LateWrites.triggers(table));
    triggers.put(
        "zzz_cen_settle",
        "AFTER INSERT OR UPDATE ON %s %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION %s()"
            .formatted(
                Scripts.MEMBER,
                Scripts.AT_COMMIT,
                isPending(table, "NEW"),
                table.object("settle")));
    return triggers;
  }

  /**
   * Triggers fire by name, and the server's are named like RI_ConstraintTrigger_c_1. These sort
   * just before and after. See let_check in owners.sql.
   */
  private static Map<String, String> aroundTheServersChecks(PersonalTable table) {
    String stamps = Quote.list(table.joins(), link -> link.stamp().sql());
    String definition =
        """
        AFTER UPDATE OF %s ON %s FOR EACH ROW
        WHEN (cenotaph_private.let_check(%s, OLD.xmin)) EXECUTE FUNCTION cenotaph_private.nothing()""";
    Map<String, String> triggers = new LinkedHashMap<>();
    for (String kind : List.of("PK", "RI", "Unique")) {
      triggers.put(kind + "_Cenotaph_begin", definition.formatted(stamps, Scripts.MEMBER, true));
      triggers.put(kind + "_cenotaph_end", definition.formatted(stamps, Scripts.MEMBER, false));
    }
    return triggers;
  }

  /** The triggers that a join needs on its target, by name. */
  static Map<String, String> targetTriggers(Schema schema, Link.Join link) {
    Set<Column> deciding = link.target().ownerColumns();
    String run = " EXECUTE FUNCTION " + function(link) + "()";
    Map<String, String> triggers = new LinkedHashMap<>();
    if (link instanceof Link.Referrer) {
      deciding.addAll(link.targetColumns());
      triggers.put(
          "zzz_cen_refer_" + link.id(),
          "AFTER INSERT OR DELETE ON " + Scripts.MEMBER + " FOR EACH ROW" + run);
      triggers.put(
          "zzz_cen_claim_" + link.id(),
          "AFTER INSERT OR UPDATE ON %s %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION %s('again')"
              .formatted(
                  Scripts.MEMBER,
                  Scripts.AT_COMMIT,
                  "%s_misses(%s)"
                      .formatted(
                          function(link),
                          Quote.list(link.targetColumns(), column -> column.in("NEW"))),
                  function(link)));
    } else if (!schema.enforced(link)) {
      // Its name sorts before those of the team's triggers.
      triggers.put(
          "!cenotaph_deleted_" + link.id(),
          "AFTER DELETE ON %s FOR EACH ROW WHEN (NOT cenotaph.sweeping()) EXECUTE FUNCTION %s_deleted()"
              .formatted(Scripts.MEMBER, function(link)));
    }
    triggers.put(
        "zzz_cen_follow_" + link.id(),
        "AFTER UPDATE ON %s FOR EACH ROW WHEN (NOT %s)%s"
            .formatted(Scripts.MEMBER, Scripts.same(deciding), run));
    return triggers;
  }

  /** The owners of the new row's parent, if its deletion has set off the insert. Otherwise null. */
  static String deletedParent(Link.Join link) {
    return !(link instanceof Link.Parent)
        ? "NULL"
        : "CASE WHEN %s THEN cenotaph_private.deleted_parent('%s', jsonb_build_array(%s)) END"
            .formatted(
                link.present("NEW"),
                deleted(link),
                Quote.list(link.pairs(), pair -> pair.own().in("NEW")));
  }

  private static String noteDeleted(Link.Join link) {
    return Scripts.template("deleted", link.table())
        .with("function", function(link) + "_deleted")
        .with("setting", deleted(link))
        .with("key", Quote.list(link.pairs(), pair -> pair.other().in("OLD")))
        .with("old_owners", Owners.of(link.target(), "OLD"))
        .sql();
  }

  private static String deleted(Link.Join link) {
    return "cenotaph.deleted_" + link.id();
  }

  private static String function(Link.Join link) {
    return "cenotaph_rules.follow_" + link.id();
  }

  static String isPending(PersonalTable table, String row) {
    return Quote.any(table.joins(), link -> isPending(link, row));
  }

  private static String isPending(Link link, String row) {
    return "'?' = ANY (" + link.stamp().in(row) + ")";
  }

  private static String handOn(Link.Join link) {
    return Scripts.template("hand-on", link.table())
        .with("function", function(link))
        .with("target_id", link.target().id)
        .with("old_owners", Owners.of(link.target(), "OLD"))
        .with("new_owners", Owners.of(link.target(), "NEW"))
        .with("stamp", link.stamp().sql())
        .with("under_old_key", link.foundBy("t", "OLD"))
        .with("under_new_key", link.foundBy("t", "NEW"))
        // A row that has been anonymized for its last owner never gets another.
        .with(
            "adoptable",
            link.table().anonymizes()
                ? "(NOT %s OR %s <> '{}')"
                    .formatted(Scripts.marked(link.table(), "t"), Owners.of(link.table(), "t"))
                : "true")
        .sql();
  }

  private static String claim(Link.Join link) {
    PersonalTable table = link.table();
    return Scripts.template("claim", table)
        .with("function", function(link))
        .with("new_owners", Owners.of(link.target(), "NEW"))
        .with(
            "anonymized",
            table.anonymizes()
                ? "%s AND %s = '{}'".formatted(Rule.ANONYMIZED.in("t"), Owners.of(table, "t"))
                : "false")
        .with("same_key", Scripts.same(link.targetColumns()))
        .with("digest", link.targetDigest("referrer"))
        .with("referred", link.foundBy("t", "referrer"))
        .with("key_types", Quote.list(link.pairs(), pair -> pair.other().type()))
        .with(
            "key",
            Quote.list(
                link.pairs(),
                pair -> "$" + (link.pairs().indexOf(pair) + 1) + " AS " + pair.other().sql()))
        .with("by_any_referrer", Owners.of(table.referrerLinks(), "t"))
        .with("stamp", link.stamp().sql())
        .with("look_up", Owners.lookUp(link, "t"))
        .sql();
  }

  private static String settle(PersonalTable table) {
    return Scripts.template("settle", table)
        .with("settle", table.object("settle"))
        .with("settle_row", table.object("settle_row"))
        .with("touch_pending", table.object("touch_pending"))
        .with(
            "touch",
            Scripts.format(
                "UPDATE ONLY %s t SET %2$s = t.%2$s WHERE %3$s"
                    .formatted(
                        Scripts.MEMBER,
                        table.joins().get(0).stamp().sql(),
                        Quote.any(table.joins(), link -> Owners.stamped(link, "t", "'?'")))))
        .with("has_its_parents", hasItsParents(table, "NEW"))
        .with("settle_joined", Quote.join(table.joins(), "", Followers::settleJoined))
        .with("settled_stamps", Quote.join(table.joins(), ",\n      ", Followers::settledStamp))
        .sql();
  }

  /** That the row waits for no row which is yet to be written. */
  private static String hasItsParents(PersonalTable table, String row) {
    String parent = row + "_p";
    return Quote.all(
        table.joins(),
        link ->
            link instanceof Link.Parent && link.target() != table
                ? "((%s) IS NOT TRUE OR EXISTS (SELECT FROM %s %s WHERE %s AND %s))"
                    .formatted(
                        isPending(link, row),
                        link.target().tracked(),
                        parent,
                        link.finds(row, parent),
                        hasItsParents(link.target(), parent))
                : "(" + isPending(link, row) + ") IS NOT TRUE");
  }

  private static String settleJoined(Link.Join link) {
    PersonalTable target = link.target();
    // A mention of a pending row of its own table stays pending, and is settled after that row.
    return target.joins().isEmpty() || target == link.table()
        ? ""
        : Scripts.withTable(
                Template.of(
                    """
                    LOOP
                        SELECT p.tableoid AS part, p.ctid AS place INTO joined FROM ${table} t, ${target} p
                        WHERE t.tableoid = part AND t.ctid = place AND ${finds} AND ${pending} LIMIT 1;
                        EXIT WHEN NOT FOUND;
                        PERFORM ${settle_row}(joined.part, joined.place);
                      END LOOP;
                    """),
                link.table())
            .with("target", target.tracked())
            .with("finds", link.finds("t", "p"))
            .with("pending", isPending(target, "p"))
            .with("settle_row", target.object("settle_row"))
            .sql();
  }

  /** The row keeps any erased owners that it has yet to be swept for. */
  private static String settledStamp(Link.Join link) {
    return Scripts.withTable(
            Template.of(
                """
                ${stamp} = CASE WHEN ${pending} THEN cenotaph_private.tidy(cenotaph_private.erased(t.${stamp})
                        || cenotaph_private.settled(${look_up}, ${strangers}, '${reuse}', ${subject}, ${id}, part))
                        ELSE t.${stamp} END"""),
            link.table())
        .with("pending", isPending(link, "t"))
        .with("stamp", link.stamp().sql())
        .with("look_up", Owners.lookUp(link, "t"))
        .with("strangers", mayLeadNowhere(link))
        .with(
            "reuse", link.owns() ? link.choice().reuse().name().toLowerCase(Locale.ROOT) : "never")
        .with("subject", subjectInKey(link).map(id -> id.in("t") + "::text").orElse("NULL"))
        .sql();
  }

  /**
   * An address needs a referrer by one link only: an order's billing address need not be shipped
   * to.
   */
  private static String mayLeadNowhere(Link.Join link) {
    return !link.owns() || link.via().strangers() ? "true" : Owners.referredOtherwise(link, "t");
  }

  /** The part of the key that is the id of the target's only owner, through any chain of joins. */
  private static Optional<Column> subjectInKey(Link link) {
    if (!(link instanceof Link.Join join)) {
      return Optional.of(link.columns().get(0));
    }
    List<Link> owning = join.target().owningLinks();
    return (owning.size() == 1 ? subjectInKey(owning.get(0)) : Optional.<Column>empty())
        .flatMap(id -> join.pairs().stream().filter(pair -> pair.other().equals(id)).findFirst())
        .map(Link.Pair::own);
  }
}
