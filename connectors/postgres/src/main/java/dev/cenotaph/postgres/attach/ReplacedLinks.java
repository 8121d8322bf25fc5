package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Reuse;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.online.Pages;
import dev.cenotaph.postgres.online.Step;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The links of one table that a {@link Migration} replaces with others. An old stamp can know an
 * owner to whom no column leads any more, as after a key has passed to someone else.
 */
final class ReplacedLinks {
  /** A new subject column starts at the first generation, so only the subjects are compared. */
  private static final String LOSES_AN_OWNER =
      """
      %s t WHERE NOT %s <@ %s AND EXISTS (SELECT cenotaph_private.subject_of(" o") FROM unnest(%2$s) " o"
        EXCEPT SELECT cenotaph_private.subject_of(" o") FROM unnest(%3$s) " o")""";

  private final PersonalTable table;
  private final Set<String> stored;
  private final List<Rule.Choice> removed;
  private final List<Link> added;

  ReplacedLinks(Sql sql, Change change, PersonalTable table) throws SQLException {
    this.table = table;
    Schema.Entry entry = change.was(table);
    Rule was = entry == null ? table.rule : entry.rule();
    stored = Schema.storedColumns(sql, table.oid).keySet();
    removed =
        was.links().stream()
            .filter(link -> link.owns() && stored.contains(link.stamp()))
            .filter(link -> !table.rule.addedColumns().contains(link.stamp()))
            .toList();
    added =
        table.owningLinks().stream()
            .filter(link -> !was.addedColumns().contains(link.stamp().name()))
            .toList();
  }

  /** They come once the new links have their stamps, and before the tables below get theirs. */
  List<Step> handOver() {
    List<Step> steps = new ArrayList<>();
    for (Rule.Choice old : removed) {
      successor(old).ifPresent(link -> steps.add(handOver(old, link)));
    }
    return steps;
  }

  /** The old stamp counts where the new link leads to nobody, or has a copy of a reusable key. */
  private Step handOver(Rule.Choice old, Link link) {
    return BackFill.rewriting(
        "Keeping the owners of " + table.name,
        table,
        link.stamp().sql() + " = " + stamp(old),
        "cardinality(%s) %s 1 AND NOT %1$s && %3$s AND (%3$s = '{}' OR %4$s)"
            .formatted(
                stamp(old), link.many() ? ">=" : "=", Owners.of(link, "t"), copiesKey(old, link)));
  }

  private String copiesKey(Rule.Choice old, Link link) {
    PostgresConfig.Via via = old.via();
    if (via == null
        || !stored.containsAll(via.on().keySet())
        || !(link instanceof Link.Parent parent && parent.reuse() != Reuse.NEVER)) {
      return "false";
    }
    return "ROW(%s)::text = ROW(%s)::text"
        .formatted(
            Quote.list(via.on().keySet(), name -> "t." + Quote.name(name)),
            Quote.list(link.columns(), column -> column.in("t")));
  }

  /** The only new link, or the only one that leads where this one alone did. */
  private Optional<Link> successor(Rule.Choice old) {
    if (removed.size() == 1 && added.size() == 1) {
      return Optional.of(added.get(0));
    }
    List<Link> alike =
        added.stream().filter(link -> target(link.choice()).equals(target(old))).toList();
    long rivals = removed.stream().filter(link -> target(link).equals(target(old))).count();
    return alike.size() == 1 && rivals == 1 ? Optional.of(alike.get(0)) : Optional.empty();
  }

  void requireNoOwnerLost(Sql sql) throws SQLException {
    if (added.isEmpty()) {
      return;
    }
    for (Rule.Choice old : removed) {
      Optional<String> row =
          Pages.anyRow(
              sql, LOSES_AN_OWNER.formatted(table.name, stamp(old), Owners.of(table.links, "t")));
      checkArgument(
          row.isEmpty(),
          "%s has rows that would lose an owner whom %s names, such as %s. Correct their new link with"
              + " attach --after, or set it to null. If they are meant to change owners, name the table in \"accept\"",
          table.name,
          old.stamp(),
          row.orElse(""));
    }
  }

  private static String target(Rule.Choice link) {
    return link.via() == null ? "" : link.via().table();
  }

  private static String stamp(Rule.Choice link) {
    return "t." + Quote.name(link.stamp());
  }
}
