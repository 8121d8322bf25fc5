package dev.cenotaph.postgres.agent;

import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.attach.Doctor;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.sweep.OwnedRows;
import dev.cenotaph.postgres.sweep.Preview;
import dev.cenotaph.postgres.sweep.Spellings;
import dev.cenotaph.postgres.sweep.Targets;
import dev.cenotaph.postgres.sweep.Unnameable;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.Retained;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.Survey;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts rows on connections of its own, beneath row-level security: by subject, by join, and by
 * the recorded keys of the rows that are gone. It gives no count while the fence is broken, because
 * zero would not stay zero.
 */
final class PostgresVerifier implements Inspector {
  private static final String COUNT = "SELECT w.n, (SELECT count(*) FROM (%s) t) FROM w";

  private static final String LEFT =
      """
      SELECT w.n, count(*) - count(due), count(due), ceil(extract(epoch FROM min(due)) * 1000)::bigint,
        ceil(extract(epoch FROM max(due)) * 1000)::bigint
      FROM w, LATERAL (%s OFFSET 0) t GROUP BY w.n""";

  private interface Look<T> {
    T at(Sql sql, Schema schema) throws SQLException;
  }

  private final Database.Link checks;

  /** An operator's look at a huge subject must not hold up erasures. */
  private final Database.Link questions;

  private final Doctor doctor;
  private final Surveyor surveyor;

  PostgresVerifier(Database database, Doctor doctor, Unnameable unnameable, KnownRules rules)
      throws IOException {
    checks = database.patientLink("verifier");
    questions = database.link("previews");
    this.doctor = doctor;
    surveyor = new Surveyor(database.yieldingLink("survey"), doctor, unnameable, rules);
  }

  @Override
  public Survey survey() throws IOException {
    return surveyor.survey();
  }

  @Override
  public long[] count(List<Target> list) throws IOException {
    Targets targets = Targets.of(list);
    OwnedRows owned = new OwnedRows(new Claims(), OwnedRows.Scope.BOTH);
    Look<long[]> count =
        (sql, schema) -> {
          long[] rows = new long[list.size()];
          for (PersonalTable table : schema.tables) {
            targets.query(
                sql,
                COUNT.formatted(
                    owned.select(table, table.name, link -> "1", "true")
                        + owned.shared(table, "1")),
                row -> rows[row.getInt(1)] += row.getLong(2));
          }
          return rows;
        };
    return questions.acrossTables(
        sql -> {
          doctor.requireIntact(sql);
          return look(sql, targets, count);
        });
  }

  @Override
  public List<Finding> inspect(List<Target> list) throws IOException {
    Targets targets = Targets.of(list);
    return checks.acrossTables(
        sql -> {
          doctor.requireIntact(sql);
          List<Finding> findings =
              look(sql, targets, (same, schema) -> inspect(sql, schema, targets));
          JoinKeys.dropHints(
              sql,
              IntStream.range(0, list.size())
                  .filter(n -> findings.get(n).getRows() == 0)
                  .mapToObj(n -> list.get(n).subject())
                  .toArray(String[]::new));
          settleShares(sql, list, findings);
          return findings;
        });
  }

  private static void settleShares(Sql sql, List<Target> list, List<Finding> findings)
      throws SQLException {
    Targets done =
        Targets.of(
            IntStream.range(0, list.size())
                .filter(n -> findings.get(n).getRows() + findings.get(n).getRetainedCount() == 0)
                .mapToObj(list::get)
                .toList());
    Schema schema = Schema.read(sql);
    if (schema.tables.stream().anyMatch(KeptShares::areNoted)) {
      sql.followIndexes();
      done.run(sql, KeptShares.settle());
    }
    for (Link.Via link : schema.viaLinks()) {
      if (Shares.anonymizes(link) && !link.table().rule.stamped()) {
        done.run(sql, Shares.settle(link));
      }
    }
  }

  @Override
  public SubjectPreview preview(String subject) throws IOException {
    Targets targets = Targets.allOf(subject);
    return questions.acrossTables(
        sql -> look(sql, targets, (same, schema) -> Preview.of(sql, schema, targets)));
  }

  /** Any hints that it had to recover are rolled back. */
  private static <T> T look(Sql sql, Targets targets, Look<T> look) throws SQLException {
    Schema schema = Schema.read(sql);
    sql.script("SAVEPOINT look; SET LOCAL enable_indexonlyscan = off");
    sql.followIndexes();
    JoinKeys.recoverHints(sql, schema, targets);
    T seen = look.at(sql, schema);
    sql.script("ROLLBACK TO look");
    return seen;
  }

  private static List<Finding> inspect(Sql sql, Schema schema, Targets targets)
      throws SQLException {
    List<Finding.Builder> findings =
        targets.list().stream().map(each -> Finding.newBuilder()).toList();
    Claims claims = Claims.sparingOthersUndated();
    OwnedRows left = new OwnedRows(claims, OwnedRows.Scope.LEFT);
    Retention retention = new Retention(schema, claims, false);
    for (PersonalTable table : schema.tables) {
      String due = retention.due(table, "t") + " AS due";
      targets.query(
          sql,
          LEFT.formatted(
              left.select(table, table.name, link -> due, "true") + left.shared(table, due)),
          row -> {
            Finding.Builder finding = findings.get(row.getInt(1));
            if (row.getLong(3) > 0) {
              finding.addRetained(
                  Retained.newBuilder()
                      .setTable(table.name)
                      .setRows(row.getLong(3))
                      .setWhy(retention.why(table))
                      .setFirstDueMs(row.getLong(4))
                      .setUntilMs(row.getLong(5)));
            }
            return finding.setRows(finding.getRows() + row.getLong(2));
          });
    }
    Spellings.find(sql, schema, targets).forEach((n, id) -> findings.get(n).addStoredAs(id));
    return findings.stream().map(Finding.Builder::build).toList();
  }
}
