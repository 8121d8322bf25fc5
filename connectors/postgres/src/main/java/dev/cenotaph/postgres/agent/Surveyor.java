package dev.cenotaph.postgres.agent;

import com.google.common.util.concurrent.RateLimiter;
import dev.cenotaph.postgres.attach.Copies;
import dev.cenotaph.postgres.attach.Drift;
import dev.cenotaph.postgres.attach.SharedCode;
import dev.cenotaph.postgres.catalog.CatalogCache;
import dev.cenotaph.postgres.catalog.Declarations;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Repairs;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Subscriptions;
import dev.cenotaph.postgres.catalog.UndatedRows;
import dev.cenotaph.postgres.fence.SharedScripts;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.sweep.Unnameable;
import dev.cenotaph.protocol.v1.CoveredTable;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.Survey;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the node which tables are covered, and what is wrong once it has mended what it can. */
final class Surveyor {
  private static final Logger LOG = LoggerFactory.getLogger(Surveyor.class);

  private static final String IMPERSONAL =
      """
      SELECT c.oid::regclass::text COLLATE "C" FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'p', 'f', 'm') AND NOT relispartition
        AND ((nspname, relname) IN (TABLE cenotaph.impersonal) OR (nspname, '*') IN (TABLE cenotaph.impersonal)
          OR (c.oid, 'impersonal') IN (%s))
        AND c.oid NOT IN (SELECT relation FROM cenotaph.member) ORDER BY 1"""
          .formatted(Declarations.ALL);

  private static final String NOTE_TAKEN_IN =
      "WITH taken AS (DELETE FROM cenotaph.taken_in RETURNING 1) "
          + Repairs.NOTE
          + " AND EXISTS (TABLE taken)";

  /**
   * What ended writers have left. See cenotaph.listed in judge.sql. It takes a range, since a plan
   * that was made for an empty table would compare each row with all of a list.
   */
  private static final String DROP_LISTED =
      """
      DELETE FROM cenotaph.listed WHERE ctid <= (SELECT max(ctid) FROM (SELECT ctid FROM cenotaph.listed LIMIT 500000) l)""";

  private static final String OUTDATED =
      "has changed or was fenced by another release, and gets a fence to match as soon as the agent can lock it for a moment";

  private final RateLimiter tidying = RateLimiter.create(1);
  private final Database.Link link;
  private final PostgresConfig config;
  private final Unnameable unnameable;
  private final KnownRules rules;
  private final DeclaredTables declared;
  private final Sql.Work<List<StoreFault>> otherServers;
  private volatile List<String> outdated = List.of();
  private volatile Map<String, String> awaitingAttach = Map.of();
  private final CatalogCache<List<String>> mended = new CatalogCache<>();
  private final CatalogCache<List<String>> repaired = new CatalogCache<>();
  private final CatalogCache<Survey> catalog = new CatalogCache<>();

  Surveyor(
      Database.Link link,
      PostgresConfig config,
      Unnameable unnameable,
      KnownRules rules,
      DeclaredTables declared,
      Sql.Work<List<StoreFault>> otherServers) {
    this.otherServers = otherServers;
    this.declared = declared;
    this.rules = rules;
    this.link = link;
    this.config = config;
    this.unnameable = unnameable;
  }

  Survey survey() throws IOException {
    try {
      dropListed();
    } catch (IOException e) {
      LOG.debug("Cannot yet tidy what ended writers have listed: {}", e.getMessage());
    }
    Optional<Survey> unchanged = link.transaction(this::ifUnchanged);
    if (unchanged.isPresent()) {
      return unchanged.get();
    }
    follow(
        mended,
        sql -> {
          sql.script(SharedScripts.GRANTS);
          return sql.texts(
              "SELECT cenotaph_private.mend(), cenotaph_private.bind_views(), cenotaph_private.close_views()");
        });
    for (String table :
        follow(repaired, sql -> sql.texts("SELECT cenotaph_private.repair_all()::text"))) {
      LOG.warn("The fence of {} was broken, and has been repaired", table);
    }
    renewFences();
    link.transaction(
        sql -> {
          sql.script(Database.INSISTS);
          sql.run(NOTE_TAKEN_IN);
          return true;
        });
    return link.transaction(sql -> complete(sql, catalog.get(sql, this::tablesAndFaults)));
  }

