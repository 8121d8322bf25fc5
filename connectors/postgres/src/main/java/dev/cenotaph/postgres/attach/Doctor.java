package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.CatalogCache;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Subscriptions;
import dev.cenotaph.postgres.catalog.UndatedRows;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.sweep.SweepOrder;
import dev.cenotaph.postgres.sweep.Unnameable;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Names whatever would break the fence or weaken the promise. */
public final class Doctor {
  private static final String WARNINGS = Sql.resource("attach/warnings.sql");

  /** An agent's file may be older than the last attach, and name tables that are gone. */
  private static final String UNATTACHED =
      """
      SELECT name FROM unnest(?::text[]) name
      WHERE to_regclass(name) IS NOT NULL AND to_regclass(name) NOT IN (SELECT relation FROM cenotaph.member)""";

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
  private final CatalogCache<List<StoreFault>> fence = new CatalogCache<>();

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
                List<Finding> found = new ArrayList<>();
                for (StoreFault fault : storeFaults(sql)) {
                  String problem = fault.getDetail().substring(fault.getName().length() + 1);
                  found.add(new Finding(true, fault.getName(), problem));
                }
                if (Faults.ofTheFence(sql).isEmpty()) {
                  Schema schema = Schema.read(sql);
                  Unnameable.search(sql, schema)
                      .forEach((table, problem) -> found.add(new Finding(false, table, problem)));
                  UndatedRows.tables(sql)
                      .forEach((table, problem) -> found.add(new Finding(false, table, problem)));
                  found.addAll(changedRules(sql));
                  found.addAll(cycles(schema));
                  found.addAll(unlistedOwners(schema));
                  Subscriptions.stoppedBy(sql, schema)
                      .forEach(name -> found.add(new Finding(false, name, Subscriptions.PROBLEM)));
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
      findings.removeIf(finding -> !finding.broken && config.accept().contains(finding.object));
      return findings;
    }
  }

  void requireIntact(Sql sql) throws SQLException, IOException {
    List<StoreFault> faults = fence.get(sql, Faults::ofTheFence);
    if (!faults.isEmpty()) {
      throw new IOException("The fence is broken: " + faults.get(0).getDetail());
    }
  }

  /** The broken findings that the catalogue shows, as the node reports them. */
  List<StoreFault> storeFaults(Sql sql) throws SQLException {
    List<StoreFault> faults = new ArrayList<>(Faults.all(sql));
    Object listed =
        config.tables().stream().map(PostgresConfig.Listed::name).toArray(String[]::new);
    for (String table : sql.texts(UNATTACHED, listed)) {
      if (faults.stream().noneMatch(fault -> fault.getName().equals(table))) {
        String problem =
            "is listed, but not attached; attach again, or restart the agent with the attached file";
        faults.add(Faults.of(StoreFault.Kind.UNCLASSIFIED_TABLE, table, problem, false));
      }
    }
    return faults;
  }

  /** Erasures follow the attached rules, and their certificates say so. */
  private List<Finding> changedRules(Sql sql) throws SQLException {
    List<Schema.Entry> attached = Schema.entries(sql);
    List<Rule> rules = attached.stream().map(Schema.Entry::rule).toList();
    try {
      return new RuleChoice(sql, attached, Integer.MAX_VALUE / 2)
          .schema(config.tables()).tables.stream()
              .filter(
                  table ->
                      rules.stream().noneMatch(rule -> rule.listed().equals(table.rule.listed())))
              .map(
                  table ->
                      new Finding(
                          false,
                          table.name,
                          "has a rule in the file that is not in force; attach again"))
              .toList();
    } catch (IllegalArgumentException e) {
      return List.of(new Finding(false, "The file", "could not be attached: " + e.getMessage()));
    }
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

  /** Columns that refer to a subject's id, and that no rule takes for an owner or sets to null. */
  private static List<Finding> unlistedOwners(Schema schema) {
    List<Finding> findings = new ArrayList<>();
    for (ForeignKey key : schema.foreignKeys) {
      PersonalTable child = key.child();
      List<String> named = new ArrayList<>();
      if (child != null) {
        child.links.forEach(link -> link.columns().forEach(column -> named.add(column.name())));
      }
      for (String subject : key.parent().rule.listed().subject()) {
        int at = key.parentColumns().indexOf(subject);
        if (at >= 0 && !key.parent().anonymizes() && !named.contains(key.childColumns().get(at))) {
          String problem =
              "refers to a subject by %s, which the file does not list, so such a row blocks that subject's erasure; add it to \"subject\"";
          findings.add(
              new Finding(false, key.childName(), problem.formatted(key.childColumns().get(at))));
        }
      }
    }
    return findings;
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
