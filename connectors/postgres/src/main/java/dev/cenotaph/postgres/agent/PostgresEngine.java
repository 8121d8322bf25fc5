package dev.cenotaph.postgres.agent;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.MirroredEngine;
import dev.cenotaph.participant.RememberedEngine;
import dev.cenotaph.participant.RetainingEngine;
import dev.cenotaph.participant.SavedProgress;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.LostMoves;
import dev.cenotaph.postgres.catalog.SecondConnection;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.StoredIds;
import dev.cenotaph.postgres.sweep.Sweeps;
import dev.cenotaph.postgres.sweep.Targets;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.MirrorPage;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Sweeps and progress on one connection, and fences and the lease on another. */
public final class PostgresEngine implements MirroredEngine, RememberedEngine, RetainingEngine {
  /**
   * A fence's position is its place in the log, unless a recovery has reordered the log. Progress
   * is saved by these positions, so the fences that are here keep theirs and the others follow
   * them. The log has them all, so both end at the same position once it is installed.
   */
  private static final String ADD_FENCES =
      """
      MERGE INTO cenotaph_private.fence f USING (
        SELECT subject, max(generation) AS generation, max(position) AS position FROM (
          SELECT subject COLLATE "C", generation,
            greatest(after + n, held + row_number() OVER (ORDER BY n)) AS position
          FROM (VALUES (?::bigint, ?::bigint)) log (after, held),
            unnest(?::text[], ?::bigint[]) WITH ORDINALITY given (subject, generation, n)
          WHERE after >= held OR generation > coalesce(
            (SELECT had.generation FROM cenotaph.fence had WHERE had.subject = given.subject COLLATE "C"), 1)) lacking
        GROUP BY 1) added ON f.subject = added.subject
      WHEN NOT MATCHED THEN INSERT VALUES (added.subject, added.generation, added.position)
      WHEN MATCHED AND f.position < added.position THEN UPDATE
      SET generation = greatest(f.generation, added.generation), position = added.position,
        erased_at = CASE WHEN added.generation > f.generation + f.erased::integer THEN now()
          ELSE f.erased_at END""";

  /** Until the fences here are exactly the log's first ones, the hash is that of no log. */
  private static final String SET_HEAD =
      "UPDATE cenotaph.state SET position = ?, hash = CASE WHEN ? THEN ? ELSE hash END";

  /** Progress from before the latest repair says nothing of the rows that the repair took in. */
  private static final String SAVE_PROGRESS =
      """
      progress = ?, cleared = CASE WHEN repaired_at_ms > ? THEN '{}'
        ELSE int8multirange(int8range(0, least(position, ?), '(]')) END""";

  /** One look-up for each subject: a hash index cannot serve "= ANY" without a bitmap scan. */
  private static final String POSITIONS =
      """
      SELECT w.n, coalesce((SELECT position FROM cenotaph.fence f WHERE f.subject = w.subject), 0) FROM w""";

  private static final String REMINDERS = "cenotaph.reminder";

  private static final String REMIND =
      """
      INSERT INTO cenotaph.reminder SELECT * FROM unnest(?::bigint[], ?::bigint[])
      ON CONFLICT (position) DO UPDATE SET due_ms = excluded.due_ms RETURNING 1""";

  private static final String DROP_REMINDERS =
      """
      DELETE FROM cenotaph.reminder USING unnest(?::bigint[], ?::bigint[]) given (first, last)
      WHERE position BETWEEN first AND last RETURNING 1""";

  private static final String DUE =
      "SELECT position FROM cenotaph.reminder WHERE due_ms <= ? ORDER BY due_ms LIMIT ?";

  /** A row waits for all its erased owners, so the others that are due are asked about too. */
  private static final String OTHERS_DUE =
      """
      SELECT position FROM cenotaph.reminder WHERE due_ms BETWEEN 0 AND (SELECT cenotaph.now_ms())
      ORDER BY due_ms LIMIT 4096""";

  /** See {@code unless_held} in owners.sql. A restore may have taken a held one's reminder. */
  private static final String HEED_HOLDS =
      """
      MERGE INTO cenotaph.reminder r USING (SELECT position, position = ANY (?::bigint[]) AS held,
          ceil(extract(epoch FROM clock_timestamp()) * 1000)::bigint AS ms
        FROM unnest(?::bigint[]) position) word ON r.position = word.position
      WHEN MATCHED THEN UPDATE SET due_ms = CASE WHEN held THEN ms ELSE -ms END
      WHEN NOT MATCHED AND held THEN INSERT VALUES (word.position, ms)""";

