package dev.cenotaph.postgres.agent;

import dev.cenotaph.core.Disk;
import dev.cenotaph.postgres.catalog.LostMoves;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.sweep.Targets;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;

/**
 * When apps last passed rows to subjects who may still be live. A later erasure of the receiver of
 * a move that a database lacks would miss the row, and so waits for an administrator. Subjects are
 * hashed into a few groups, so that the record stays small and names nobody. Any thread may call.
 */
final class RecentMoves {
  private static final String NOTE_LOST =
      """
      INSERT INTO cenotaph.move_group AS had SELECT id, at_ms, at_ms
      FROM unnest(?::integer[], ?::bigint[]) known (id, at_ms)
      ON CONFLICT (id) DO UPDATE SET at_ms = excluded.at_ms, lost_ms = excluded.lost_ms WHERE had.at_ms < excluded.at_ms RETURNING id""";

  /** A row of nobody's can gain an owner in any table, so a move on record counts too. */
  private static final String ANY_ON_RECORD =
      "SELECT EXISTS (TABLE cenotaph.move_group) OR EXISTS (TABLE cenotaph.new_move)";

  private static final String IS_ANOTHER_HISTORY =
      "SELECT (branch <> cenotaph_private.branch()) IS TRUE FROM cenotaph.history";

  private static final String MAY_BE_THEIRS =
      """
      SELECT true FROM w WHERE cenotaph_private.move_group_of(subject) IN (
        SELECT id FROM cenotaph.move_group WHERE lost_ms IS NOT NULL) LIMIT 1""";

  /** The time of each group's newest move. */
  record Saved(Map<Integer, Long> groups) {}

  private final Memo<Saved> memo;
  private volatile Saved known;

  RecentMoves(Disk disk) throws IOException {
    memo = new Memo<>(disk, "moves", Saved.class);
    known = memo.read().orElse(new Saved(Map.of()));
  }

  Saved known() {
    return known;
  }

  /** Adds what the database has. */
  void follow(Sql sql) throws SQLException, IOException {
    Map<Integer, Long> groups = new TreeMap<>();
    sql.list(
        "SELECT id, at_ms FROM cenotaph.move_group",
        row -> groups.merge(row.getInt(1), row.getLong(2), Math::max));
    learn(new Saved(groups));
  }

  synchronized void learn(Saved theirs) throws IOException {
    Map<Integer, Long> groups = new TreeMap<>(known.groups);
    theirs.groups.forEach((group, atMs) -> groups.merge(group, atMs, Math::max));
    if (!groups.equals(known.groups)) {
      Saved now = new Saved(groups);
      memo.write(now);
      known = now;
    }
  }

  /**
   * Before any of a database's moves is dated: notes in it which of the known ones it lacks. If it
   * may have lost commits, it may lack a move to anyone, which no agent had time to see.
   */
  void recall(Sql sql, boolean losing) throws SQLException {
    Map<Integer, Long> groups = known.groups;
    boolean lacksOne =
        !sql.texts(
                NOTE_LOST,
                groups.keySet().toArray(Integer[]::new),
                groups.values().toArray(Long[]::new))
            .isEmpty();
    boolean hasMoves =
        sql.holds(ANY_ON_RECORD)
            || Schema.entries(sql).stream().anyMatch(table -> table.rule().listed().moves());
    if (losing && (hasMoves || hasRowsToClaim(sql))) {
      sql.run("SELECT cenotaph_private.doubt_all_moves()");
    }
    if (lacksOne || (losing && hasMoves && sql.holds(IS_ANOTHER_HISTORY))) {
      sql.run("INSERT INTO cenotaph.missing_move DEFAULT VALUES ON CONFLICT DO NOTHING");
    }
  }

  /** A table that cannot be read by its rule may have any. */
  private static boolean hasRowsToClaim(Sql sql) {
    try {
      return sql.aside(
          () -> {
            for (PersonalTable table : Schema.read(sql).tables) {
              if (LostMoves.canHappenIn(sql, table)) {
                return true;
              }
            }
            return false;
          });
    } catch (SQLException unreadable) {
      return true;
    }
  }

  /** Throws if the database may lack a move to any of these subjects. */
  static void requireNoneLost(Sql sql, Targets targets) throws SQLException, IOException {
    if (!targets.query(sql, MAY_BE_THEIRS, row -> true).isEmpty()) {
      // An erasure's status has room for 160 characters of this.
      throw new IOException(
          """
          The database may have lost a move of rows in a crash, failover or restore. \
          Repeat lost moves, and run SELECT cenotaph.accept_lost_moves(%s)"""
              .formatted(LostMoves.throughMs(sql)));
    }
  }
}
