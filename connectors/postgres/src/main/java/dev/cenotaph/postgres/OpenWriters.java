package dev.cenotaph.postgres;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The drain. A writer locks its table before its rows are judged, and keeps the lock to its end. So
 * one that did not hold the lock when a fence had been published meets that fence, and a sweep need
 * wait only for those that did. Writers pay nothing for this, and never wait. Engine loop only.
 */
final class OpenWriters {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(5);

  private static final String HOLDERS =
      """
      SELECT DISTINCT virtualtransaction, coalesce('process ' || pid, 'a prepared transaction')
      FROM pg_locks WHERE mode = 'RowExclusiveLock' AND granted
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND relation IN (SELECT relation FROM cenotaph.member)""";

  /** A transaction that has met every fence up to {@code knows}. */
  private record Writer(String name, long knows, Stopwatch age) {}

  private final LongSupplier published;
  private Map<String, Writer> open = Map.of();
  private long listedAt = -1;

  OpenWriters(LongSupplier published) {
    this.published = published;
  }

  /** Returns once no transaction can commit a row that was judged without the fence. */
  void await(Sql sql, long position) throws SQLException, IOException {
    if (listedAt >= position && unaware(position).isEmpty()) {
      return;
    }
    for (list(sql); unaware(position).isPresent(); list(sql)) {
      Writer writer = unaware(position).orElseThrow();
      if (writer.age.elapsed().compareTo(PATIENCE) > 0) {
        throw new IOException(
            "Waiting for " + writer.name + ", which wrote before the erasure, to end");
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private Optional<Writer> unaware(long position) {
    return open.values().stream().filter(writer -> writer.knows < position).findAny();
  }

  private void list(Sql sql) throws SQLException {
    long position = published.getAsLong();
    Map<String, Writer> now = new HashMap<>();
    for (var holder : sql.list(HOLDERS, row -> Map.entry(row.getString(1), row.getString(2)))) {
      Writer fresh = new Writer(holder.getValue(), listedAt, Stopwatch.createStarted());
      now.put(holder.getKey(), open.getOrDefault(holder.getKey(), fresh));
    }
    open = now;
    listedAt = position;
  }
}