  private static final Duration FOR_A_MARKER_TO_OPEN = Duration.ofMillis(200);

  private static final Duration MOST_CONCEALING = Duration.ofSeconds(10);

  /**
   * No lease is granted during that wait, so it takes only part of a running one, and 3 s at most.
   */
  private static final String PATIENCE_MS =
      """
      SELECT CASE WHEN cenotaph.leased() THEN least(3000,
        (pg_sequence_last_value('cenotaph.lease') - cenotaph.epoch() - cenotaph.now_ms()) * 3 / 5) ELSE ? END""";

  private final Database database;
  private final Database.Link link;
  private final Database.Link fences;
  private final Sweeps sweeps;
  private final AtomicLong published = new AtomicLong();
  private final Drain drain;
  private final Standbys standbys;
  private final History history;
  private final ErasureRecord record;
  private final Unsharing unsharing;
  private final FenceMarkers markers = new FenceMarkers();
  private long concealedAt;
  private volatile Positions progress = Positions.NONE;

  /** Until the first lease, a fence that the database lacks may be one that a restore has taken. */
  private volatile boolean catchingUp = true;

  PostgresEngine(
      Database database,
      ErasureRecord record,
      Inspector inspector,
      Standbys standbys,
      History history)
      throws IOException {
    this.standbys = standbys;
    this.history = history;
    this.database = database;
    link = database.patientLink("sweeper");
    fences = database.yieldingLink("fences");
    this.record = record;
    sweeps = new Sweeps(new SweepGate(link, table -> true)::batch, Sweeps.Reach.ALL);
    drain = new Drain(link, published::get);
    unsharing =
        new Unsharing(
            link,
            new Drain(link, published::get),
            new SweepGate(link, table -> false),
            inspector,
            () -> Positions.range(1, published.get()).minus(progress));
  }

  Unsharing unsharing() {
    return unsharing;
  }

  Sweeps sweeps() {
    return sweeps;
  }

  @Override
  public void shutOutEarlierWriters() throws IOException {
    database.claim();
    try {
      database.control().transaction(SecondConnection::tryIt);
    } catch (IOException e) {
      throw new IOException("The database " + SecondConnection.problem(e), e);
    }
    progress =
        Database.decode(
            link.transaction(
                sql -> sql.one("SELECT progress FROM cenotaph.state", row -> row.getBytes(1))));
  }

  @Override
  public void requireHeir(ByteString kept) throws IOException {
    history.learn(kept);
    link.transaction(history::requireHeir);
  }

  @Override
  public void inherit(ByteString kept, Keeper keeper) throws IOException {
    history.learn(kept);
    history.inherit(link, keeper);
  }

  /** Nothing shows that one table has been restored, or a machine put back with its memory. */
  @Override
  public boolean mayHaveLostRows() {
    return true;
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    prepareSweep(targets);
    long[] swept = sweeps.sweep(targets, limit);
    List<Target> stuck =
        IntStream.range(0, swept.length).filter(n -> swept[n] == 0).mapToObj(targets::get).toList();
    if (!stuck.isEmpty()) {
      Map<Target, Long> inLoops = sweeps.sweepLoops(stuck, limit, this::prepareSweep);
      stuck.forEach(target -> swept[targets.indexOf(target)] = inLoops.getOrDefault(target, 0L));
    }
    Targets ended =
        Targets.of(
            IntStream.range(0, swept.length)
                .filter(n -> swept[n] < limit)
                .mapToObj(targets::get)
                .toList());
    return link.acrossTables(
        sql -> {
          record.add(sql);
          SweepMarkers.write(sql, ended);
          return swept;
        });
  }

  /** Waits for the targets' writers and publishers, and notes when they were erased. */
  private void prepareSweep(List<Target> targets) throws IOException {
    Map<Target, Long> positions = new HashMap<>();
    link.transaction(
        sql ->
            Targets.of(targets)
                .query(
                    sql,
                    POSITIONS,
                    row -> positions.merge(targets.get(row.getInt(1)), row.getLong(2), Math::max)));
    drain.await(positions);
    history.noteLastMoves(link, Targets.of(targets));
    link.acrossTables(
        sql -> {
          SweepMarkers.requireHeard(sql, Targets.of(targets));
          RecentMoves.requireNoneLost(sql, Targets.of(targets));
          return record.note(sql, Targets.of(targets));
        });
  }

