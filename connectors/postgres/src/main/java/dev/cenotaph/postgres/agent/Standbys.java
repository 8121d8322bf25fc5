package dev.cenotaph.postgres.agent;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.postgres.catalog.Sql;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lets read replicas serve, though they get each fence later than the primary. Only for the thread
 * that installs fences.
 *
 * <ol>
 *   <li>The agent reads a standby's own epoch and clock, and writes a lease for them on the
 *       primary. It follows the fences through the WAL, and no other server can use it.
 *   <li>After new fences, the agent writes a ticket. It reports those fences only once each standby
 *       has replayed the ticket, or its lease has ended.
 *   <li>A standby that missed a ticket gets no lease until it has caught up, so it delays only one
 *       report.
 * </ol>
 */
final class Standbys implements Closeable {
  /** The primary's lease is not renewed during the wait, and must outlast it. */
  private static final double SHARE_OF_THE_LEASE = 0.4;

  /** A server's clock may run at nine tenths of the agent's speed. */
  private static final double DRIFT_ALLOWANCE = 1.12;

  private static final String GRANT = "SELECT setval('cenotaph.standby_lease_' || ?, ?)";
  private static final String NOTE_END =
      """
      SELECT setval(ends, greatest(pg_sequence_last_value(ends), cenotaph.now_ms() + ?))
      FROM CAST('cenotaph.standbys_leased_until_ms' AS regclass) ends""";

  /**
   * A restored database may have the time of another clock, and no standby's lease is this long.
   */
  private static final String INHERITED_MS =
      "SELECT least(30000, coalesce(pg_sequence_last_value('cenotaph.standbys_leased_until_ms'), 0) - cenotaph.now_ms())";

  private static final String NEW_TICKET =
      """
      SELECT setval(ticket, greatest(pg_sequence_last_value(ticket) + 1, cenotaph.now_ms()))
      FROM CAST('cenotaph.standby_ticket' AS regclass) ticket""";

  /** What one standby has been given. */
  private static final class Holder {
    private final StandbyWatch watch;
    private long epoch;
    private long endsAtNanos = System.nanoTime();
    private long owedTicket;

    Holder(String url) {
      watch = new StandbyWatch(url);
    }

    boolean isLeased() {
      return endsAtNanos - System.nanoTime() > 0;
    }

    boolean hasReplayed(long ticket) {
      return watch
          .last()
          .filter(look -> look.epoch() == epoch && look.ticket() >= ticket)
          .isPresent();
    }

    /** Its address may lead to another server now, while the first still has a lease. */
    boolean mayGetALease(StandbyWatch.Look look) {
      return look.ticket() >= owedTicket && (look.epoch() == epoch || !isLeased());
    }
  }

  private final List<Holder> holders;
  private long awaitedThrough = -1;

  Standbys(List<String> urls) {
    holders = urls.stream().map(Holder::new).toList();
  }

  /** For the transaction that gives the primary a lease of {@code left}. */
  void grant(Sql sql, Supplier<Duration> left) throws SQLException {
    for (Holder holder : holders) {
      StandbyWatch.Look look = holder.watch.last().filter(holder::mayGetALease).orElse(null);
      long lengthMs = (long) (left.get().toMillis() * SHARE_OF_THE_LEASE);
      if (look != null && lengthMs > 0) {
        Duration longest = Duration.ofMillis((long) (lengthMs * DRIFT_ALLOWANCE));
        holder.epoch = look.epoch();
        holder.endsAtNanos +=
            Math.max(0, look.heardAtNanos() + longest.toNanos() - holder.endsAtNanos);
        holder.watch.vouchUntil(holder.endsAtNanos, longest);
        sql.run(NOTE_END, longest.toMillis());
        sql.run(GRANT, holders.indexOf(holder), look.epoch() + look.nowMs() + lengthMs);
      }
    }
  }

  void revoke(Sql sql) throws SQLException {
    for (int slot = 0; slot < holders.size(); slot++) {
      sql.run(GRANT, slot, 0L);
    }
  }

  /** Returns once no standby serves without all that the primary has done for this position. */
  void awaitReplay(Database.Link primary, long position) throws IOException {
    if (awaitedThrough < 0) {
      // An earlier agent may have had other standbys.
      long inheritedMs = primary.transaction(sql -> sql.number(INHERITED_MS));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(Math.max(0, inheritedMs)));
    }
    if (position != awaitedThrough && holders.stream().anyMatch(Holder::isLeased)) {
      long ticket = primary.transaction(sql -> sql.number(NEW_TICKET));
      for (Holder holder : holders.stream().filter(Holder::isLeased).toList()) {
        holder.owedTicket = ticket;
        while (holder.isLeased() && !holder.hasReplayed(ticket)) {
          Uninterruptibles.sleepUninterruptibly(OpenWriters.POLL);
        }
      }
    }
    awaitedThrough = position;
  }

  @Override
  public void close() {
    holders.forEach(holder -> holder.watch.close());
  }
}
