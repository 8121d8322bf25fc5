package dev.cenotaph.postgres.catalog;

import dev.cenotaph.postgres.model.Template;
import java.sql.SQLException;
import java.util.List;

/**
 * A table that is neither personal nor impersonal.
 *
 * @param offshoot it was a partition of a personal table, or has the columns that attach adds
 */
public record Unclassified(String name, boolean offshoot) {
  private static final String QUERY =
      Template.read("catalog/unclassified.sql").with("declarations", Declarations.ALL).sql();

  /** A name of * stands for every table of the schema. */
  public record Impersonal(String schema, String name) {}

  /** By what is attached. */
  public static List<Unclassified> tables(Sql sql) throws SQLException {
    return tables(
        sql,
        sql.list("SELECT relation::oid::bigint FROM cenotaph.attached", row -> row.getLong(1)),
        sql.list(
            "SELECT schema, name FROM cenotaph.impersonal",
            row -> new Impersonal(row.getString(1), row.getString(2))));
  }

  public static List<Unclassified> tables(
      Sql sql, List<Long> personalOids, List<Impersonal> impersonal) throws SQLException {
    return sql.list(
        QUERY,
        row -> new Unclassified(row.getString(1), row.getBoolean(2)),
        impersonal.stream().map(Impersonal::schema).toArray(String[]::new),
        impersonal.stream().map(Impersonal::name).toArray(String[]::new),
        personalOids.toArray(Long[]::new));
  }

  public String problem() {
    return offshoot
        ? "was detached or copied from a personal table, and no sweep reaches it; drop it, make it a"
            + " partition, or list it by its own name and attach again"
        : "is neither in \"tables\" nor in \"impersonal\"; declare it in its comment, or add it to one, and attach again";
  }

  /** For a list of names, where an offshoot in an impersonal schema would be a puzzle. */
  public String label() {
    return offshoot ? name + " (from a personal table, so SCHEMA.* does not cover it)" : name;
  }
}