  private void renewFences() throws IOException {
    List<String> left = new ArrayList<>();
    if (!link.transaction(SharedCode::renew)) {
      left.add("cenotaph_private");
    }
    for (PersonalTable table : link.transaction(Drift::outdated)) {
      try {
        if (left.isEmpty() && link.transaction(sql -> Drift.renew(sql, table))) {
          continue;
        }
      } catch (IOException e) {
        LOG.debug("Cannot yet renew the fence of {}: {}", table.name, e.getMessage());
      }
      left.add(table.name);
    }
    outdated = left;
  }

  private void dropListed() throws IOException {
    if (tidying.tryAcquire()) {
      link.transaction(
          sql -> {
            sql.run(DROP_LISTED);
            return true;
          });
    }
  }

  /** A survey precedes each batch of a sweep, so the usual one reads the catalogue only once. */
  private Optional<Survey> ifUnchanged(Sql sql) throws SQLException, IOException {
    String version = CatalogCache.version(sql);
    Optional<Survey> known = catalog.at(version);
    boolean followed =
        mended.at(version).isPresent() && repaired.at(version).isPresent() && outdated.isEmpty();
    return known.isPresent() && followed && !sql.holds("SELECT EXISTS (TABLE cenotaph.taken_in)")
        ? Optional.of(complete(sql, known.get()))
        : Optional.empty();
  }

  /** Does the work if the catalogue has changed. What it cannot yet do shows as a fault. */
  private List<String> follow(CatalogCache<List<String>> done, Sql.Work<List<String>> work) {
    try {
      return link.transaction(
          sql -> {
            sql.script(Database.INSISTS);
            return done.get(sql, work);
          });
    } catch (IOException e) {
      LOG.warn("Cannot yet follow a change to the tables: {}", e.getMessage());
      return List.of();
    }
  }

  private Survey complete(Sql sql, Survey fromCatalog) throws SQLException, IOException {
    Survey.Builder survey = fromCatalog.toBuilder().addAllFaults(rules.faults(sql));
    for (String table : unnameable.tables()) {
      survey.addFaults(
          Faults.of(StoreFault.Kind.UNNAMEABLE_OWNER, table, Unnameable.INVALID_ID, false));
    }
    for (var table : UndatedRows.tables(sql).entrySet()) {
      survey.addFaults(
          Faults.of(StoreFault.Kind.UNDATED_ROWS, table.getKey(), table.getValue(), false));
    }
    for (String table : fromCatalog.getFaultsCount() == 0 ? outdated : List.<String>of()) {
      survey.addFaults(Faults.of(StoreFault.Kind.BROKEN_FENCE, table, OUTDATED, false));
    }
    survey.addAllFaults(otherServers.run(sql));
    declared.follow(awaitingAttach, survey);
    // This comes last, so that a survey which misses a mended fault sees its repair.
    return sql.one(
        "SELECT cenotaph.now_ms(), repaired_at_ms FROM cenotaph.state",
        row -> survey.setNowMs(row.getLong(1)).setRepairedAtMs(row.getLong(2)).build());
  }

  private Survey tablesAndFaults(Sql sql) throws SQLException {
    Subscriptions.follow(sql);
    awaitingAttach =
        Declarations.rulesBeyond(sql, Schema.presentNames(Schema.entries(sql)).toList());
    Survey.Builder survey = Survey.newBuilder();
    Schema.entries(sql).stream()
        .map(entry -> covered(entry.rule().listed()))
        .sorted(Comparator.comparing(CoveredTable::getTable))
        .forEach(survey::addTables);
    for (String table : sql.texts(IMPERSONAL)) {
      survey.addTablesBuilder().setTable(table).setRule(CoveredTable.Rule.IMPERSONAL);
    }

    Copies.note(sql);
    return survey.addAllFaults(Drift.withAllOthers(sql, config)).build();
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