  @Override
  public void remind(Map<Long, Long> dueAtMsByPosition) throws IOException {
    Object positions = dueAtMsByPosition.keySet().toArray(Long[]::new);
    Object times = dueAtMsByPosition.values().toArray(Long[]::new);
    link.holding(REMINDERS, sql -> sql.texts(REMIND, positions, times));
  }

  /** After a restore, an erasure that looks new may have held rows that are past their date. */
  @Override
  public Positions mayExpire(Positions sweeping, Positions confirmed) throws IOException {
    return link.holding(
        REMINDERS,
        sql ->
            ErasureRecord.keepsRows(sql)
                ? sweeping.plus(
                    Positions.of(Longs.toArray(sql.list(OTHERS_DUE, row -> row.getLong(1)))))
                : Positions.NONE);
  }

  @Override
  public void heedHolds(Map<Long, Fence> asked, Positions held, long nowMs) throws IOException {
    link.holding(
        REMINDERS,
        sql -> {
          sql.followIndexes();
          sql.run(HEED_HOLDS, held.stream().toArray(), Longs.toArray(asked.keySet()));
          return true;
        });
    // This ends the wait of a restored row, so a held one must have its reminder first.
    link.acrossTables(sql -> record.place(sql, asked));
  }

  @Override
  public boolean backdate(Map<Fence, Long> erasedAtMs) throws IOException {
    return link.acrossTables(sql -> record.backdate(sql, erasedAtMs));
  }

  @Override
  public void dropReminders(Positions positions) throws IOException {
    List<Long> firsts = new ArrayList<>();
    List<Long> lasts = new ArrayList<>();
    positions.forEachRange(
        (first, last) -> {
          firsts.add(first);
          lasts.add(last);
        });
    link.holding(
        REMINDERS,
        sql -> {
          sql.followIndexes();
          return sql.texts(DROP_REMINDERS, firsts.toArray(Long[]::new), lasts.toArray(Long[]::new));
        });
  }

  @Override
  public Positions due(long throughMs, int limit) throws IOException {
    List<Long> due =
        link.holding(REMINDERS, sql -> sql.list(DUE, row -> row.getLong(1), throughMs, limit));
    return Positions.of(due.stream().mapToLong(Long::longValue).toArray());
  }

  @Override
  public void commit(Positions saved) throws IOException {
    long repairedAtMs = SavedProgress.repairedAtMs(saved);
    link.save(SAVE_PROGRESS, Database.encode(saved), repairedAtMs, saved.watermark());
    if (repairedAtMs != SavedProgress.repairedAtMs(progress)) {
      unsharing.startOver();
    }
    progress = saved;
  }

  @Override
  public Positions progress() {
    return progress;
  }

  @Override
  public LogHead installed() throws IOException {
    // A restored database names a transaction of another server.
    fences.save(
        sql -> catchingUp && ErasureRecord.doubt(sql, progress.watermark()),
        "installed_by = pg_current_xact_id()");
    LogHead head =
        fences.transaction(
            sql ->
                sql.one(
                    "SELECT position, hash FROM cenotaph.state",
                    row ->
                        LogHead.newBuilder()
                            .setPosition(row.getLong(1))
                            .setHash(ByteString.copyFrom(row.getBytes(2)))
                            .build()));
    publish(head);
    refuseUnconcealed();
    return head;
  }

  @Override
  public MirrorPage listInstalled(String cursor) throws IOException {
    List<MirrorPage.Entry> entries =
        fences.transaction(
            sql ->
                sql.list(
                    "SELECT subject, generation, position FROM cenotaph.fence"
                        + " WHERE position > ? ORDER BY position LIMIT 4096",
                    row ->
                        MirrorPage.Entry.newBuilder()
                            .setSubject(Ids.escape(row.getString(1)))
                            .setGeneration(row.getLong(2))
                            .setPosition(row.getLong(3))
                            .build(),
                    cursor.isEmpty() ? 0 : Long.parseLong(cursor)));
    String next =
        entries.isEmpty() ? "" : Long.toString(entries.get(entries.size() - 1).getPosition());
    return MirrorPage.newBuilder().addAllEntries(entries).setNext(next).build();
  }

