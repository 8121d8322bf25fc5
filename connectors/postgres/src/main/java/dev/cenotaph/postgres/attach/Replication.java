package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Repairs;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Subscriptions;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.online.Session;
import dev.cenotaph.postgres.online.Step;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** What an attach must do so that a publisher's and a subscriber's stamps mean the same. */
final class Replication {
  private static final String CARRIED_BY =
      """
      SELECT format('the publication %I', pubname) FROM pg_publication_tables, cenotaph.member
      WHERE root = ?::bigint::oid AND relation::text = format('%I.%I', schemaname, tablename)
      UNION SELECT format('the subscription %I', subname) FROM pg_subscription s
      JOIN pg_subscription_rel ON srsubid = s.oid JOIN cenotaph.member ON relation = srrelid WHERE root = ?::bigint::oid""";

  private Replication() {}

  static void requireNoneStopped(Sql sql, Schema schema) throws SQLException {
    List<String> stopped = Subscriptions.stoppedBy(sql, schema);
    checkArgument(
        stopped.isEmpty(),
        "The subscription %s %s",
        String.join(", ", stopped),
        Subscriptions.PROBLEM);
  }

  /**
   * Its rows would be sent with stamps that no subscriber's table takes, whichever is attached
   * first.
   */
  static void requireSameLinks(Sql sql, Change change) throws SQLException {
    for (PersonalTable table : change.schema().tables) {
      Schema.Entry was = change.was(table);
      if (was != null
          && (change.relinked().contains(table)
              || table.joins().stream()
                  .anyMatch(join -> !was.rule().addedColumns().contains(join.stamp().name())))) {
        List<String> carriers = sql.texts(CARRIED_BY, table.oid, table.oid);
        checkArgument(
            carriers.isEmpty(),
            "The file changes the links of %s, which is in %s, and that would stop its replication for good. Drop the subscription and"
                + " the publication, and attach both databases. Then empty the subscribed tables, and subscribe again",
            table.name,
            String.join(" and ", carriers));
      }
    }
  }

  static Optional<Plan> takePublishersNames(Sql sql, Change change) throws SQLException {
    if (!Format.isUpToDate(sql)
        || !sql.holds("SELECT EXISTS (TABLE cenotaph_private.misread_stamp)")) {
      return Optional.empty();
    }
    List<String> tables = change.lockedTables(sql);
    String script = Sql.resource("attach/take-publishers-names.sql");
    Step step =
        new Step(
            "Taking the publisher's names for the fence's columns",
            script,
            session ->
                session.locked(
                    tables,
                    locked -> {
                      locked.script(script + Repairs.NOTE);
                      return Session.script(Switch.again(locked, "")).run(locked);
                    }));
    return Optional.of(new Plan(List.of(), List.of(step), List.of(), false));
  }
}
