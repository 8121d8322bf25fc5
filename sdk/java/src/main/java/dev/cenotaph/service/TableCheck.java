package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the tables that are neither read by a service's count, nor kept, nor impersonal. */
final class TableCheck {
  /** Migration tools make these, and put no person in them. */
  private static final Set<String> BOOKKEEPING =
      Set.of(
          "__drizzle_migrations",
          "_prisma_migrations",
          "alembic_version",
          "ar_internal_metadata",
          "databasechangelog",
          "databasechangeloglock",
          "django_migrations",
          "flyway_schema_history",
          "knex_migrations",
          "knex_migrations_lock",
          "pgmigrations",
          "schema_migrations",
          "sequelizemeta");

  private static final String FILTERED =
      """
      SELECT n.nspname, c.relname, pg_table_is_visible(c.oid)
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE c.relrowsecurity AND row_security_active(c.oid)
      """;
  private static final String VERSIONED =
      "SELECT table_schema, table_name, 1 FROM information_schema.tables"
          + " WHERE table_schema = DATABASE() AND table_type = 'SYSTEM VERSIONED'";
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  private record Table(String schema, String name, boolean visible) {
    String label() {
      return visible ? name : schema + "." + name;
    }

    /** A name with no schema stands only for the table that a statement would find by it. */
    boolean isAmong(Set<String> names) {
      return Stream.of(label(), schema + "." + name, schema + ".*")
          .map(TableCheck::lower)
          .anyMatch(names::contains);
    }
  }

  private final Dialect dialect;
  private final Set<String> impersonal = new HashSet<>();
  private final Set<String> listed = new HashSet<>();

  TableCheck(Dialect dialect, Tables<Connection> tables) {
    this.dialect = dialect;
    tables.impersonal().forEach(name -> impersonal.add(lower(name)));
    listed.addAll(impersonal);
    tables.kept().forEach(kept -> listed.add(lower(kept.table())));
  }

  /** Makes a query fail if row-level security would hide rows from it. */
  void forbidFilters(Connection tx) throws SQLException {
    if (dialect == Dialect.POSTGRESQL) {
      Database.update(tx, "SET LOCAL row_security = off");
    }
  }

  /** Whether this may be such a failure. */
  static boolean isDenial(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            e -> e instanceof SQLException sql && INSUFFICIENT_PRIVILEGE.equals(sql.getSQLState()));
  }

  /** The tables that may have caused it. */
  List<String> filtered(Connection tx) throws SQLException {
    return tables(tx, FILTERED)
        .filter(table -> !table.isAmong(impersonal))
        .map(table -> table.label() + " (the rows that row-level security hides)")
        .sorted()
        .toList();
  }

  /** For a transaction that has run these statements of the count, and nothing else. */
  List<String> unlisted(Connection tx, Statements counted) throws SQLException {
    if (dialect == Dialect.POSTGRESQL) {
      // PostgreSQL itself leaves out what the transaction has read.
      return unread(tx, dialect.tables(), Set.of()).sorted().toList();
    }
    return Stream.concat(
            unread(tx, dialect.tables(), counted.tablesRead()),
            unread(tx, VERSIONED, counted.historiesRead())
                .map(label -> label + " (its history, FOR SYSTEM_TIME ALL)"))
        .sorted()
        .toList();
  }

  private Stream<String> unread(Connection tx, String query, Set<String> read) throws SQLException {
    return tables(tx, query)
        .filter(table -> !table.name.startsWith("cenotaph_"))
        .filter(table -> !BOOKKEEPING.contains(lower(table.name)))
        .filter(table -> !table.isAmong(listed) && !table.isAmong(read))
        .map(Table::label);
  }

  private static Stream<Table> tables(Connection tx, String query) throws SQLException {
    return Database.query(
        tx, row -> new Table(row.getString(1), row.getString(2), row.getBoolean(3)), query)
        .stream();
  }

  private static String lower(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
