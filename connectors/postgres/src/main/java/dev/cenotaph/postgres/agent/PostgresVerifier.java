package dev.cenotaph.postgres.agent;

import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.attach.Drift;
import dev.cenotaph.postgres.catalog.CatalogCache;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.sweep.Counts;
import dev.cenotaph.postgres.sweep.Preview;
import dev.cenotaph.postgres.sweep.Targets;
import dev.cenotaph.postgres.sweep.Unnameable;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.Survey;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/**
 * Counts rows on connections of its own. It gives no count while the fence is broken, because zero
 * would not stay zero.
 */
public final class PostgresVerifier implements Inspector {
  private interface Look<T> {
    T at(Sql sql, Schema schema, Targets targets) throws SQLException;
  }

  private final Database.Link checks;

  /** An operator's look at a huge subject must not hold up erasures. */
  private final Database.Link questions;

  private final CatalogCache<List<StoreFault>> fenceFaults = new CatalogCache<>();
  private final Surveyor surveyor;

  PostgresVerifier(
      Database database,
      PostgresConfig config,
      Unnameable unnameable,
      KnownRules rules,
      DeclaredTables declared,
      Sql.Work<List<StoreFault>> otherServers)
      throws IOException {
    checks = database.patientLink("verifier");
    questions = database.link("previews");
    surveyor =
        new Surveyor(
            database.yieldingLink("survey"), config, unnameable, rules, declared, otherServers);
  }

  @Override
  public Survey survey() throws IOException {
    return surveyor.survey();
  }

  @Override
  public long[] count(List<Target> list) throws IOException {
    return questions.acrossTables(sql -> look(intact(sql), list, Counts::all));
  }

  @Override
  public List<Finding> inspect(List<Target> list) throws IOException {
    return checks.acrossTables(sql -> look(intact(sql), list, Counts::left));
  }

  @Override
  public SubjectPreview preview(String subject) throws IOException {
    return questions.acrossTables(sql -> look(sql, Targets.allOf(subject).list(), Preview::of));
  }

  private Sql intact(Sql sql) throws SQLException, IOException {
    List<StoreFault> faults = fenceFaults.get(sql, Drift::faults);
    if (!faults.isEmpty()) {
      throw new IOException("The fence is broken: " + faults.get(0).getDetail());
    }
    return sql;
  }

  private static <T> T look(Sql sql, List<Target> list, Look<T> look) throws SQLException {
    Schema schema = Schema.read(sql);
    sql.script("SET LOCAL enable_indexonlyscan = off");
    return look.at(sql, schema, Targets.of(list));
  }
}
