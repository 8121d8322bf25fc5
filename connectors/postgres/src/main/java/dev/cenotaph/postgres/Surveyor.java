package dev.cenotaph.postgres;

import dev.cenotaph.protocol.v1.CoveredTable;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.Survey;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Comparator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the node which tables are covered, and what is wrong. It reads only the catalogue. */
final class Surveyor {
  private static final Logger LOG = LoggerFactory.getLogger(Surveyor.class);

  private static final String IMPERSONAL =
      """
      SELECT DISTINCT c.oid::regclass::text COLLATE "C" FROM cenotaph.impersonal i
      JOIN pg_namespace n ON nspname = i.schema JOIN pg_class c ON relnamespace = n.oid AND i.name IN (relname, '*')
      WHERE relkind IN ('r', 'p', 'f', 'm') AND NOT relispartition
        AND c.oid NOT IN (SELECT relation FROM cenotaph.member) ORDER BY 1""";

  private final Database.Link link;
  private final Doctor doctor;
  private final Unnameable unnameable;

  Surveyor(Database.Link link, Doctor doctor, Unnameable unnameable) {
    this.link = link;
    this.doctor = doctor;
    this.unnameable = unnameable;
  }

  Survey survey() throws IOException {
    try {
      link.transaction(sql -> sql.texts("SELECT cenotaph_private.mend()"));
    } catch (IOException e) {
      LOG.warn("Cannot yet follow a change to the tables: {}", e.getMessage());
    }
    return link.transaction(this::survey);
  }

  private Survey survey(Sql sql) throws SQLException {
    Survey.Builder survey =
        sql.one(
            "SELECT cenotaph.now_ms(), repaired_at_ms FROM cenotaph.state",
            row -> Survey.newBuilder().setNowMs(row.getLong(1)).setRepairedAtMs(row.getLong(2)));
    Schema.entries(sql).stream()
        .map(entry -> covered(entry.rule().listed()))
        .sorted(Comparator.comparing(CoveredTable::getTable))
        .forEach(survey::addTables);
    for (String table : sql.texts(IMPERSONAL)) {
      survey.addTablesBuilder().setTable(table).setRule(CoveredTable.Rule.IMPERSONAL);
    }
    survey.addAllFaults(doctor.storeFaults(sql));
    for (String table : unnameable.tables()) {
      survey
          .addFaultsBuilder()
          .setKind(StoreFault.Kind.UNNAMEABLE_OWNER)
          .setName(table)
          .setDetail(table + " " + Unnameable.PROBLEM);
    }
    return survey.build();
  }

  private static CoveredTable covered(PostgresConfig.Listed table) {
    CoveredTable.Rule erased =
        table.anonymize() == null ? CoveredTable.Rule.DELETE : CoveredTable.Rule.ANONYMIZE;
    return CoveredTable.newBuilder()
        .setTable(table.name())
        .setRule(table.keep() == null ? erased : CoveredTable.Rule.KEEP)
        .setDirect(!table.subject().isEmpty())
        .addAllVia(table.via().stream().map(PostgresConfig.Via::table).distinct().toList())
        .build();
  }
}
