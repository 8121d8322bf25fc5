package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Attached tables that have become partitions. Keys and anonymized rows are recorded under their
 * table's id, as hashes, so the parent must take that id over. It can take only one.
 */
final class NewParents {
  private static final String ANCESTORS =
      """
      WITH RECURSIVE above (relation) AS (
        SELECT inhparent FROM pg_inherits WHERE inhrelid = ?::bigint
        UNION SELECT inhparent FROM above JOIN pg_inherits ON inhrelid = relation)
      SELECT relation::bigint FROM above""";

  private static final String HAS_RECORDS =
      "SELECT EXISTS (SELECT FROM cenotaph.%s WHERE kind ~ '^(shared )?(key|anonymized) %d( |$)')";

  private final ListMultimap<Long, Schema.Entry> parts = ArrayListMultimap.create();
  private final Set<Integer> withRecords = new HashSet<>();

  NewParents(Sql sql, List<Schema.Entry> earlier) throws SQLException {
    for (Schema.Entry entry : earlier) {
      for (long parent : sql.list(ANCESTORS, row -> row.getLong(1), entry.oid())) {
        parts.put(parent, entry);
        if (hasRecords(sql, "key", entry) || hasRecords(sql, "former", entry)) {
          withRecords.add(entry.id());
        }
      }
    }
  }

  private static boolean hasRecords(Sql sql, String table, Schema.Entry entry) throws SQLException {
    return sql.holds("SELECT to_regclass(?) IS NOT NULL", "cenotaph." + table)
        && sql.holdsPlain(HAS_RECORDS.formatted(table, entry.id()));
  }

  /** The partition whose place a parent takes. */
  Optional<Schema.Entry> replacedBy(long parent) {
    return parts.get(parent).stream()
        .max(Comparator.comparing(entry -> withRecords.contains(entry.id())));
  }

  void requireNoneForgotten(PersonalTable parent) {
    List<Schema.Entry> recorded =
        parts.get(parent.oid).stream().filter(entry -> withRecords.contains(entry.id())).toList();
    checkArgument(
        recorded.stream().allMatch(entry -> entry.id() == parent.id),
        "%s can keep the recorded keys and anonymized rows of only one attached table, and has taken in %s. Detach such partitions and list each by itself, or name the parent in \"accept\" to forget their records",
        parent.name,
        Quote.list(recorded, Schema.Entry::name));
  }
}
