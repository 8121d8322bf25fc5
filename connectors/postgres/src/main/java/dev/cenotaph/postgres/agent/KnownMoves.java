package dev.cenotaph.postgres.agent;

import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.LostMoves;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.sweep.Targets;
import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * When an app last passed rows to a subject who has since been erased. In a database from before
 * then, those rows are their former owner's, and no sweep would find them.
 *
 * @param givers the former owners in the latest of those erasures
 */
record KnownMoves(long throughMs, List<String> givers) {
  static final KnownMoves NONE = new KnownMoves(0, List.of());

  private static final int GIVERS_NAMED = 10;

  private static final String DATE_THEIRS =
      "SELECT cenotaph_private.date_moves(%s, ARRAY(SELECT unnest(owners) FROM w))";

  /** Rows that go back to an erased giver are swept as that one's. */
  private static final String THEIRS =
      """
      SELECT at_ms, concat(CASE giver WHEN '?' THEN 'nobody' ELSE cenotaph_private.subject_of(giver) END,
        ' in ', (SELECT relation FROM cenotaph.attached a WHERE a.id = m.attached))
      FROM w, cenotaph.dated_move m WHERE receiver = ANY (w.owners) AND cenotaph_private.erased(ARRAY[giver]) = '{}'
      ORDER BY at_ms DESC LIMIT %s"""
          .formatted(GIVERS_NAMED);

  private static final String FORGET =
      "DELETE FROM cenotaph.dated_move WHERE %s = ANY (ARRAY(SELECT unnest(erased) FROM w))";

  private static final String PROBLEM =
      """
      is from before %s, by when apps had passed rows to subjects who are now erased. Restore a later backup. \
      Or delete those rows, repeat any moves to other subjects, and run SELECT cenotaph.accept_lost_moves(%s). Their former owners include %s""";

  /** The sooner a move is dated, the fewer backups seem to lack it. */
  boolean dateNew(Sql sql) throws SQLException {
    sql.run("SELECT cenotaph_private.date_moves(?, NULL)", throughMs);
    return true;
  }

  /** These, with the moves to subjects who are being erased. */
  KnownMoves with(Sql sql, Targets targets) throws SQLException {
    targets.run(sql, DATE_THEIRS.formatted(throughMs));
    return Stream.concat(
            targets
                .query(
                    sql, THEIRS, row -> new KnownMoves(row.getLong(1), List.of(row.getString(2))))
                .stream(),
            Stream.of(this))
        .reduce(NONE, KnownMoves::and);
  }

  KnownMoves and(KnownMoves earlier) {
    return new KnownMoves(
        Math.max(throughMs, earlier.throughMs),
        Stream.concat(givers.stream(), earlier.givers.stream())
            .distinct()
            .limit(GIVERS_NAMED)
            .toList());
  }

  /** For once the authority has the result of {@link #with}. */
  static void forget(Sql sql, Targets targets) throws SQLException {
    targets.run(sql, FORGET.formatted("receiver"));
    targets.run(sql, FORGET.formatted("giver"));
  }

  List<StoreFault> faults(Sql sql) throws SQLException {
    if (throughMs == 0
        || sql.holds("SELECT moves_through_ms >= ? FROM cenotaph.history", throughMs)) {
      return List.of();
    }
    long allMs = Math.max(throughMs, LostMoves.throughMs(sql));
    return List.of(
        Faults.ofTheDatabase(
            PROBLEM.formatted(Instant.ofEpochMilli(throughMs), allMs, givers), true));
  }
}
