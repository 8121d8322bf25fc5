package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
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
  private final Set<String> listed = new HashSet<>();

  TableCheck(Dialect dialect, Tables<Connection> tables) {
    this.dialect = dialect;
    tables.impersonal().forEach(name -> listed.add(lower(name)));
    tables.kept().forEach(kept -> listed.add(lower(kept.table())));
  }

  /** For a transaction that has run these statements of the count, and nothing else. */
  List<String> unlisted(Connection tx, Statements counted) throws SQLException {
    // PostgreSQL itself leaves out what the transaction has read.
    Set<String> read = dialect == Dialect.POSTGRESQL ? Set.of() : counted.tablesRead();
    return Database.query(
            tx,
            row -> new Table(row.getString(1), row.getString(2), row.getBoolean(3)),
            dialect.tables())
        .stream()
        .filter(table -> !table.name.startsWith("cenotaph_"))
        .filter(table -> !BOOKKEEPING.contains(lower(table.name)))
        .filter(table -> !table.isAmong(listed) && !table.isAmong(read))
        .map(Table::label)
        .sorted()
        .toList();
  }

  private static String lower(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
