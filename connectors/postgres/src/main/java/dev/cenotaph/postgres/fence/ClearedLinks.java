package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Fills in table/let-go.sql, for a table that moves. */
final class ClearedLinks {
  private static final String TRIGGER =
      """
      AFTER UPDATE ON ${member} FOR EACH ROW
      WHEN (${had_key} AND NOT ${has_key} AND NEW.${stamp} <> '{}' AND pg_trigger_depth() = 0 AND NOT cenotaph.sweeping())
      EXECUTE FUNCTION ${function}_later()""";

  private static final String ONE_IF = "(EXISTS (SELECT FROM %s p WHERE %s))::integer";

  private ClearedLinks() {}

  static String functions(Schema schema, PersonalTable table) {
    return Quote.join(
        links(table),
        "",
        link ->
            Scripts.template("let-go", table)
                .with("function", function(link))
                .with("link", link.id())
                .with("old_owners", Owners.of(table, "OLD"))
                .with("key", Quote.list(key(link), c -> Quote.text(c.name()) + ", " + c.in("OLD")))
                .with("key_columns", Quote.list(key(link), ClearedLinks::definition))
                .with("stamped", Owners.stamped(link, "t", "link.owners[1]"))
                .with("parents", parents(schema, link, "OLD"))
                .with("may_have_gone", mayHaveGone(schema, link))
                .with("parents_now", parents(schema, link, "was"))
                .with("stamp", link.stamp().sql())
                .with("has_key", link.present("t"))
                .sql());
  }

  /** By name. */
  static Map<String, String> triggers(PersonalTable table) {
    Map<String, String> triggers = new LinkedHashMap<>();
    for (Link link : links(table)) {
      triggers.put(
          "zzz_cen_let_go_" + link.number(),
          Scripts.withTable(Template.of(TRIGGER), table)
              .with("had_key", link.present("OLD"))
              .with("has_key", link.present("NEW"))
              .with("stamp", link.stamp().sql())
              .with("function", function(link))
              .sql());
    }
    return triggers;
  }

  private static List<Link> links(PersonalTable table) {
    return table.owningLinks().stream()
        .filter(link -> table.moves() && !(link instanceof Link.Referrer))
        .toList();
  }

  private static List<Column> key(Link link) {
    List<Column> tested = link instanceof Link.Join join ? join.conditionColumns() : List.of();
    return Stream.concat(link.columns().stream(), tested.stream()).distinct().toList();
  }

  /** A bare "character" would have a length of one. */
  private static String definition(Column column) {
    return column.sql() + " " + (column.type().equals("character") ? "bpchar" : column.type());
  }

  /**
   * How many of the rows that the link leads to are there. A lock keeps other transactions from
   * deleting them before the commit, where no foreign key does.
   */
  private static String parents(Schema schema, Link link, String row) {
    if (link instanceof Link.Join join) {
      return ONE_IF.formatted(
          join.target().tracked(),
          join.finds(row, "p") + (schema.enforced(join) ? "" : " FOR KEY SHARE"));
    }

    return "0"
        + Quote.join(
            ownKeys(schema, link),
            "",
            key -> " + " + ONE_IF.formatted(key.parent().tracked(), key.refers(row, "p")))
        + Quote.join(likelyParents(schema, link), "", id -> " + " + oneIfThere(id, link, row));
  }

  /** With no foreign key, a subject may never have had a parent, as a guest has none. */
  private static String mayHaveGone(Schema schema, Link link) {
    return link instanceof Link.Join || !ownKeys(schema, link).isEmpty()
        ? "parents = 0"
        : Quote.any(
            likelyParents(schema, link),
            id ->
                "(%s = 0 AND cenotaph_private.has_written(%s))"
                    .formatted(oneIfThere(id, link, "OLD"), id.table().id));
  }

  private static String oneIfThere(Link.Subject id, Link link, String row) {
    return ONE_IF.formatted(
        "cenotaph_private.as_target(%s::text, 1) w, %s"
            .formatted(link.columns().get(0).in(row), id.table().tracked()),
        id.names("p", "w") + " FOR KEY SHARE OF p");
  }

  private static List<ForeignKey> ownKeys(Schema schema, Link link) {
    return schema.foreignKeys.stream()
        .filter(key -> key.child() == link.table() && key.parentParts().isEmpty())
        .filter(key -> key.childColumns().equals(List.of(link.name())))
        .toList();
  }

  /** The ids that a subject column leads to if it has no foreign key of its own. */
  private static List<Link.Subject> likelyParents(Schema schema, Link link) {
    return !ownKeys(schema, link).isEmpty()
        ? List.of()
        : schema.tables.stream()
            .flatMap(table -> table.subjectLinks().stream())
            .filter(id -> id.owns() && id.table() != link.table() && isAParent(schema, link, id))
            .toList();
  }

  /** Whether the id is its table's primary key, or a key of several columns leads to it. */
  private static boolean isAParent(Schema schema, Link link, Link.Subject id) {
    return schema.traits(id.table()).key().equals(List.of(id.name()))
        || schema.keysTo(id.table()).stream()
            .anyMatch(
                key ->
                    key.child() == link.table()
                        && key.childColumns().contains(link.name())
                        && key.parentColumns().contains(id.name()));
  }

  private static String function(Link link) {
    return "cenotaph_rules.let_go_" + link.id();
  }
}
