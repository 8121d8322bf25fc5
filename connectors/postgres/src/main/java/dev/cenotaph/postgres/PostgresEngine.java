package dev.cenotaph.postgres;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.MirroredEngine;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Sweeps and progress on one connection, and fences and the lease on another. */
final class PostgresEngine implements MirroredEngine {
  private static final String ADD_FENCES =
      """
      MERGE INTO cenotaph.fence f USING (
        SELECT subject COLLATE "C", max(generation) AS generation, max(n) + ? AS position
        FROM unnest(?::text[], ?::bigint[]) WITH ORDINALITY given (subject, generation, n)
        GROUP BY 1) added ON f.subject = added.subject
      WHEN NOT MATCHED THEN INSERT VALUES (added.subject, added.generation, added.position)
      WHEN MATCHED AND f.position < added.position THEN UPDATE
      SET generation = greatest(f.generation, added.generation), position = added.position""";

  /** One look-up for each subject: a hash index cannot serve "= ANY" without a bitmap scan. */
  private static final String NEWEST_FENCE =
      """
      SELECT coalesce(max((SELECT position FROM cenotaph.fence WHERE subject = wanted)), 0)
      FROM unnest(?::text[]) wanted""";

  private final Database.Link sweeps;
  private final Database.Link fences;
  private final AtomicLong published = new AtomicLong();
  private final OpenWriters writers = new OpenWriters(published::get);
  private volatile Positions progress;

  PostgresEngine(Database database) throws IOException {
    sweeps = database.link("sweeper");
    fences = database.link("fences");
    progress =
        Database.decode(
            sweeps.transaction(
                sql -> sql.one("SELECT progress FROM cenotaph.state", row -> row.getBytes(1))));
  }

  Database.Link sweeps() {
    return sweeps;
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    Object subjects = targets.stream().map(Target::subject).toArray(String[]::new);
    return sweeps.transaction(
        sql -> {
          writers.await(sql, sql.number(NEWEST_FENCE, subjects));
          return Sweeper.sweep(sql, targets, limit);
        });
  }

  @Override
  public void commit(Positions saved) throws IOException {
    sweeps.save("progress = ?", Database.encode(saved));
    progress = saved;
  }

  @Override
  public Positions progress() {
    return progress;
  }

  @Override
  public LogHead installed() throws IOException {
    // A restored database names a transaction of another server.
    fences.save("installed_by = pg_current_xact_id()");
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
    return head;
  }

  @Override
  public void install(List<Fence> added, LogHead through) throws IOException {
    long position = through.getPosition();
    fences.save(
        sql -> {
          sql.run(
              ADD_FENCES,
              position - added.size(),
              added.stream().map(Fence::getSubject).toArray(String[]::new),
              added.stream().mapToLong(Fence::getGeneration).toArray());
          return true;
        },
        "installed_by = pg_current_xact_id(), position = greatest(position, ?),"
            + " hash = CASE WHEN position < ? THEN ? ELSE hash END",
        position,
        position,
        through.getHash().toByteArray());
    publish(through);
  }

  /** From here on, a snapshot that lacks these fences knows that it does. */
  private void publish(LogHead head) throws IOException {
    fences.transaction(sql -> sql.texts("SELECT cenotaph.publish()"));
    published.accumulateAndGet(head.getPosition(), Math::max);
  }

  @Override
  public void grant(Supplier<Duration> left) throws IOException {
    fences.transaction(
        sql -> {
          long now = sql.number("SELECT cenotaph.epoch() + cenotaph.now_ms()");
          return sql.number("SELECT setval('cenotaph.lease', ?)", now + left.get().toMillis());
        });
  }

  /** Unguarded, because a database that has been rolled back needs it most. */
  @Override
  public void revoke() throws IOException {
    fences.stepwise(sql -> sql.number("SELECT setval('cenotaph.lease', cenotaph.epoch())"));
  }
}
