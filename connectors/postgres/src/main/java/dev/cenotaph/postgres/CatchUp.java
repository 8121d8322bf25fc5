package dev.cenotaph.postgres;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back a sweep until each subscription has applied what its publisher had committed when the
 * fence came. PostgreSQL skips an update whose row is gone, and that update may give the row
 * another owner or key. Any thread may call.
 *
 * <p>A subscriber cannot see the publisher's position, so this goes by keepalives, which come in
 * order with the changes. A sender that has reached the end of the log looks up the end anew and
 * sends one. So its next one follows all that was committed before the first. One that answers a
 * ping, after a long silence, says nothing, unless the sender has not moved at all.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** A worker pings after half its timeout, or never. */
  private static final String FEEDS =
      """
      SELECT s.oid::bigint, subname, subenabled, cenotaph.now_ms(), w.pid, latest_end_lsn::text,
        floor(extract(epoch FROM latest_end_time) * 1000)::bigint,
        floor(extract(epoch FROM last_msg_receipt_time) * 1000)::bigint,
        coalesce(nullif(extract(epoch FROM current_setting('wal_receiver_timeout')::interval), 0) * 400, 1e12)::bigint
      FROM pg_subscription s LEFT JOIN pg_stat_get_subscription(NULL) w
        ON w.subid = s.oid AND w.relid IS NULL AND latest_end_time = last_msg_send_time
      WHERE s.oid IN (SELECT srsubid FROM pg_subscription_rel JOIN cenotaph.member ON relation = srrelid)""";

  static final String STALLED_BY = "SELECT pg_sequence_last_value('cenotaph.stalled_by')";

  private static final String ANY_ROW = "SELECT FROM w, LATERAL (%s LIMIT 1) t LIMIT 1";

  private static final String DISABLED =
      "Waiting for the subscription %s, which is disabled and may have updates of this subject's"
          + " rows to come. Enable it, or drop it";

  private static final String LAGGING =
      "Waiting for the subscription %s to catch up, since it may have updates of this subject's"
          + " rows to come. If that takes over 2 minutes, look for its errors in the server's log,"
          + " or drop it";

  /** A keepalive that was the last message of its worker. Each time is by its own side's clock. */
  private record Lull(int worker, String senderAt, long sentMs, long receivedMs) {
    boolean follows(Mark mark) {
      return Math.min(sentMs, receivedMs) > mark.atMs;
    }
  }

  private record Look(
      long oid, String name, boolean enabled, long atMs, @Nullable Lull lull, long unaskedMs) {
    static Look read(ResultSet row) throws SQLException {
      String senderAt = row.getString(6);
      return new Look(
          row.getLong(1),
          row.getString(2),
          row.getBoolean(3),
          row.getLong(4),
          senderAt == null
              ? null
              : new Lull(row.getInt(5), senderAt, row.getLong(7), row.getLong(8)),
          row.getLong(9));
    }
  }

  /** The fences up to a position were here at this time. */
  private record Mark(long position, long atMs, Stopwatch age) {}

  /** What is known of one subscription. It has caught up with the fences up to {@code through}. */
  private record Feed(Look look, long through, @Nullable Mark awaited, @Nullable Lull last) {
    Feed next(Look now, long published) {
      Lull lull = now.lull;
      long reached = through;
      Mark mark = awaited;
      if (mark != null && lull != null && shows(lull, mark)) {
        reached = mark.position;
        mark = null;
      }
      if (mark == null && reached < published) {
        mark = new Mark(published, now.atMs, Stopwatch.createStarted());
      }
      return new Feed(now, reached, mark, lull == null ? last : lull);
    }

    private boolean shows(Lull lull, Mark mark) {
      return last != null
          && last.worker == lull.worker
          && last.sentMs < lull.sentMs
          && lull.follows(mark)
          && (last.senderAt.equals(lull.senderAt)
              || (last.follows(mark) && lull.receivedMs - last.receivedMs < look.unaskedMs));
    }

    boolean worthPolling() {
      return look.enabled && awaited != null && awaited.age.elapsed().compareTo(PATIENCE) < 0;
    }
  }

  private final LongSupplier published;
  private volatile Map<Long, Feed> feeds = Map.of();

  CatchUp(LongSupplier published) {
    this.published = published;
  }

  /**
   * Takes the position of each target's newest fence, and throws while a target must wait. One with
   * no rows need not, since no update can reach any. Neither does one whose sweep a subscription
   * needs in order to go on.
   */
  void await(Database.Link link, Map<Target, Long> positions) throws IOException {
    long newest = positions.values().stream().reduce(0L, Math::max);
    Optional<Feed> behind = slowest(link).filter(feed -> feed.through < newest);
    while (behind.isPresent() && behind.get().worthPolling()) {
      Uninterruptibles.sleepUninterruptibly(OpenWriters.POLL);
      behind = slowest(link).filter(feed -> feed.through < newest);
    }
    if (behind.isPresent()) {
      Feed feed = behind.get();
      if (link.acrossTables(sql -> mustWait(sql, positions, feed.through))) {
        throw new IOException((feed.look.enabled ? LAGGING : DISABLED).formatted(feed.look.name));
      }
    }
  }

  /** Sweeps are retried too seldom to see two keepalives that are close together. */
  void follow(Database.Link link) {
    try {
      if (feeds.values().stream().anyMatch(feed -> feed.awaited != null)) {
        var unused = slowest(link);
      }
    } catch (IOException e) {
      LOG.debug("Cannot yet look at the subscriptions: {}", e.getMessage());
    }
  }

  private Optional<Feed> slowest(Database.Link link) throws IOException {
    long position = published.getAsLong();
    List<Look> looks = link.transaction(sql -> sql.list(FEEDS, Look::read));
    return note(looks, position).values().stream()
        .min(Comparator.comparingLong(Feed::through).thenComparing(feed -> feed.look.enabled));
  }

  private synchronized Map<Long, Feed> note(List<Look> looks, long position) {
    Map<Long, Feed> now = new HashMap<>();
    for (Look look : looks) {
      Feed known = feeds.getOrDefault(look.oid, new Feed(look, 0, null, null));
      now.put(look.oid, known.next(look, position));
    }
    feeds = Collections.unmodifiableMap(now);
    return now;
  }

  private static boolean mustWait(Sql sql, Map<Target, Long> positions, long through)
      throws SQLException {
    long stalledBy = sql.number(STALLED_BY);
    Targets targets =
        Targets.of(
            List.copyOf(
                Maps.filterValues(positions, each -> each > through && each != stalledBy)
                    .keySet()));
    OwnedRows left = new OwnedRows(new Claims(), OwnedRows.Scope.LEFT);
    Schema schema = Schema.read(sql);
    sql.followIndexes();
    for (PersonalTable table : schema.tables) {
      String rows = left.select(table, table.name, link -> "1", "true");
      if (!targets.query(sql, ANY_ROW.formatted(rows), row -> true).isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
