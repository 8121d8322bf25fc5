package dev.cenotaph.postgres.agent;

import com.google.common.math.LongMath;
import com.google.common.util.concurrent.RateLimiter;
import dev.cenotaph.core.Disk;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Quote;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far each sequence has got that gives out subjects' ids, keys which other tables join, or keys
 * that are refused once they have been swept. After a crash, a restore or a promotion it would give
 * those out again, and a late write or a waiting erasure would reach the next holder. Any thread
 * may call.
 */
final class KnownKeys {
  /** More keys may have been given out since the last look. */
  private static final long LEAST_MARGIN = 1000;

  private static final int LOOKS_OF_MARGIN = 10;

  private static final String SEQUENCES =
      """
      SELECT * FROM (SELECT DISTINCT seqrelid::regclass::text, cenotaph_private.last_key(seqrelid, seqincrement), seqmax, seqincrement,
        keyed.id, attrelid::regclass::text, attname
      FROM cenotaph.attached a, jsonb_array_elements(a.rule -> 'links') link, LATERAL (
          SELECT a.relation, link ->> 'subject'
          UNION ALL SELECT CASE link ->> 'kind' WHEN 'PARENT' THEN to_regclass(link #>> '{via,table}') ELSE a.relation END,
            CASE link ->> 'kind' WHEN 'PARENT' THEN pair.value ELSE pair.key END
          FROM jsonb_each_text(nullif(link #> '{via,on}', 'null')) pair
          UNION ALL SELECT a.relation, attname::text FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
          WHERE conrelid = a.relation AND contype = 'p'
            AND conrelid IN (SELECT coalesce(pg_partition_root(tgrelid)::oid, tgrelid) FROM pg_trigger WHERE tgname = '!cenotaph_swept_key')
          ) key (relation, name),
        cenotaph.attached keyed, pg_attribute, pg_sequence
      WHERE keyed.relation = key.relation AND attrelid = key.relation AND attname = key.name::name
        AND seqrelid IN (
          SELECT objid FROM pg_depend WHERE (classid, refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, 'pg_class'::regclass, attrelid, attnum)
          UNION ALL SELECT refobjid FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
          WHERE (adrelid, adnum) = (attrelid, attnum))
        AND seqincrement > 0 AND NOT seqcycle AND has_sequence_privilege(seqrelid, 'UPDATE') AND has_sequence_privilege(seqrelid, 'SELECT')) s
      WHERE last_key IS NOT NULL""";

  private static final String HOLDS_NUMBERS =
      "SELECT pg_typeof(coalesce((SELECT %s FROM %s LIMIT 0), NULL)) = ANY ('{int2, int4, int8, numeric}'::regtype[])";

  private static final String SKIP =
      """
      INSERT INTO cenotaph.skipped_key SELECT ?, ?, ?::regclass, numrange(highest, skipped, '(]')
      FROM CAST(? AS bigint) skipped, CAST(? AS bigint) " last",
        LATERAL (SELECT max(%1$s) FROM %2$s WHERE %1$s <= " last") t (highest) WHERE coalesce(highest, 0) < " last"
      """;

  /**
   * A tool may set a sequence back to its table's highest key, after which every key would be
   * refused.
   */
  private static final String LEAVE_SKIPPED =
      """
      SELECT setval(sequence, max(upper(keys))::bigint) FROM cenotaph.skipped_key, CAST(? AS bigint) step
      WHERE attached = ? AND sequence = ?::regclass AND keys @> (cenotaph_private.last_key(?::regclass, step)::numeric + step)
      GROUP BY sequence""";

  private static final String FOLLOW_RENAME =
      """
      UPDATE cenotaph.skipped_key SET column_name = ?::name WHERE attached = ? AND sequence = ?::regclass
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = ?::regclass AND attname = column_name)""";

  /** A sequence, and the column of an attached table that it fills. */
  private record Sequence(
      String name, long last, long most, long step, int tableId, String table, String column) {
    /**
     * A key that is safely past this one, for a sequence that has grown so much between two looks.
     */
    long beyond(long key, long growth) {
      long margin =
          Math.max(
              LongMath.saturatedMultiply(LEAST_MARGIN, step),
              LongMath.saturatedMultiply(growth, LOOKS_OF_MARGIN));
      return key + Math.min(margin, LongMath.saturatedSubtract(most, key) / 100);
    }

    /** The jump is no growth to reckon a margin by. */
    Reached afterJumpTo(long key) {
      return new Reached(key, beyond(key, 0));
    }
  }

  /** The last key that was seen, and one that it had surely not passed by the next look. */
  record Reached(long seen, long bound) {
    Reached furthest(Reached other) {
      return new Reached(Math.max(seen, other.seen), Math.max(bound, other.bound));
    }
  }

