package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Reuse;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.postgres.model.ValueType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Fills in table/upkeep.sql: the functions of a table that no plain write needs. */
final class Upkeep {
  private Upkeep() {}

  static String functions(Schema schema, PersonalTable table) {
    Template template = Scripts.template("upkeep", table);
    for (String name :
        List.of(
            "carried",
            "spare",
            "stop_cascade",
            "replace_owner",
            "has_id",
            "fill_hidden",
            "restamp",
            "may_have_missed_a_move",
            "find_undated",
            "renew")) {
      template.with(name, table.object(name));
    }
    return template
        .with("old_owners", Owners.of(table, "OLD"))
        .with("new_owners", Owners.of(table, "NEW"))
        .with("old_shows", Owners.shows(table, "OLD"))
        .with("old_names", Owners.of(table.links, "OLD"))
        .with("kept", Retention.of(schema).kept(table, "OLD"))
        .with("anonymizes", table.anonymizes())
        .with("marked", Scripts.marked(table, "OLD"))
        .with("replace_in_stamps", Quote.join(table.links, "\n  ", Upkeep::replace))
        .with("follow_parents", Quote.join(table.parentLinks(), "\n  ", Upkeep::followParent))
        .with("shows", Quote.text(Owners.shows(table, "t")))
        .with("shows_id", Quote.any(table.subjectLinks(), Upkeep::showsId))
        .with(
            "shows_an_orphan",
            Scripts.format(
                "SELECT "
                    + Quote.any(
                        table.parentLinks().stream()
                            .filter(link -> canMissAMove(schema, link))
                            .toList(),
                        Upkeep::showsAnOrphan)))
        .with("has_first_rows", Quote.any(table.links, Upkeep::hasFirstRows))
        .with("renew_generations", Quote.join(table.subjectLinks(), "\n  ", Upkeep::renew))
        .sql();
  }

  /** By name. */
  static Map<String, String> triggers(Schema schema, PersonalTable table) {
    Set<Column> linking = table.judgedColumns();
    linking.addAll(schema.joinedColumns(table));
    Map<String, String> triggers = new LinkedHashMap<>();
    triggers.put(
        "zzz_cen_carried",
        """
        AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW
        WHEN (current_setting('cenotaph.carried', true) <> '') EXECUTE FUNCTION %s()"""
            .formatted(Scripts.MEMBER, table.object("carried")));
    // It never runs. It keeps these columns from being dropped, and shows when one is renamed.
    triggers.put(
        "zzz_cen_columns",
        "AFTER UPDATE OF %s ON %s FOR EACH ROW WHEN (false) EXECUTE FUNCTION cenotaph_private.nothing()"
            .formatted(Quote.list(linking, Column::sql), Scripts.MEMBER));
    List<KeyCheck> keys = keyChecks(schema, table);
    if (!keys.isEmpty()) {
      // It sorts before zzz_cen_moved, so it can tell a row that comes from another partition.
      triggers.put(
          "zzz_cen_key",
          "AFTER INSERT ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION cenotaph_private.nothing()"
              .formatted(Scripts.MEMBER, Quote.any(keys, KeyCheck::call)));
      triggers.put(
          "zzz_cen_key_changed",
          "AFTER UPDATE ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION cenotaph_private.nothing()"
              .formatted(Scripts.MEMBER, Quote.any(keys, KeyCheck::ifChanged)));
    }
    if (Retention.of(schema).mayKeep(table)) {
      triggers.put(
          "zzz_cen_cascade",
          """
          BEFORE UPDATE OR DELETE ON %s FOR EACH ROW
          WHEN (pg_trigger_depth() > 0 AND NOT cenotaph.sweeping()) EXECUTE FUNCTION %s()"""
              .formatted(Scripts.MEMBER, table.object("stop_cascade")));
    }
    return triggers;
  }

  /** By name. A join whose keys are never reused needs no generation, as for an update. */
  static Map<String, String> deleteTrigger(PersonalTable table) {
    List<Link> links =
        table.owningLinks().stream()
            .filter(link -> link instanceof Link.Subject || link.choice().reuse() != Reuse.NEVER)
            .toList();
    return links.isEmpty()
        ? Map.of()
        : Map.of(
            "zzz_cen_deleted",
            "AFTER DELETE ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION cenotaph_private.nothing()"
                .formatted(Scripts.MEMBER, Quote.any(links, Upkeep::refuseStaleDelete)));
  }

  private static String refuseStaleDelete(Link link) {
    return "(%s AND cenotaph_private.refuse_stale_delete(%s))"
        .formatted(
            link instanceof Link.Subject subject
                ? "(%s > 1 OR %s IS NULL)"
                    .formatted(subject.generation().in("OLD"), subject.column().in("OLD"))
                : "true",
            Owners.of(link, "OLD"));
  }

  /** A call that fails if the new row may not have its values in these columns. */
  private record KeyCheck(List<Column> key, String call) {
    String ifChanged() {
      return "(NOT %s AND %s)".formatted(Scripts.same(key), call);
    }
  }

  private static List<KeyCheck> keyChecks(Schema schema, PersonalTable table) {
    return Stream.concat(
            numberedKeys(schema, table).stream().map(key -> refuseSkipped(table, key)),
            schema.linksTo(table).stream()
                .filter(link -> link instanceof Link.Parent && link.choice().reuse() == Reuse.NEVER)
                .map(Upkeep::refuseSwept))
        .distinct()
        .toList();
  }

