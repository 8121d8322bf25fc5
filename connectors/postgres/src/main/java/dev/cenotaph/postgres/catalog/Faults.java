package dev.cenotaph.postgres.catalog;

import static java.util.Comparator.comparing;

import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.StoreFault.Kind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads from the catalogue whatever makes a count of zero prove nothing. */
public final class Faults {
  private static final String FENCE = Sql.resource("catalog/faults.sql");

  /** An agent's file may be older than the last attach, and name tables that are gone. */
  private static final String UNATTACHED =
      """
      SELECT name FROM unnest(?::text[]) name
      WHERE to_regclass(name) IS NOT NULL AND to_regclass(name) NOT IN (SELECT relation FROM cenotaph.member)""";

  private static final String LEAKS = Sql.resource("catalog/leaks.sql");

  /** The condition that the fence is broken in a way that can bring rows back. */
  public static final String MAY_HOLD_ERASED_ROWS =
      "EXISTS (SELECT FROM (\n" + FENCE + ") fault (name, problem, may_hold) WHERE may_hold)";

  /** One change to a parent can break thousands of partitions, and each fault is an alert. */
  public static final int MOST = 50;

  private static final Comparator<StoreFault> GRAVEST_FIRST =
      comparing((StoreFault fault) -> !fault.getMayHoldErasedRows())
          .thenComparing(StoreFault::getSweepsGoOn)
          .thenComparing(StoreFault::getName)
          .thenComparing(StoreFault::getDetail);

  private Faults() {}

  /** One for each name, and at most {@link #MOST}. Mending those shows the rest. */
  private static List<StoreFault> all(Sql sql, List<StoreFault> ofTheFence) throws SQLException {
    List<StoreFault> faults = new ArrayList<>(ofTheFence);
    faults.addAll(
        sql.list(
            LEAKS,
            row ->
                of(
                    row.getBoolean(4) ? Kind.COPY : Kind.BROKEN_FENCE,
                    row.getString(1),
                    row.getString(2),
                    row.getBoolean(3))));
    faults.addAll(Subscriptions.faults(sql));
    for (Unclassified table : Unclassified.tables(sql)) {
      faults.add(
          table.offshoot()
              ? of(Kind.COPY, table.name(), table.problem(), false)
              : newTable(table.name(), table.problem()));
    }
    faults.sort(GRAVEST_FIRST);
    Map<String, StoreFault> distinct = new LinkedHashMap<>();
    faults.forEach(fault -> distinct.putIfAbsent(fault.getName(), fault));
    return distinct.values().stream().limit(MOST).toList();
  }

  /**
   * Those faults of the fence and all others, with the tables that the file lists and that are not
   * attached.
   */
  public static List<StoreFault> ofTheStore(
      Sql sql, PostgresConfig config, List<StoreFault> ofTheFence) throws SQLException {
    List<StoreFault> faults = new ArrayList<>(all(sql, ofTheFence));
    Object listed =
        config.tables().stream().map(PostgresConfig.Listed::name).toArray(String[]::new);
    for (String table : sql.texts(UNATTACHED, listed)) {
      if (faults.stream().noneMatch(fault -> fault.getName().equals(table))) {
        String problem =
            "is listed, but not attached; attach again, or restart the agent with the attached file";
        faults.add(newTable(table, problem));
      }
    }
    return faults;
  }

  public static List<StoreFault> ofTheFence(Sql sql) throws SQLException {
    List<StoreFault> faults =
        new ArrayList<>(
            sql.list(
                FENCE,
                row ->
                    of(Kind.BROKEN_FENCE, row.getString(1), row.getString(2), row.getBoolean(3))));
    List<Schema.Entry> entries = Schema.entries(sql);
    var columns = Schema.columns(sql, entries.stream().mapToLong(Schema.Entry::oid).toArray());
    for (Schema.Entry entry : entries) {
      for (Column column : columns.getOrDefault(entry.oid(), Map.of()).values()) {
        if (entry.rule().retyped(column)) {
          String problem = "is fenced by the column %s, which has changed its type; attach again";
          faults.add(of(Kind.BROKEN_FENCE, entry.name(), problem.formatted(column.sql()), true));
        }
      }
    }
    return faults;
  }

  /**
   * If a sweep cuts its rows off from their subject, the attach of it will refuse them. See
   * RowCheck.java.
   */
  private static StoreFault newTable(String name, String problem) {
    return of(Kind.UNCLASSIFIED_TABLE, name, problem, false).toBuilder()
        .setSweepsGoOn(true)
        .build();
  }

  public static StoreFault ofTheDatabase(String problem, boolean mayHoldErasedRows) {
    return of(Kind.BROKEN_FENCE, "The database", problem, mayHoldErasedRows);
  }

  public static StoreFault of(Kind kind, String name, String problem, boolean mayHoldErasedRows) {
    return StoreFault.newBuilder()
        .setKind(kind)
        .setName(name)
        .setDetail(name + " " + problem)
        .setMayHoldErasedRows(mayHoldErasedRows)
        .build();
  }
}
