package dev.cenotaph.postgres.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.StoredIds;
import dev.cenotaph.postgres.sweep.Targets;
import dev.cenotaph.protocol.v1.Fence;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When each subject was erased, and which keys their rows had, kept on the agent's own disk. A
 * restore must not start a kept row's time anew, or let in a late write under a swept key. An agent
 * that stands by keeps one too.
 *
 * <p>The first record is the file's id. Each of the others is a JSON array of rows of {@code
 * cenotaph.erasure} and {@code cenotaph.swept_batch}. The first have a time and the second have
 * digests. Any other row is passed over.
 */
final class ErasureRecord implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureRecord.class);
  private static final String FILE = "postgres-erasures";
  private static final String FORMAT = "postgres erasures";
  private static final int RECORD_CHARS = 1 << 20;

  private static final String NOTE_ERASURES =
      """
      INSERT INTO cenotaph.erasure SELECT f.subject, generation - generation % 2, f.position, erased_at, last_table_id
      FROM w, cenotaph.fence f, cenotaph.state WHERE f.subject = w.subject AND generation > 1 ON CONFLICT DO NOTHING""";

  /** See {@code unless_held} in owners.sql. A backup can have an erasure without its reminder. */
  private static final String DOUBT =
      """
      INSERT INTO cenotaph.erasure AS e SELECT subject, generation - generation % 2, f.position, erased_at, last_table_id, 0
      FROM cenotaph.fence f, cenotaph.state WHERE f.position > ? AND generation > 1
      ON CONFLICT (subject, generation) DO UPDATE SET n = 0 WHERE e.n IS DISTINCT FROM 0""";

  /** Clocks differ a little, and a fence takes a moment to arrive. */
  private static final String BACKDATE =
      """
      UPDATE cenotaph.erasure e SET at = to_timestamp(ms / 1000.0), n = DEFAULT
      FROM unnest(?::text[], ?::bigint[], ?::bigint[]) given (subject, generation, ms)
      WHERE e.subject = given.subject COLLATE "C" AND e.generation = given.generation
        AND e.at > to_timestamp(ms / 1000.0) + '1 minute' RETURNING 1""";

  private static final String PLACE =
      """
      UPDATE cenotaph.erasure e SET n = CASE WHEN e.n = 0 THEN nextval('cenotaph.key_order') ELSE e.n END, position = given.position
      FROM unnest(?::text[], ?::bigint[], ?::bigint[]) given (subject, generation, position)
      WHERE e.subject = given.subject COLLATE "C" AND e.generation = given.generation
        AND (e.position <> given.position OR e.n = 0)""";

  private static final String KEEPS_ROWS =
      "SELECT EXISTS (SELECT FROM cenotaph.attached WHERE rule #> '{listed,keep}' <> 'null')";
  private static final String ROWS =
      """
      SELECT to_jsonb(e) - 'n' FROM cenotaph.erasure e WHERE %1$s
      UNION ALL
      SELECT to_jsonb(b) - 'n' || jsonb_build_object('listed', (SELECT rule #> '{listed,name}' FROM cenotaph.attached WHERE id = attached))
      FROM cenotaph.swept_batch b WHERE %1$s""";
  private static final String NEWEST =
      "SELECT greatest(0, max(n), (SELECT max(n) FROM cenotaph.swept_batch)) FROM cenotaph.erasure";
  private static final String COPIED = "SELECT max(copied) FROM cenotaph.recalled WHERE file = ?";

  /**
   * Agents give rows back side by side, so those have no order, and a count shows that more have
   * come.
   */
  private static final String NEWLY_GIVEN =
      "SELECT sum(CASE WHEN file = ? THEN -others_gave ELSE gave END)::bigint FROM cenotaph.recalled";

  private static final String NOTE_COPIED =
      """
      INSERT INTO cenotaph.recalled AS r VALUES (?, ?, ?, 0, ?) ON CONFLICT (file) DO UPDATE
      SET through = excluded.through, copied = excluded.copied, others_gave = r.others_gave + excluded.others_gave""";

  private static final String RECALL =
      """
      WITH given AS (SELECT ?::jsonb AS rows),
      erasures AS (INSERT INTO cenotaph.erasure AS e SELECT subject, generation, position, at, last_table_id, 0
        FROM given, jsonb_populate_recordset(NULL::cenotaph.erasure, rows) WHERE at IS NOT NULL
        ON CONFLICT (subject, generation) DO UPDATE SET at = excluded.at, n = 0 WHERE excluded.at < e.at RETURNING 1),
      -- A database that has been attached anew may have other ids for its tables.
      keys AS (INSERT INTO cenotaph.swept_key
        SELECT coalesce((SELECT id FROM cenotaph.attached WHERE rule #>> '{listed,name}' = listed), attached), kind, substr(digests, first, 16), owner
        FROM given, jsonb_to_recordset(rows) b (attached integer, listed text, kind text, owner text, digests bytea),
          generate_series(1, length(digests), 16) first
        ON CONFLICT DO NOTHING RETURNING *),
      batches AS (INSERT INTO cenotaph.swept_batch
        SELECT attached, kind, owner, string_agg(digest, ''), 0 FROM keys GROUP BY 1, 2, 3 RETURNING 1)
      INSERT INTO cenotaph.recalled AS r VALUES (?, ?, 0, (SELECT count(*) FROM erasures) + (SELECT count(*) FROM batches))
      ON CONFLICT (file) DO UPDATE SET through = excluded.through, gave = r.gave + excluded.gave""";

  private final Disk disk;
  private @Nullable RecordFile file;
  private String id = "";
  private boolean closed;

  /**
   * The newest number, plus the rows given back, when a standby last found nothing that needs a
   * file.
   */
  private long passedOver = -1;

  ErasureRecord(Disk disk) throws IOException {
    this.disk = disk;
    if (disk.exists(FILE)) {
      Io.checked(() -> open(new RecordFile(disk.open(FILE), FORMAT, 1)));
    }
  }

  private void open(RecordFile opened) {
    file = opened;
    RecordFile.Entry first = opened.next(opened.start(), opened.end());
    id = first == null || first.damaged() ? UUID.randomUUID().toString() : text(first);
  }

  /** Gives a database what it lacks. That is safe at any time, so a standby does it too. */
  synchronized void recall(Sql sql) throws SQLException, IOException {
    RecordFile from = file;
    if (from == null) {
      return;
    }
    long had = sql.number("SELECT max(through) FROM cenotaph.recalled WHERE file = ?", id);
    try {
      RecordFile.Entry entry =
          from.next(had < from.start() || had > from.end() ? from.start() : had, from.end());
      for (; entry != null; entry = from.next(entry.end(), from.end())) {
        if (entry.damaged()) {
          LOG.error(
              "{} in {} is damaged, so some rows may be kept for longer than their rule says",
              FILE,
              disk);
        }
        boolean rows = !entry.damaged() && text(entry).startsWith("[");
        sql.run(RECALL, rows ? text(entry) : "[]", id, entry.end());
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** For an agent that stands by, in a transaction. Either side gets what it lacks. */
  synchronized void follow(Sql sql) throws SQLException, IOException {
    recall(sql);
    long newest = sql.number(NEWEST);
    long given = sql.number(NEWLY_GIVEN, id);
    if (file == null
        ? newest + given != passedOver
        : given > 0 || newest > sql.number(COPIED, id)) {
      add(sql);
      passedOver = newest + given;
    }
  }

  /**
   * Notes when the targets were erased, unless that is known. Sweeps take turns on one connection,
   * so no lower number commits after a higher one is seen.
   */
  boolean note(Sql sql, Targets targets) throws SQLException, IOException {
    if (keepsRows(sql)) {
      targets.run(sql, NOTE_ERASURES);
    }
    add(sql);
    return true;
  }

  /**
   * Gives these erasures their places in the log, by which a row finds its reminder. A fence's
   * position is another after a reopening, or after a recovery that has reordered the log. Those
   * that may have been lost count as asked about from now on.
   */
  boolean place(Sql sql, Map<Long, Fence> erasures) throws SQLException, IOException {
    Targets targets =
        Targets.of(
            erasures.values().stream()
                .map(fence -> new Target(fence.getSubject(), fence.getGeneration() - 1))
                .toList());
    note(sql, targets);
    sql.followIndexes();
    sql.run(
        PLACE,
        StoredIds.of(sql).stored(targets.subjects()),
        erasures.values().stream().mapToLong(Fence::getGeneration).toArray(),
        erasures.keySet().toArray(Long[]::new));
    return true;
  }

  /** Notes that the fences after a position may have been swept before, and be under a hold. */
  static boolean doubt(Sql sql, long after) throws SQLException {
    if (keepsRows(sql)) {
      sql.run(DOUBT, after);
    }
    return true;
  }

  static boolean keepsRows(Sql sql) throws SQLException {
    return sql.holds(KEEPS_ROWS);
  }

  /** Takes the authority's times where they are earlier, and says whether any was. */
  boolean backdate(Sql sql, Map<Fence, Long> erasedAtMs) throws SQLException {
    return !sql.texts(
            BACKDATE,
            StoredIds.of(sql)
                .stored(erasedAtMs.keySet().stream().map(Fence::getSubject).toArray(String[]::new)),
            erasedAtMs.keySet().stream().mapToLong(Fence::getGeneration).toArray(),
            erasedAtMs.values().toArray(Long[]::new))
        .isEmpty();
  }

  /** Copies what the database has learned. */
  synchronized void add(Sql sql) throws SQLException, IOException {
    if (closed) {
      throw new IOException("The store is closed");
    }
    long newest = sql.number(NEWEST);
    long given = sql.number(NEWLY_GIVEN, id);
    try {
      RecordFile to = file;
      if (to != null) {
        long copied = sql.number(COPIED, id);
        if (newest <= copied && given == 0) {
          return;
        }
        append(
            sql, to, "(n > %s AND n <= %s OR n = 0 AND %s)".formatted(copied, newest, given > 0));
      } else if (sql.holds(KEEPS_ROWS + " OR EXISTS (TABLE cenotaph.swept_batch)")) {
        begin(sql);
      } else {
        return;
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    sql.run(NOTE_COPIED, id, Objects.requireNonNull(file).end(), newest, given);
  }

  /** The first file has all that the database knows. */
  private void begin(Sql sql) throws SQLException {
    try (RecordFile draft = new RecordFile(disk.draft(FILE + ".new"), FORMAT, 1)) {
      draft.appendDurably(UUID.randomUUID().toString().getBytes(UTF_8));
      append(sql, draft, "true");
    }
    disk.rename(FILE + ".new", FILE);
    open(new RecordFile(disk.open(FILE), FORMAT, 1));
  }

  private static void append(Sql sql, RecordFile to, String condition) throws SQLException {
    long end = to.end();
    Batch batch = new Batch(to);
    try {
      sql.stream(ROWS.formatted(condition), row -> batch.add(row.getString(1)));
      batch.flush();
    } catch (UncheckedIOException e) {
      to.cutTo(end);
      throw e;
    }
  }

  private static String text(RecordFile.Entry entry) {
    return new String(entry.bytes(), UTF_8);
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (file != null) {
      file.close();
    }
  }

  private static final class Batch {
    private final RecordFile file;
    private final List<String> rows = new ArrayList<>();

    private int chars;

    Batch(RecordFile file) {
      this.file = file;
    }

    boolean add(String row) {
      rows.add(row);
      chars += row.length();
      if (chars >= RECORD_CHARS) {
        flush();
      }
      return true;
    }

    void flush() {
      if (!rows.isEmpty()) {
        file.appendDurably(("[" + String.join(",", rows) + "]").getBytes(UTF_8));
        rows.clear();
        chars = 0;
      }
    }
  }
}
