package dev.cenotaph.postgres;

import dev.cenotaph.protocol.v1.StoreFault;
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
      SELECT name FROM unnest(?::text[]) name
      WHERE NOT EXISTS (SELECT FROM cenotaph.member WHERE relation = to_regclass(name))""";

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
                  Schema schema = Schema.read(sql);
                  found.addAll(cycles(schema));
                  for (String table : Unnameable.search(sql, schema)) {
                    found.add(new Finding(false, table, Unnameable.PROBLEM));
                  }
                }
                found.addAll(0, unclassified(sql));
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

  /** The broken findings, as the node reports them. */
  List<StoreFault> storeFaults(Sql sql) throws SQLException {
    List<StoreFault> faults = new ArrayList<>();
    for (Finding fault : faults(sql)) {
      faults.add(
          storeFault(StoreFault.Kind.BROKEN_FENCE, fault).setMayHoldErasedRows(true).build());
    }
    for (Finding table : unclassified(sql)) {
      faults.add(storeFault(StoreFault.Kind.UNCLASSIFIED_TABLE, table).build());
    }
    return faults;
  }

  private static StoreFault.Builder storeFault(StoreFault.Kind kind, Finding finding) {
    return StoreFault.newBuilder().setKind(kind).setName(finding.object).setDetail(finding.text());
  }

  private static List<Finding> unclassified(Sql sql) throws SQLException {
    return Unclassified.tables(sql).stream()
        .map(table -> new Finding(true, table, Unclassified.PROBLEM))
        .toList();
  }

  static List<String> tryLink(Sql sql) throws SQLException {
    return sql.texts("SELECT cenotaph_link.ask('SELECT 1')");
  }

  static String linkProblem(Exception cause) {
    return "cannot record refusals. The server must listen on 127.0.0.1, and pg_hba.conf must let"
        + " the role cenotaph_DATABASEOID in from there by password. If it asks for none, an agent that"
        + " is no superuser needs EXECUTE on dblink_connect_u. "
        + cause.getMessage();
  }

  private List<Finding> faults(Sql sql) throws SQLException {
    List<Finding> faults =
        sql.list(FAULTS, row -> new Finding(true, row.getString(1), row.getString(2)));
    faults.addAll(
        sql.list(
            UNATTACHED,
            row -> new Finding(true, row.getString(1), "is listed, but not attached; attach again"),
            (Object)
                config.tables().stream().map(PostgresConfig.Listed::name).toArray(String[]::new)));
    return faults;
  }

  private static List<Finding> cycles(Schema schema) {
    List<Finding> findings = new ArrayList<>();
    for (SweepOrder.Step step : SweepOrder.of(schema)) {
      if (step.cyclic()) {
        String problem =
            "is in a cycle of foreign keys, so a long chain of rows goes in one statement";
        step.tables().forEach(table -> findings.add(new Finding(false, table.name, problem)));
      }
    }
    return findings;
  }
}