  /** The subjects' ids and joined keys that a sequence could give out. */
  private static List<Column> numberedKeys(Schema schema, PersonalTable table) {
    return Stream.concat(
            table.owningLinks().stream()
                .filter(link -> !(link instanceof Link.Parent))
                .map(Link::columns),
            schema.linksTo(table).stream()
                .filter(Link.Parent.class::isInstance)
                .map(Link.Join::targetColumns))
        .flatMap(List::stream)
        .filter(column -> ValueType.of(column).name().matches("bigint|numeric"))
        .distinct()
        .toList();
  }

  private static KeyCheck refuseSkipped(PersonalTable table, Column key) {
    return new KeyCheck(
        List.of(key),
        "cenotaph_private.refuse_skipped(%s, %s, %s, %s)"
            .formatted(table.id, Quote.text(key.name()), key.in("NEW"), Owners.of(table, "NEW")));
  }

  private static KeyCheck refuseSwept(Link.Join link) {
    List<Column> key = link.targetColumns();
    return new KeyCheck(
        key,
        "cenotaph_private.refuse_swept(%s, ARRAY[%s]::name[], %s, %s, %s)"
            .formatted(
                link.target().id,
                Quote.list(key, column -> Quote.text(column.name())),
                key.stream().anyMatch(column -> column.type().equals("uuid")),
                link.targetKey("NEW"),
                Owners.of(link.target(), "NEW")));
  }

  /** A rule's statements cannot be told from the sweep's own, so then it watches those too. */
  static String sweepTrigger(PersonalTable table) {
    return Scripts.trigger(
        "zzz_cen_sweep",
        """
        BEFORE UPDATE OR DELETE ON %s FOR EACH ROW
        WHEN ((pg_trigger_depth() > 0 OR current_setting('cenotaph.ruled', true) = 'true') AND cenotaph.sweeping())
        EXECUTE FUNCTION %s()"""
            .formatted(Scripts.MEMBER, table.object("spare")));
  }

  private static Template of(Link link, String statement) {
    return Scripts.withTable(Template.of(statement), link.table())
        .with("stamp", link.stamp().sql());
  }

  /** Even an update of no row fails on a published table that has no replica identity. */
  private static String replace(Link link) {
    return of(
            link,
            """
            IF EXISTS (SELECT FROM ${table} t WHERE ${has}) THEN
                UPDATE ${table} t SET ${stamp} = cenotaph_private.tidy(array_replace(t.${stamp}, was, now)) WHERE ${has};
              END IF;""")
        .with("has", Owners.stamped(link, "t", "was"))
        .sql();
  }

  /**
   * The row gains its parent's live owners, and loses those that the parent has not. If all of the
   * parent's are erased, it gains those, and goes with their sweeps.
   */
  private static String followParent(Link.Parent link) {
    if (link.reuse() != Reuse.NEVER || !link.owns()) {
      return "";
    }
    return of(
            link,
            """
            UPDATE ${table} t SET ${stamp} = (
                SELECT cenotaph_private.minus(p.owners, CASE WHEN p.owners <@ erased THEN '{}'
                  ELSE cenotaph_private.minus(erased, t.${stamp}) END)
                FROM (SELECT ${parent}) p (owners), cenotaph_private.erased(p.owners) erased)
              WHERE (${disagrees} OR ${strays}) AND NOT (${marked} AND t.${stamp} = '{}');
              GET DIAGNOSTICS changed = ROW_COUNT;
              total := total + changed;""")
        .with("parent", Owners.lookUp(link, "t"))
        .with("disagrees", Owners.disagrees(link, "t"))
        .with("strays", Owners.strays(link, "t", Owners.peek(link, "t")))
        .with("marked", Scripts.marked(link.table(), "t"))
        .sql();
  }

  private static String hasFirstRows(Link link) {
    return "EXISTS (SELECT FROM %s t WHERE %s)"
        .formatted(
            link.table().name,
            link instanceof Link.Subject subject
                ? isFirstRow(subject)
                : Owners.stamped(link, "t", "'1:' || w.subject"));
  }

  private static String renew(Link.Subject link) {
    return of(
            link,
            "UPDATE ${table} t SET ${generation} = $2 FROM cenotaph_private.as_target($1, $2) w WHERE ${first};")
        .with("generation", link.generation().sql())
        .with("first", isFirstRow(link))
        .sql();
  }

  private static String isFirstRow(Link.Subject link) {
    return link.names("t", "w") + " AND " + link.generation().in("t") + " = 1";
  }

  private static String showsId(Link.Subject link) {
    return of(
            link,
            "EXISTS (SELECT FROM ${table} t WHERE ${names} AND ${generation} = w.generation AND ${shows})")
        .with("names", link.names("t", "w"))
        .with("generation", link.generation().in("t"))
        .with("shows", Owners.shows(link.table(), "t"))
        .sql();
  }

  /** A foreign key refuses a partition with orphans by itself. */
  private static boolean canMissAMove(Schema schema, Link.Parent link) {
    return link.owns() && !schema.enforced(link) && canChangeOwners(link.target());
  }

  private static boolean canChangeOwners(PersonalTable table) {
    return table.moves()
        || table.joins().stream()
            .filter(Link::owns)
            .anyMatch(link -> link instanceof Link.Referrer || canChangeOwners(link.target()));
  }

  private static String showsAnOrphan(Link.Parent link) {
    return of(
            link,
            """
            EXISTS (SELECT FROM (SELECT t.${stamp} FROM ONLY ${member} t
                WHERE ${has_key} AND NOT EXISTS (SELECT FROM ${parents} p WHERE ${finds}) OFFSET 0) t
              WHERE NOT t.${stamp} <@ cenotaph_private.erased(t.${stamp}))""")
        .with("has_key", link.present("t"))
        .with("parents", link.target().object("rows"))
        .with("finds", link.finds("t", "p"))
        .sql();
  }
}