  @Override
  public void install(List<Fence> added, LogHead through) throws IOException {
    history.noteMoves(
        fences,
        Targets.of(
            added.stream()
                .map(fence -> new Target(fence.getSubject(), fence.getGeneration() - 1))
                .toList()));
    fences.save(
        sql ->
            add(sql, added, through)
                && catchingUp
                && ErasureRecord.doubt(sql, through.getPosition() - added.size()),
        "installed_by = pg_current_xact_id(), " + Unsharing.SPARE_READS);
    publish(through);
  }

  private static boolean add(Sql sql, List<Fence> added, LogHead through) throws SQLException {
    long end = through.getPosition();
    long after = end - added.size();
    long held = sql.number("SELECT position FROM cenotaph.state");
    Object subjects =
        StoredIds.of(sql).stored(added.stream().map(Fence::getSubject).toArray(String[]::new));
    Object generations = added.stream().mapToLong(Fence::getGeneration).toArray();
    if (added.stream().anyMatch(fence -> fence.getGeneration() > 2)) {
      sql.run(Unsharing.UNLESS_REPLACING_UNCLEARED, subjects);
    }
    if (sql.holds("SELECT max(position) > ? FROM cenotaph.fence", held)) {
      sql.run("SELECT cenotaph_private.refill(?, ?, ?)", after, subjects, generations);
    } else {
      sql.run(ADD_FENCES, after, held, subjects, generations);
    }
    if (after < held) {
      end =
          Math.max(end, sql.number("SELECT greatest(?, max(position)) FROM cenotaph.fence", held));
    }
    sql.run(SET_HEAD, end, end == through.getPosition(), through.getHash().toByteArray());
    if (added.stream().anyMatch(fence -> !Generations.isTombstone(fence.getGeneration()))) {
      sql.run("SELECT cenotaph_private.find_undated()");
    }
    return true;
  }

  /** From here on, a snapshot that lacks these fences knows that it does. */
  private void publish(LogHead head) throws IOException {
    fences.transaction(sql -> sql.texts("SELECT cenotaph.publish()"));
    published.accumulateAndGet(head.getPosition(), Math::max);
  }

  @Override
  public void grant(Supplier<Duration> left) throws IOException {
    history.awaitKept();
    boolean mayOpen =
        fences.transaction(
            sql -> sql.holds("SELECT cenotaph.leased()") || relay(sql, FOR_A_MARKER_TO_OPEN));
    fences.transaction(
        sql -> {
          if (!mayOpen || history.mustStayClosed(sql)) {
            return 0L;
          }
          // Every fence is in, so every undated row has been found.
          long now =
              sql.number(
                  "WITH done AS (DELETE FROM cenotaph.dating) SELECT cenotaph.epoch() + cenotaph.now_ms()");
          standbys.grant(sql, left);
          return sql.number(
              "SELECT setval('cenotaph.lease', ?), cenotaph_private.mind_clock(afresh => true)"
                  + " FROM pg_advisory_xact_lock('cenotaph.clock'::regclass::oid::integer, 0)",
              now + left.get().toMillis());
        });
    catchingUp = false;
    database.timeLease();
  }

  @Override
  public void conceal() {
    conceal(sql -> Duration.ofMillis(sql.number(PATIENCE_MS, MOST_CONCEALING.toMillis())));
  }

  public void conceal(Duration patience) throws IOException {
    conceal(sql -> patience);
    refuseUnconcealed();
  }

  /** Only a new fence has an acknowledgement to hold back. */
  private void conceal(Sql.Work<Duration> patience) {
    long position = published.get();
    unsharing.catchUp(
        fences, concealedAt, position > concealedAt ? patience : sql -> Duration.ZERO);
    concealedAt = position;
  }

  @Override
  public void refuseUnconcealed() throws IOException {
    unsharing.refuseTheRest(fences, published.get());
    if (fences.transaction(
        sql ->
            LostMoves.mayShowErasedRows(sql)
                || !relay(sql, Duration.ofMillis(sql.number(PATIENCE_MS, 0))))) {
      revoke();
    }
    standbys.awaitReplay(fences, published.get());
  }

  private boolean relay(Sql sql, Duration patience) throws SQLException {
    return markers.relay(sql, progress.watermark(), published.get(), patience);
  }

  @Override
  public void revoke() throws IOException {
    fences.evenIfRewound(
        sql -> {
          standbys.revoke(sql);
          return sql.number("SELECT setval('cenotaph.lease', cenotaph.epoch())");
        });
  }
}
