package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Counts rows before a change of links, so that attach can refuse one which would leave a row to
 * nobody, or show a hidden one. An app's back-fill of a new column cannot reach a hidden row.
 */
final class Census {
  private static final String WAYS_ON =
      " Mend those rows with attach --after, which reaches hidden rows too. If they are no erased"
          + " subject's, name the table in \"accept\"";

  private static final String COUNT =
      """
      SELECT count(*) FILTER (WHERE owners = '{}'), count(*) FILTER (WHERE hidden), count(*) FILTER (WHERE NOT hidden)
      FROM (SELECT owners, owners <> '{}' AND cenotaph_private.erased(owners) = owners AS hidden
        FROM (SELECT %s FROM %s t OFFSET 0) r (owners) OFFSET 0) r""";

  private record Counts(long nobodys, long hidden, long shown) {}

  private final List<Schema.Entry> entries = new ArrayList<>();
  private final Map<Integer, Counts> counts = new HashMap<>();

  /** It reads the tables that pass the test, and those that have their owners through them. */
  Census(Sql sql, List<Schema.Entry> attached, Predicate<Schema.Entry> mayChange)
      throws SQLException {
    Set<String> reached = new HashSet<>();
    attached.stream().filter(mayChange).forEach(entry -> reached.add(entry.rule().listed().name()));
    // No chain of joins is longer than there are tables.
    for (int round = 0; round < attached.size(); round++) {
      attached.stream()
          .map(entry -> entry.rule().listed())
          .filter(table -> table.via().stream().anyMatch(via -> reached.contains(via.table())))
          .forEach(table -> reached.add(table.name()));
    }
    for (Schema.Entry entry : attached) {
      if (!entry.isGone() && reached.contains(entry.rule().listed().name())) {
        entries.add(entry);
        counts.put(entry.id(), before(sql, entry));
      }
    }
  }

  List<Schema.Entry> entries() {
    return entries;
  }

  /**
   * If an owner's column has gone, nothing tells which rows it had, so any row of nobody's counts.
   */
  private static Counts before(Sql sql, Schema.Entry entry) throws SQLException {
    Map<String, Column> stored = Schema.storedColumns(sql, entry.oid());
    List<String> owners = new ArrayList<>(List.of(Owners.NOBODY));
    PersonalTable table =
        new PersonalTable(entry.id(), entry.oid(), entry.name(), entry.rule(), stored);
    for (Rule.Choice link : entry.rule().links().stream().filter(Rule.Choice::owns).toList()) {
      if (!Stream.of(link.stamp(), link.subject(), link.generation())
          .allMatch(name -> name == null || stored.containsKey(name))) {
        return new Counts(0, 0, 0);
      }
      owners.add(
          link.kind() == Rule.Kind.SUBJECT
              ? Owners.of(new Link.Subject(table, 0, link), "t")
              : "t." + Quote.name(link.stamp()));
    }
    return count(sql, String.join(" || ", owners), entry.name());
  }

  private static Counts count(Sql sql, String owners, String table) throws SQLException {
    return sql.one(
        COUNT.formatted(owners, table),
        row -> new Counts(row.getLong(1), row.getLong(2), row.getLong(3)));
  }

  void requireNoneLostOrShown(Sql sql, PersonalTable table) throws SQLException {
    Counts before = counts.get(table.id);
    if (before == null) {
      return;
    }
    Counts now = count(sql, Owners.of(table, "t"), table.name);
    checkArgument(
        now.nobodys <= before.nobodys,
        "%s has rows that would become nobody's, so that no erasure could reach them." + WAYS_ON,
        table.name);
    checkArgument(
        now.hidden >= before.hidden || now.shown <= before.shown,
        "%s has hidden rows that its new links would give to a live subject." + WAYS_ON,
        table.name);
  }
}
