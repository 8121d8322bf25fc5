package dev.cenotaph.postgres.agent;

import com.google.common.math.LongMath;
import com.google.common.util.concurrent.RateLimiter;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far each sequence has got that gives out keys which other tables join, kept on the agent's
 * own disk. After a restore it would give those keys out again, and a late write under one, perhaps
 * an erased subject's, would become the next holder's. Any thread may call.
 */
final class KnownKeys {
  private static final String FILE = "postgres-keys";
  private static final String FORMAT = "postgres keys";

  /** More keys may have been given out since the last look. */
  private static final long LEAST_MARGIN = 1000;

  private static final int LOOKS_OF_MARGIN = 10;

  private static final String SEQUENCES =
      """
      SELECT DISTINCT seqrelid::regclass::text, coalesce(pg_sequence_last_value(seqrelid), 0), seqmax
      FROM cenotaph.attached, jsonb_array_elements(rule -> 'links') link, jsonb_each_text(nullif(link #> '{via,on}', 'null')) pair,
        pg_attribute, pg_sequence
      WHERE attrelid = CASE link ->> 'kind' WHEN 'PARENT' THEN to_regclass(link #>> '{via,table}') ELSE relation END
        AND attname = CASE link ->> 'kind' WHEN 'PARENT' THEN pair.value ELSE pair.key END::name
        AND seqrelid IN (
          SELECT objid FROM pg_depend WHERE (classid, refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, 'pg_class'::regclass, attrelid, attnum)
          UNION ALL SELECT refobjid FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
          WHERE (adrelid, adnum) = (attrelid, attnum))
        AND seqincrement > 0 AND NOT seqcycle AND has_sequence_privilege(seqrelid, 'UPDATE') AND has_sequence_privilege(seqrelid, 'SELECT')""";

  private record Sequence(String name, long last, long most) {}

  /** The last key that was seen, and one that it had surely not passed by the next look. */
  record Reached(long seen, long bound) {}

  record Saved(Map<String, Reached> sequences) {}

  private final Disk disk;
  private final RateLimiter looks = RateLimiter.create(1);
  private Map<String, Reached> known = Map.of();

  KnownKeys(Disk disk) throws IOException {
    this.disk = disk;
    Io.checked(this::load);
  }

  private void load() {
    try (Disk.File file = disk.openExisting(FILE)) {
      byte[] record = file == null ? null : RecordFile.readOne(file, FORMAT, 1);
      if (record != null) {
        known = Json.parse(record, Saved.class).sequences;
      }
    }
  }

  /** Looks at most once a second, and returns whether it did. */
  synchronized boolean follow(Sql sql) throws SQLException, IOException {
    if (!looks.tryAcquire()) {
      return false;
    }
    Map<String, Reached> now = new TreeMap<>(known);
    for (Sequence sequence : read(sql)) {
      Reached was = known.get(sequence.name);
      if (was == null || sequence.last > was.seen) {
        long growth = was == null ? 0 : sequence.last - was.seen;
        long margin = Math.max(LEAST_MARGIN, LongMath.saturatedMultiply(growth, LOOKS_OF_MARGIN));
        now.put(
            sequence.name,
            new Reached(
                sequence.last,
                sequence.last + Math.min(margin, (sequence.most - sequence.last) / 100)));
      }
    }
    if (!now.equals(known)) {
      byte[] contents = RecordFile.ofOne(FORMAT, 1, Json.MAPPER.writeValueAsBytes(new Saved(now)));
      Io.checked(() -> disk.replace(FILE, contents));
      known = now;
    }
    return true;
  }

  /** Before a database opens: advances each sequence that has gone back. */
  synchronized void recall(Sql sql) throws SQLException {
    for (Sequence sequence : read(sql)) {
      Reached was = known.get(sequence.name);
      if (was != null && sequence.last < was.seen && !sql.holds("SELECT cenotaph.leased()")) {
        sql.run("SELECT setval(?::regclass, ?)", sequence.name, was.bound);
      }
    }
  }

  private static List<Sequence> read(Sql sql) throws SQLException {
    return sql.list(
        SEQUENCES, row -> new Sequence(row.getString(1), row.getLong(2), row.getLong(3)));
  }
}
