package dev.cenotaph.postgres.rules;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The columns of a table that the server itself makes from others at each update: generated ones,
 * and those of {@code tsvector_update_trigger}. Only these are trusted to lose what a sweep clears.
 */
public final class MadeColumns {
  private static final String GENERATED =
      """
      SELECT source.attname::text, a.attname::text
      FROM pg_attribute a JOIN pg_attrdef d ON (adrelid, adnum) = (a.attrelid, a.attnum) AND a.attgenerated <> ''
      JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid AND refobjid = adrelid
      JOIN pg_attribute source ON (source.attrelid, source.attnum) = (refobjid, refobjsubid)
      WHERE a.attrelid = ?::bigint::oid""";

  private final PersonalTable table;
  private final List<Map.Entry<String, String>> generated;
  private final List<TeamCode.Trigger> searches;

  MadeColumns(Sql sql, PersonalTable table, List<TeamCode.Trigger> triggers) throws SQLException {
    this.table = table;
    generated =
        table.columns().stream().noneMatch(Column::generated)
            ? List.of()
            : sql.list(GENERATED, row -> Map.entry(row.getString(1), row.getString(2)), table.oid);
    searches = triggers.stream().filter(each -> each.table() == table && isSure(each)).toList();
  }

  public static MadeColumns of(Sql sql, PersonalTable table) throws SQLException {
    return new MadeColumns(sql, table, new TeamCode(sql, List.of(table)).triggers);
  }

  /** Whether it makes a search column anew whenever one of its sources is set. */
  static boolean isSure(TeamCode.Trigger trigger) {
    return trigger.makesSearchColumn()
        && trigger.onEveryRow()
        && (trigger.onlyOf().isEmpty() || trigger.onlyOf().containsAll(trigger.searched()))
        && trigger.searched().stream().allMatch(trigger.table()::has);
  }

  /** The names of these columns, and of all that are made from them. */
  public Set<String> with(Collection<Column> sources) {
    Set<String> names = new LinkedHashSet<>(sources.stream().map(Column::name).toList());
    searches.stream()
        .filter(search -> !Collections.disjoint(search.searched(), names))
        .forEach(search -> names.add(search.arguments().get(0)));
    generated.stream()
        .filter(pair -> names.contains(pair.getKey()))
        .forEach(pair -> names.add(pair.getValue()));
    return names;
  }

  /** For an update with the triggers off: the assignments that anonymize a row in full. */
  public String anonymizing() {
    List<String> gone = table.anonymized().stream().map(Column::name).toList();
    StringBuilder changes =
        new StringBuilder(Quote.list(gone, name -> Quote.name(name) + " = NULL"));
    Set<String> assigned = new LinkedHashSet<>(gone);
    for (TeamCode.Trigger search : searches) {
      String configuration = search.arguments().get(1);
      if (!Collections.disjoint(search.searched(), gone)
          && assigned.add(search.arguments().get(0))) {
        changes.append(
            ", %s = to_tsvector(%s::regconfig, concat_ws(' ', %s))"
                .formatted(
                    Quote.name(search.arguments().get(0)),
                    search.kind().endsWith("bycolumn")
                        ? Quote.name(configuration)
                        : Quote.text(configuration),
                    Quote.list(
                        search.searched(),
                        name -> gone.contains(name) ? "NULL" : Quote.name(name))));
      }
    }
    return changes.toString();
  }
}
