package dev.cenotaph.postgres;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What attach must carry over for recorded keys to go on matching, after a joined column has been
 * renamed or has changed its type. Only hashes are kept, so they cannot be recorded anew.
 */
final class KeyHistory {
  private static final String KINDS =
      """
      SELECT regexp_replace(kind, '^shared ', '') FROM (SELECT DISTINCT kind FROM cenotaph.%s) k
      WHERE kind ~ '^(shared )?key '""";

  private final Schema schema;
  private final RuleChoice choice;
  private final List<String> kinds = new ArrayList<>();

  KeyHistory(Sql sql, Schema schema, RuleChoice choice) throws SQLException {
    this.schema = schema;
    this.choice = choice;
    Set<String> all = new HashSet<>();
    for (String table : List.of("key", "former")) {
      if (sql.holds("SELECT to_regclass(?) IS NOT NULL", "cenotaph." + table)) {
        all.addAll(sql.texts(KINDS.formatted(table)));
      }
    }
    // After a restore, an agent may give back keys of a kind that the database has none of.
    schema.viaLinks().stream().filter(Link::listed).forEach(link -> all.add(link.form().kind()));
    for (PersonalTable table : schema.tables) {
      Schema.Entry was = choice.earlier(table.oid, table.name);
      if (was != null) {
        all.addAll(was.rule().kinds());
      }
    }
    for (String kind : all) {
      if (KeyForm.isUsable(sql, kind)) {
        kinds.add(kind);
      }
    }
  }

  List<String> kinds(PersonalTable target) {
    return kinds.stream().filter(kind -> kind.startsWith(KeyForm.prefix(target))).sorted().toList();
  }

  /**
   * Besides what {@link Renames} has followed, a column that is gone has passed its keys to the one
   * that a join names in its place.
   */
  Map<String, String> renamed(PersonalTable target) {
    Schema.Entry was = choice.earlier(target.oid, target.name);
    if (was == null) {
      return Map.of();
    }
    Map<String, String> now = new TreeMap<>();
    for (Link.Via link : schema.viaLinks()) {
      Schema.Entry child = choice.earlier(link.table().oid, link.table().name);
      if (link.target() == target && child != null) {
        for (PostgresConfig.Via via : child.rule().listed().via()) {
          if (via.table().equals(was.rule().listed().name())) {
            addRenamed(via, link, now);
          }
        }
      }
    }
    Map<String, String> all = new TreeMap<>(now);
    was.rule()
        .renamed()
        .forEach((old, later) -> all.putIfAbsent(old, now.getOrDefault(later, later)));
    for (Column column : schema.joinedColumns(target)) {
      String heir = all.remove(column.name());
      checkArgument(
          heir == null || heir.equals(column.name()) || !target.has(heir),
          "%s has a joined column %s, and the keys recorded under that name are now those of %s. Give it a name that no joined column of the table has had, and attach again",
          target.name,
          column.name(),
          heir);
    }
    return all;
  }

  private static void addRenamed(
      PostgresConfig.Via was, Link.Via link, Map<String, String> renamed) {
    Set<String> before = Set.copyOf(was.on().values());
    Set<String> after =
        link.pairs().stream().map(pair -> pair.other().name()).collect(Collectors.toSet());
    Set<String> lost = Sets.difference(before, after);
    Set<String> gained = Sets.difference(after, before);
    if (lost.size() != gained.size() || lost.stream().anyMatch(link.target()::has)) {
      return;
    }
    if (lost.size() == 1) {
      renamed.putIfAbsent(Iterables.getOnlyElement(lost), Iterables.getOnlyElement(gained));
    }
    for (Link.Pair pair : link.pairs()) {
      String other = was.on().get(pair.own().name());
      if (other != null && lost.contains(other)) {
        renamed.put(other, pair.other().name());
      }
    }
  }
}
