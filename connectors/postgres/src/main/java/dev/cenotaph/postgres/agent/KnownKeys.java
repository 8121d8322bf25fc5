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
 * How far each sequence has got that gives out subjects' ids, or keys which other tables join.
 * After a crash, a restore or a promotion it would give those out again, and a late write or a
 * waiting erasure would reach the next holder. Any thread may call.
 */
final class KnownKeys {
  /** More keys may have been given out since the last look. */
  private static final long LEAST_MARGIN = 1000;

  private static final int LOOKS_OF_MARGIN = 10;

  private static final String SEQUENCES =
      """
      SELECT DISTINCT seqrelid::regclass::text, coalesce(pg_sequence_last_value(seqrelid), 0), seqmax, seqincrement,
        keyed.id, attrelid::regclass::text, attname
      FROM cenotaph.attached a, jsonb_array_elements(a.rule -> 'links') link, LATERAL (
          SELECT a.relation, link ->> 'subject'
          UNION ALL SELECT CASE link ->> 'kind' WHEN 'PARENT' THEN to_regclass(link #>> '{via,table}') ELSE a.relation END,
            CASE link ->> 'kind' WHEN 'PARENT' THEN pair.value ELSE pair.key END
          FROM jsonb_each_text(nullif(link #> '{via,on}', 'null')) pair) key (relation, name),
        cenotaph.attached keyed, pg_attribute, pg_sequence
      WHERE keyed.relation = key.relation AND attrelid = key.relation AND attname = key.name::name
        AND seqrelid IN (
          SELECT objid FROM pg_depend WHERE (classid, refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, 'pg_class'::regclass, attrelid, attnum)
          UNION ALL SELECT refobjid FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
          WHERE (adrelid, adnum) = (attrelid, attnum))
        AND seqincrement > 0 AND NOT seqcycle AND has_sequence_privilege(seqrelid, 'UPDATE') AND has_sequence_privilege(seqrelid, 'SELECT')""";

  private static final String HOLDS_NUMBERS =
      "SELECT pg_typeof(coalesce((SELECT %s FROM %s LIMIT 0), NULL)) = ANY ('{int2, int4, int8, numeric}'::regtype[])";

  private static final String SKIP =
      """
      INSERT INTO cenotaph.skipped_key SELECT ?, ?, numrange(highest, skipped, '(]')
      FROM CAST(? AS bigint) skipped, CAST(? AS bigint) " last",
        LATERAL (SELECT max(%1$s) FROM %2$s WHERE %1$s <= " last") t (highest) WHERE coalesce(highest, 0) < " last"
      """;

  /**
   * A tool may set a sequence back to its table's highest key, after which every key would be
   * refused.
   */
  private static final String LEAVE_SKIPPED =
      """
      SELECT setval(?::regclass, max(upper(keys))::bigint) FROM cenotaph.skipped_key, %s s
      WHERE attached = ? AND column_name = ?::name AND keys @> (s.last_value::numeric + ?)""";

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
      Reached was = known.sequences.getOrDefault(sequence.name, new Reached(sequence.last, 0));
      sql.run(
          LEAVE_SKIPPED.formatted(sequence.name),
          sequence.name,
          sequence.tableId,
          sequence.column,
          sequence.step);
      if (sequence.last >= was.seen) {
        long bound = sequence.beyond(sequence.last, sequence.last - was.seen);
        now.put(sequence.name, new Reached(sequence.last, Math.max(was.bound, bound)));
      }
    }
    save(new Saved(now));
    return true;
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
      Reached was = known.sequences.getOrDefault(sequence.name, new Reached(sequence.last, 0));
      if (mayHaveLostWrites || sequence.last < was.seen) {
        long skipped = skip(sql, sequence, was.bound);
        // The jump is no growth to reckon a margin by.
        now.put(sequence.name, new Reached(skipped, sequence.beyond(skipped, 0)));
      }
    }
    save(new Saved(now));
  }

  /**
   * Returns the last key that it has skipped. See skipped-keys.sql for those that apps have fetched
   * meanwhile.
   */
  private static long skip(Sql sql, Sequence sequence, long bound) throws SQLException {
    long last = sql.number("SELECT last_value FROM " + sequence.name);
    long goal = Math.min(Math.max(bound, sequence.beyond(last, 0)), sequence.most - 1);
    long skipped = last + Math.max(0, goal - last) / sequence.step * sequence.step;
    if (skipped > last) {
      sql.run("SELECT setval(?::regclass, ?)", sequence.name, skipped);
      String column = Quote.name(sequence.column);
      if (sql.holds(HOLDS_NUMBERS.formatted(column, sequence.table))) {
        sql.run(
            SKIP.formatted(column, sequence.table),
            sequence.tableId,
            sequence.column,
            skipped,
            sequence.last);
      }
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
