package dev.cenotaph.postgres.agent;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.postgres.catalog.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * The {@link Drain}'s wait for all subjects at once. A writer locks its table before its rows are
 * judged, and keeps the lock to its end. So one that did not hold the lock when a fence had been
 * published meets that fence, and a sweep need wait only for those that did. Writers never wait.
 */
final class OpenWriters {
  static final Duration POLL = Duration.ofMillis(5);
  private static final Duration PATIENCE = Duration.ofMillis(100);

  /** A transaction that has met every fence up to {@code knows}. */
  private record Seen(long knows, Stopwatch age) {}

  private final LongSupplier published;
  private Map<String, Seen> open = Map.of();
  private long listedAt = -1;

  OpenWriters(LongSupplier published) {
    this.published = published;
  }

  /**
   * Waits until no transaction can commit a row to a personal table that was judged without the
   * fence. Returns the last position of which that is true, or nothing if a writer takes long.
   */
  OptionalLong await(Sql sql, long position) throws SQLException {
    if (settled() >= position) {
      return OptionalLong.of(settled());
    }
    for (list(sql); unaware(position).isPresent(); list(sql)) {
      if (unaware(position).orElseThrow().compareTo(PATIENCE) > 0) {
        return OptionalLong.empty();
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    return OptionalLong.of(settled());
  }

  private long settled() {
    return open.values().stream().mapToLong(Seen::knows).reduce(listedAt, Math::min);
  }

  /** The age of the oldest writer that may not have met the fence. */
  private Optional<Duration> unaware(long position) {
    return open.values().stream()
        .filter(writer -> writer.knows < position)
        .map(writer -> writer.age.elapsed())
        .max(Duration::compareTo);
  }

  private void list(Sql sql) throws SQLException {
    long position = published.getAsLong();
    Map<String, Seen> now = new HashMap<>();
    for (Writer writer : Writer.list(sql)) {
      Seen fresh = new Seen(listedAt, Stopwatch.createStarted());
      now.put(writer.id(), open.getOrDefault(writer.id(), fresh));
    }
    open = now;
    listedAt = position;
  }
}
