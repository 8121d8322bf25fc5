package dev.cenotaph.postgres;

import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.List;

/**
 * Rows whose subject or join column a foreign key sets to null, with no record of their owner. Such
 * a key is a fault. Its rows outlast it, so the column stays noted until an attach finds none.
 */
final class ClearedRows {
  private static final String NULLED_COLUMNS = Sql.resource("nulled-columns.sql");
  private static final String UNKEPT = withNulledColumns(Sql.resource("unkept-links.sql"));

  /** For the agent before it lists the faults, and for the end of an attach. */
  static final String NOTE_KEYS =
      "INSERT INTO cenotaph.cleared SELECT id, name FROM (" + UNKEPT + ") u ON CONFLICT DO NOTHING";

  private static final String OF_TABLE =
      withNulledColumns(
          """
          WITH RECURSIVE tree (relation) AS (
            SELECT ?::bigint::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
          SELECT name FROM nulled_column JOIN tree USING (relation)""");

  private static final String NEEDS_JOIN =
      "has a foreign key that sets its subject column %s to null, after which no erasure finds the"
          + " row. List it with \"via\" to %s in place of that subject, or give the key another action."
          + " If such rows are nobody's, name the table in \"accept\". Then attach again";

  private static final String MAY_HAVE_ROWS =
      "may have rows whose column %s a foreign key has set to null, which no erasure finds. Give"
          + " them their owners back or delete them, or if they are nobody's, name the table in"
          + " \"accept\". Then attach again";

  private static final String DEFAULTED = Sql.resource("defaulted-links.sql");

  private static final String HAS_A_PLACEHOLDER =
      "has a foreign key that sets %s to its default, after which its owner's erasure does not find"
          + " the row. Give the key another action and those rows their owners back. If they are"
          + " nobody's, name the table in \"accept\", and attach again";

  private ClearedRows() {}

  /** Lets a query read nulled-columns.sql as {@code nulled_column}. */
  static String withNulledColumns(String query) {
    return "WITH nulled_column AS (\n%s) SELECT * FROM (\n%s\n) q\n"
        .formatted(NULLED_COLUMNS, query);
  }

  /** The columns that a key of the table or of its parts can set to null, wherever it leads. */
  static List<String> nulledColumns(Sql sql, PersonalTable table) throws SQLException {
    return sql.list(OF_TABLE, row -> row.getString(1), table.oid);
  }

  static List<String> noted(Sql sql, PersonalTable table) throws SQLException {
    return sql.list(
        "SELECT name FROM cenotaph.cleared WHERE attached = ?", row -> row.getString(1), table.id);
  }

  static String note(PersonalTable table, Column column) {
    return "INSERT INTO cenotaph.cleared VALUES (%d, %s);\n"
        .formatted(table.id, Quote.text(column.name()));
  }

  static List<StoreFault> faults(Sql sql) throws SQLException {
    List<StoreFault> faults =
        sql.list(
            "SELECT relation, name, parent FROM (" + UNKEPT + ") u WHERE is_subject",
            row ->
                fault(row.getString(1), NEEDS_JOIN.formatted(row.getString(2), row.getString(3))));
    faults.addAll(
        sql.list(
            "SELECT relation::text, name FROM cenotaph.cleared JOIN cenotaph.attached ON id = attached",
            row -> fault(row.getString(1), MAY_HAVE_ROWS.formatted(row.getString(2)))));
    faults.addAll(
        sql.list(
            DEFAULTED,
            row -> fault(row.getString(1), HAS_A_PLACEHOLDER.formatted(row.getString(2)))));
    return faults;
  }

  private static StoreFault fault(String table, String problem) {
    return Faults.of(StoreFault.Kind.COPY, table, problem, true);
  }
}
