package dev.cenotaph.postgres.upgrade;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Reuse;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Refuses an upgrade that would have to guess, before anything is changed. */
final class Obstacles {
  static final String DAMAGED =
      "The older release's fence of %s is damaged, or one of its tables or columns has been renamed"
          + " or replaced. Undo that, or attach with that release, and then upgrade";

  static final String IN_DOUBT =
      "%s has rows whose owner the upgrade cannot tell, such as %s. Their key leads to no owner, or"
          + " the file no longer lists the links that gave them one, or an erased subject had their"
          + " key before. Delete them, or give them a parent. If they are no erased subject's, name"
          + " the table in \"accept\". A row that is refused even then has a subject's earlier id, or"
          + " a key that several subjects have left, and needs that column corrected";

  private static final String UNDATED =
      "%s has rows that may be from before an erasure. Call cenotaph.rows_are_new or"
          + " cenotaph.rows_are_old for each row of the view cenotaph.undated, and then upgrade";

  private static final String REPLICATED =
      "%s is fed by a subscription. Its rows' stamps must come from the publisher, so it needs a"
          + " new copy. Drop the subscription, and upgrade both databases. Then empty the subscribed"
          + " tables, and subscribe again";

  private static final String SUBSCRIBED =
      "SELECT DISTINCT root::text FROM cenotaph.member JOIN pg_subscription_rel ON srrelid = relation";

  /** Policies and triggers follow a renamed column, and the text of a function does not. */
  private static final String RENAMED_FROM_FORMAT_3 =
      """
      SELECT relation::text FROM cenotaph.attached JOIN cenotaph_private.fenced_columns USING (id)
      WHERE names <> fenced_by""";

  private static final String MISNAMED =
      """
      SELECT rule #>> '{listed,name}' FROM cenotaph.attached
      WHERE to_regclass(rule #>> '{listed,name}') IS DISTINCT FROM relation
        OR NOT columns::text[] <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = relation)""";

  private static final String RENAMED_IN_FORMAT_2 =
      "SELECT attrelid::regclass::text FROM (%s) c JOIN pg_attribute ON (attrelid, attnum) = (relation::oid, number) WHERE attname <> was";

  /** The agent may have yet to search them for undated rows. */
  private static final String UNJUDGED =
      """
      SELECT relation::text FROM cenotaph.attached WHERE id IN (SELECT attached FROM cenotaph.taken_in)
        AND EXISTS (SELECT FROM cenotaph.fence WHERE generation > 2)""";

  private static final String CUT_LOOSE =
      """
      SELECT relation::text FROM cenotaph.attached WHERE id IN (SELECT attached FROM cenotaph.left_behind WHERE nulled
        UNION SELECT attached FROM cenotaph.cleared UNION SELECT attached FROM cenotaph.unvouched) ORDER BY 1""";

  private Obstacles() {}

  static void requireNone(Sql sql, int format, List<OldTable> tables) throws SQLException {
    for (OldTable table : tables) {
      if (!table.entry().isGone()) {
        checkArgument(
            Schema.storedColumns(sql, table.oid()).keySet().containsAll(table.listed().subject()),
            DAMAGED,
            table.name());
      }
    }
    if (format > 1) {
      refuseAny(
          sql,
          format == 2
              ? RENAMED_IN_FORMAT_2.formatted(Sql.resource("upgrade/format-2-columns.sql"))
              : RENAMED_FROM_FORMAT_3,
          DAMAGED);
      refuseAny(sql, "SELECT relation::text FROM cenotaph.undated", UNDATED);
      refuseAny(
          sql,
          UNJUDGED,
          "%s has rows that the older release's agent has yet to look at. Let it run, and then upgrade");
    }
    refuseAny(sql, SUBSCRIBED, REPLICATED);
  }

  static void requireSameNames(Sql sql) throws SQLException {
    refuseAny(sql, MISNAMED, DAMAGED);
    refuseAny(sql, RENAMED_FROM_FORMAT_3, DAMAGED);
  }

  /** The new format has no such faults, so they would end with nothing mended. */
  static void requireNoRowsCutLoose(Sql sql, int format, List<String> accept) throws SQLException {
    if (format > 2) {
      List<String> tables = new ArrayList<>(sql.texts(CUT_LOOSE));
      tables.removeAll(accept);
      checkArgument(
          tables.isEmpty(),
          "The older release has found rows in %s that have lost their owners. Mend them as its"
              + " doctor says, and attach with it. If they are no erased subject's, name the table in \"accept\"",
          String.join(", ", tables));
    }
  }

  private static void refuseAny(Sql sql, String query, String problem) throws SQLException {
    List<String> tables = sql.texts(query).stream().distinct().sorted().toList();
    checkArgument(tables.isEmpty(), problem, String.join(", ", tables));
  }

  /**
   * What the older release did by default must now be chosen, or apps' writes would start to fail.
   */
  static void requireChoices(PersonalTable table, OldTable old) {
    for (Link.Parent link : table.parentLinks()) {
      checkArgument(
          link.reuse() != Reuse.CARRY || link.via().reused() != null,
          "%s is joined on %s, a key that can pass to another subject. Give that via \"reused\":"
              + " \"trust\" to keep today's behaviour, in which the key's present holder gets a new"
              + " row. Or make it \"carry\", once every writer calls cenotaph.carry",
          table.name,
          link.name());
    }
    List<String> now = table.anonymized().stream().map(Column::name).toList();
    checkArgument(
        old.listed().anonymize() == null
            || (table.anonymizes() && old.anonymized().containsAll(now)),
        "Upgrade %s with the \"anonymize\" that it has, and change that afterwards",
        table.name);
  }

  /** Format 1 had one subject column in each table, whose generation column stays as it is. */
  static void requireSameSubject(PersonalTable table, OldTable old) {
    checkArgument(
        table.joins().isEmpty()
            && table.owningLinks().stream().map(Link::name).toList().equals(old.listed().subject()),
        "Upgrade %s with the one subject column that it has, and change its links afterwards",
        table.name);
  }
}
