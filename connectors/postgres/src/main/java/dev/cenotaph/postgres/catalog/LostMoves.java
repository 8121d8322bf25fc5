package dev.cenotaph.postgres.catalog;

import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;

/** What a database says of the moves that it may lack. See history.sql. */
public final class LostMoves {
  private static final String MAY_SHOW_ERASED_ROWS =
      """
      SELECT EXISTS (SELECT FROM cenotaph.missing_move, LATERAL (
        SELECT FROM cenotaph.fence WHERE generation > 1 AND erased_at >= since AND cenotaph_private.move_group_of(subject) IN (
          SELECT id FROM cenotaph.move_group WHERE lost_ms IS NOT NULL) LIMIT 1) erased)""";

  private static final String PROBLEM =
      """
      may have lost its last commits from before %s in a crash, a failover or a restore, and with them a move of rows \
      to another subject. An erasure of anyone who may have got one stays partial, and after a failover or a restore \
      closes the database. Repeat any lost moves, or delete the rows if their receiver is erased, and run \
      SELECT cenotaph.accept_lost_moves(%s)""";

  private LostMoves() {}

  /** The time of the newest move that the database lacks, or 0. */
  public static long throughMs(Sql sql) throws SQLException {
    return sql.number("SELECT coalesce(max(lost_ms), 0) FROM cenotaph.move_group");
  }

  /** Whether someone has been erased since, whose rows may show as their former owner's. */
  public static boolean mayShowErasedRows(Sql sql) throws SQLException {
    return sql.holds(MAY_SHOW_ERASED_ROWS);
  }

  public static List<StoreFault> faults(Sql sql) throws SQLException {
    long throughMs = throughMs(sql);
    if (throughMs == 0) {
      return List.of();
    }
    String problem = PROBLEM.formatted(Instant.ofEpochMilli(throughMs), throughMs);
    return List.of(
        Faults.ofTheDatabase(problem, false).toBuilder()
            .setKind(StoreFault.Kind.WRITES_LOST)
            .build());
  }

  /** Whether a later commit could give any of the table's present rows to another subject. */
  public static boolean canHappenIn(Sql sql, PersonalTable table) throws SQLException {
    if (table.moves() || (!table.changesHands() && table.referrerLinks().isEmpty())) {
      return table.moves();
    }
    return sql.holds(
        "SELECT EXISTS (SELECT FROM %s t WHERE %s AND %s = '{}' AND NOT %s)"
            .formatted(
                table.name,
                Quote.all(table.owningLinks(), LostMoves::leadsNowhere),
                Owners.of(table, "t"),
                table.anonymizes() ? Rule.ANONYMIZED.in("t") : "false"));
  }

  /** In a form that the link's index serves. */
  private static String leadsNowhere(Link link) {
    return link instanceof Link.Subject subject
        ? subject.column().in("t") + " IS NULL"
        : link.stamp().in("t") + " = '{}'";
  }
}
