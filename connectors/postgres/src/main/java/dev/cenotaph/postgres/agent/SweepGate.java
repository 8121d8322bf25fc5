package dev.cenotaph.postgres.agent;

import dev.cenotaph.postgres.attach.Copies;
import dev.cenotaph.postgres.attach.Drift;
import dev.cenotaph.postgres.attach.SweepHold;
import dev.cenotaph.postgres.catalog.CatalogCache;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.rules.TriggerRule.Suspect;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps a sweep from changing rows by rules that no longer fit, or that are about to change. What
 * it took off a row could be all that leads from the subject to the rest. A survey comes too early
 * for that, so each batch asks while it has the tables locked. Any thread may call.
 */
final class SweepGate {
  private static final String PREPARING =
      "SELECT relation || ' is being attached' FROM cenotaph.preparing JOIN pg_class c ON c.oid = relation";
  private static final String REPLACED =
      "SELECT format('%s has a new column in the place of %I', relation, name) FROM cenotaph_private.rule_column WHERE replaced";

  private final Database.Link link;
  private final Predicate<PersonalTable> mustFit;
  private final CatalogCache<List<String>> obstacles = new CatalogCache<>();

  /** The ids of the tables whose own rules do not fit, as of the last look. */
  private volatile Set<Integer> misfits = Set.of();

  /** A misfit of a table that passes the test stops every batch. A batch must skip any other. */
  SweepGate(Database.Link link, Predicate<PersonalTable> mustFit) {
    this.mustFit = mustFit;
    this.link = link;
  }

  boolean fits(PersonalTable table) {
    return !misfits.contains(table.id);
  }

  boolean isOpen() throws IOException {
    return link.acrossTables(sql -> obstacles.get(sql, this::find)).isEmpty();
  }

  <T> T batch(Sql.Work<T> work) throws IOException {
    return link.acrossTables(
        sql -> {
          sql.run(SweepHold.BEGIN_BATCH);
          List<String> found = obstacles.get(sql, this::find);
          if (!found.isEmpty()) {
            throw new IOException("The fence is broken: " + found.get(0));
          }
          return work.run(sql);
        });
  }

  private List<String> find(Sql sql) throws SQLException {
    List<String> found = new ArrayList<>(sql.texts(PREPARING + " UNION ALL " + REPLACED));
    Set<Integer> ids = new HashSet<>();
    if (Drift.misfit(sql, table -> true).isPresent()) {
      Drift.misfit(sql, mustFit).map(StoreFault::getDetail).ifPresent(found::add);
      for (Schema.Entry entry : found.isEmpty() ? Schema.entries(sql) : List.<Schema.Entry>of()) {
        Drift.misfit(sql, table -> table.id == entry.id()).ifPresent(fault -> ids.add(entry.id()));
      }
    }
    for (Suspect suspect : Copies.suspects(sql)) {
      ids.add(suspect.table().id);
      if (mustFit.test(suspect.table())) {
        found.add(Copies.fault(suspect).getDetail());
      }
    }
    misfits = ids;
    return found;
  }
}
