package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Sql;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/**
 * A first attach that stops before its rules are in force, and only notes the writes that they
 * would refuse. Those writes leave wrong stamps, so the attach that ends a trial starts over.
 */
final class Trial {
  static final String BEGIN = "UPDATE cenotaph.state SET on_trial = true;\n";
  static final String END =
      "UPDATE cenotaph.state SET on_trial = false;\nTRUNCATE cenotaph.trial RESTART IDENTITY;\n";

  private static final String REPORT =
      """
      SELECT coalesce(relation, 'The database'), format('would have refused writes with %s (%s): %s so far, the last at %s, by %s',
        sqlstate, reason, count(*), date_trunc('second', max(at)), left(string_agg(DISTINCT rtrim(role || ' ' || application), ', '), 200))
      FROM cenotaph.trial GROUP BY relation, sqlstate, reason ORDER BY relation, sqlstate, reason""";

  private Trial() {}

  static boolean isOn(Sql sql) throws SQLException, IOException {
    return Format.of(sql) == Format.CURRENT && sql.holds("SELECT on_trial FROM cenotaph.state");
  }

  static List<Doctor.Finding> report(Sql sql) throws SQLException {
    List<Doctor.Finding> findings =
        sql.list(REPORT, row -> new Doctor.Finding(false, row.getString(1), row.getString(2)));
    findings.add(
        0,
        new Doctor.Finding(
            false,
            "The database",
            "is on trial, so it hides, refuses and confirms nothing; attach without --trial to end that"));
    return findings;
  }
}
