package dev.cenotaph.postgres;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * One round of the {@link Drain}. A writer locks its table before its rows are judged, and keeps
 * the lock to its end. So one that did not hold the lock when a fence had been published meets that
 * fence, and a sweep need wait only for those that did. Writers pay nothing for this, and never
 * wait. Engine loop only.
 */
final class OpenWriters {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(5);

  private static final String HOLDERS =
      """
      SELECT DISTINCT virtualtransaction, coalesce('process ' || pid, 'a prepared transaction')
      FROM pg_locks WHERE mode = 'RowExclusiveLock' AND granted
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND relation IN (SELECT relation FROM cenotaph.member WHERE id = ANY (?::integer[]))""";

  /** A transaction that has met every fence up to {@code knows}. */
  private record Writer(String name, long knows, Stopwatch age) {}

  private final LongSupplier published;
  private Map<String, Writer> open = Map.of();
  private long listedAt = -1;

  OpenWriters(LongSupplier published) {
    this.published = published;
  }

  /**
   * Waits until no transaction can commit a row to these tables that was judged without the fence.
   * Returns the last position of which that is true.
   */
  long await(Sql sql, List<PersonalTable> tables, long position) throws SQLException, IOException {
    if (settled() >= position) {
      return settled();
    }
    Object ids = tables.stream().mapToInt(table -> table.id).toArray();
    for (list(sql, ids); unaware(position).isPresent(); list(sql, ids)) {
      Writer writer = unaware(position).orElseThrow();
      if (writer.age.elapsed().compareTo(PATIENCE) > 0) {
        throw new IOException(
            "Waiting for " + writer.name + ", which wrote before the erasure, to end");
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    return settled();
  }

  private long settled() {
    return open.values().stream().mapToLong(Writer::knows).reduce(listedAt, Math::min);
  }

  private Optional<Writer> unaware(long position) {
    return open.values().stream().filter(writer -> writer.knows < position).findAny();
  }

  private void list(Sql sql, Object ids) throws SQLException {
    long position = published.getAsLong();
    Map<String, Writer> now = new HashMap<>();
    for (var holder :
        sql.list(HOLDERS, row -> Map.entry(row.getString(1), row.getString(2)), ids)) {
      Writer fresh = new Writer(holder.getValue(), listedAt, Stopwatch.createStarted());
      now.put(holder.getKey(), open.getOrDefault(holder.getKey(), fresh));
    }
    open = now;
    listedAt = position;
  }
}