  record Saved(Map<String, Reached> sequences) {}

  private final Memo<Saved> memo;
  private final RateLimiter looks = RateLimiter.create(1);
  private volatile Saved known;

  KnownKeys(Disk disk) throws IOException {
    memo = new Memo<>(disk, "keys", Saved.class);
    known = memo.read().orElse(new Saved(Map.of()));
  }

  /** Looks at most once a second, and returns whether it did. */
  synchronized boolean follow(Sql sql) throws SQLException, IOException {
    // Only a lease shows that some agent has recalled the keys in this database.
    if (!sql.holds("SELECT cenotaph.leased()") || !looks.tryAcquire()) {
      return false;
    }
    Map<String, Reached> now = new TreeMap<>(known.sequences);
    for (Sequence sequence : read(sql)) {
      Reached was = reached(sequence);
      sql.run(FOLLOW_RENAME, sequence.column, sequence.tableId, sequence.name, sequence.table);
      sql.run(LEAVE_SKIPPED, sequence.step, sequence.tableId, sequence.name, sequence.name);
      if (sequence.last >= was.seen) {
        long bound = sequence.beyond(sequence.last, sequence.last - was.seen);
        now.put(sequence.name, new Reached(sequence.last, Math.max(was.bound, bound)));
      } else if (sql.holds("SELECT position > 0 FROM cenotaph.state")) {
        // A tool has set it back to the highest key that it saw, and erased subjects may have had
        // higher.
        now.put(sequence.name, sequence.afterJumpTo(advance(sql, sequence, was.bound)));
      }
    }
    save(new Saved(now));
    return true;
  }

  /** A sequence that has gone back by half its range has been begun again, as when it ran out. */
  private Reached reached(Sequence sequence) {
    Reached was = known.sequences.get(sequence.name);
    return was == null || LongMath.saturatedSubtract(was.seen, sequence.last) > sequence.most / 2
        ? new Reached(sequence.last, sequence.last)
        : was;
  }

  private void save(Saved now) throws IOException {
    if (!now.equals(known)) {
      memo.write(now);
      known = now;
    }
  }

  Saved known() {
    return known;
  }

  /** Adds what other agents have seen. */
  synchronized void learn(Saved theirs) throws IOException {
    Map<String, Reached> now = new TreeMap<>(known.sequences);
    theirs.sequences.forEach((name, reached) -> now.merge(name, reached, Reached::furthest));
    save(new Saved(now));
  }

  /** Before a database opens: skips the keys that any lost writes may have had. */
  synchronized void recall(Sql sql, boolean mayHaveLostWrites) throws SQLException, IOException {
    if (sql.holds("SELECT cenotaph.leased()")) {
      return;
    }
    Map<String, Reached> now = new TreeMap<>(known.sequences);
    for (Sequence sequence : read(sql)) {
      Reached was = reached(sequence);
      if (mayHaveLostWrites || sequence.last < was.seen) {
        now.put(sequence.name, sequence.afterJumpTo(skip(sql, sequence, was.bound)));
      }
    }
    save(new Saved(now));
  }

  /**
   * Returns the last key that it has skipped. The sequence then counts as unused, until an app uses
   * it.
   */
  private static long advance(Sql sql, Sequence sequence, long bound) throws SQLException {
    long last =
        sql.number(
            "SELECT cenotaph_private.last_key(?::regclass, ?)", sequence.name, sequence.step);
    long goal = Math.min(Math.max(bound, sequence.beyond(last, 0)), sequence.most - sequence.step);
    long skipped = last + Math.max(0, goal - last) / sequence.step * sequence.step;
    if (skipped > last) {
      sql.run("SELECT setval(?::regclass, ?, false)", sequence.name, skipped + sequence.step);
    }
    return skipped;
  }

  /** The same, and it refuses the keys that apps have fetched meanwhile. See skipped-keys.sql. */
  private static long skip(Sql sql, Sequence sequence, long bound) throws SQLException {
    long fetched = sql.number("SELECT pg_sequence_last_value(?::regclass)", sequence.name);
    long skipped = advance(sql, sequence, bound);
    String column = Quote.name(sequence.column);
    if (skipped > sequence.last && sql.holds(HOLDS_NUMBERS.formatted(column, sequence.table))) {
      sql.run(
          SKIP.formatted(column, sequence.table),
          sequence.tableId,
          sequence.column,
          sequence.name,
          skipped,
          fetched);
    }
    return skipped;
  }

  private static List<Sequence> read(Sql sql) throws SQLException {
    return sql.list(
        SEQUENCES,
        row ->
            new Sequence(
                row.getString(1),
                row.getLong(2),
                row.getLong(3),
                row.getLong(4),
                row.getInt(5),
                row.getString(6),
                row.getString(7)));
  }
}
