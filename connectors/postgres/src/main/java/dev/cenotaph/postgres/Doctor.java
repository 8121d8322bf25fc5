package dev.cenotaph.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Names whatever would break the fence or weaken the promise. */
public final class Doctor {
  private static final String FAULTS = Sql.resource("faults.sql");
  private static final String WARNINGS = Sql.resource("warnings.sql");

  private static final String UNATTACHED =
      """
      SELECT name FROM unnest(?::text[], ?::text[]) listed (name, subject)
      WHERE NOT EXISTS (SELECT FROM cenotaph.attached a
        WHERE a.relation = to_regclass(name) AND a.subject = listed.subject)""";

  /**
   * One thing to put right.
   *
   * @param broken the agent confirms nothing until it is
   */
  public record Finding(boolean broken, String object, String problem) {
    public String text() {
      return object + " " + problem;
    }
  }

  private final PostgresConfig config;

  public Doctor(PostgresConfig config) {
    this.config = config;
  }

  /** Every finding, the broken first, less the warnings that the team accepts. */
  public List<Finding> examine() throws IOException {
    try (Sql connection = Sql.connect(config, "doctor", 0)) {
      List<Finding> findings =
          connection.transaction(
              sql -> {
                Attachment.requireAttached(sql);
                sql.script("SET LOCAL search_path = pg_catalog, pg_temp");
                List<Finding> found = faults(sql);
                if (found.isEmpty()) {
                  found.addAll(cycles(sql));
                }
                found.addAll(
                    sql.list(
                        WARNINGS, row -> new Finding(false, row.getString(1), row.getString(2))));
                return found;
              });
      try {
        connection.transaction(Doctor::tryLink);
      } catch (IOException e) {
        findings.add(0, new Finding(true, "cenotaph_link", linkProblem(e)));
      }
      findings.removeIf(finding -> !finding.broken && config.accepts(finding.object));
      return findings;
    }
  }

  void requireIntact(Sql sql) throws SQLException, IOException {
    List<Finding> faults = faults(sql);
    if (!faults.isEmpty()) {
      throw new IOException("The fence is broken: " + faults.get(0).text());
    }
  }

  static List<String> tryLink(Sql sql) throws SQLException {
    return sql.texts("SELECT cenotaph_link.ask('SELECT 1')");
  }

  static String linkProblem(Exception cause) {
    return "cannot record refusals. The server must listen on 127.0.0.1, and pg_hba.conf must let"
        + " the role cenotaph_DATABASEOID in from there by password. "
        + cause.getMessage();
  }

  private List<Finding> faults(Sql sql) throws SQLException {
    List<Finding> faults =
        sql.list(FAULTS, row -> new Finding(true, row.getString(1), row.getString(2)));
    faults.addAll(
        sql.list(
            UNATTACHED,
            row -> new Finding(true, row.getString(1), "is listed, but not attached; attach again"),
            config.tables().stream().map(PostgresConfig.Listed::name).toArray(String[]::new),
            config.tables().stream().map(PostgresConfig.Listed::subject).toArray(String[]::new)));
    return faults;
  }

  private static List<Finding> cycles(Sql sql) throws SQLException {
    List<Finding> findings = new ArrayList<>();
    for (SweepOrder.Step step : SweepOrder.read(sql)) {
      if (step.cyclic()) {
        String problem =
            "is in a cycle of foreign keys, so a long chain of rows goes in one statement";
        step.tables().forEach(table -> findings.add(new Finding(false, table.name(), problem)));
      }
    }
    return findings;
  }
}
