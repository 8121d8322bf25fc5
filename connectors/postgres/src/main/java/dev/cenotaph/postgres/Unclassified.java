package dev.cenotaph.postgres;

import java.sql.SQLException;
import java.util.List;

/** Finds the tables that are neither personal nor impersonal. */
final class Unclassified {
  static final String PROBLEM =
      "is neither in \"tables\" nor in \"impersonal\"; add it to one, and attach again";

  private static final String QUERY = Sql.resource("unclassified.sql");

  /** A name of * stands for every table of the schema. */
  record Impersonal(String schema, String name) {}

  private Unclassified() {}

  /** By what is attached. */
  static List<String> tables(Sql sql) throws SQLException {
    return tables(
        sql,
        sql.list("SELECT relation::oid::bigint FROM cenotaph.attached", row -> row.getLong(1)),
        sql.list(
            "SELECT schema, name FROM cenotaph.impersonal",
            row -> new Impersonal(row.getString(1), row.getString(2))));
  }

  static List<String> tables(Sql sql, List<Long> personalOids, List<Impersonal> impersonal)
      throws SQLException {
    return sql.texts(
        QUERY,
        personalOids.toArray(Long[]::new),
        impersonal.stream().map(Impersonal::schema).toArray(String[]::new),
        impersonal.stream().map(Impersonal::name).toArray(String[]::new));
  }
}
