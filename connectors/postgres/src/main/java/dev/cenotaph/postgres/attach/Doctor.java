package dev.cenotaph.postgres.attach;

import com.google.common.collect.Iterables;
import dev.cenotaph.postgres.catalog.Declarations;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.LostMoves;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.SecondConnection;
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
      if (connection.transaction(Trial::isOn)) {
        return connection.transaction(Trial::report);
      }
      List<Finding> findings =
          connection.transaction(
              sql -> {
                Format.requireAttached(sql);
                sql.script("SET LOCAL search_path = pg_catalog, pg_temp");
                List<Finding> found = new ArrayList<>();
                for (StoreFault fault :
                    Iterables.concat(Drift.withAllOthers(sql, config), LostMoves.faults(sql))) {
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
                found.addAll(StandbyCheck.closed(sql, config));
                found.addAll(StandbyCheck.unsettled(sql, config));
                return found;
              });
      try {
        connection.transaction(SecondConnection::tryIt);
      } catch (IOException e) {
        findings.add(0, new Finding(true, "cenotaph_link", SecondConnection.problem(e)));
      }
      findings.removeIf(finding -> !finding.broken && config.accept().contains(finding.object));
      return findings;
    }
  }

  /** Erasures follow the attached rules, and their certificates say so. */
  private List<Finding> changedRules(Sql sql) throws SQLException {
    List<Schema.Entry> attached = Schema.entries(sql);
    List<Rule> rules = attached.stream().map(Schema.Entry::rule).toList();
    try {
      return new RuleChoice(sql, attached, Integer.MAX_VALUE / 2)
          .schema(Declarations.withThoseOf(sql, config)).tables.stream()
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
              "refers to a subject by %s, which the file does not list, so such a row blocks that subject's erasure; add it to \"subject\" or \"reference\"";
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
