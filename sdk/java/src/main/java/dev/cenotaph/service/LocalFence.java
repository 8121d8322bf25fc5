package dev.cenotaph.service;

import dev.cenotaph.gate.GateException;
import dev.cenotaph.gate.ServiceGate;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Whether this process may go by its database's guards alone. The trust is in one server's process,
 * one epoch, and guards that never go back. Each read and write checks all three again. A hub's no
 * ends the trust, and its silence does not.
 */
final class LocalFence {
  /** Guards follow their erasures within moments, unless no hub sets them on this server. */
  private static final long MOST_BEHIND_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int NO_SUCH_STORE = 404;

  /** What the database was when a hub first said how far its guards must come. */
  private record Asked(Guards.Standing seen, long needs, long atNanos) {}

  private final Database database;
  private final Guards guards;
  private final Hubs hubs;
  private volatile Guards.@Nullable Standing trust;
  private @Nullable Asked asked;

  LocalFence(Database database, Guards guards, Hubs hubs) {
    this.database = database;
    this.guards = guards;
    this.hubs = hubs;
  }

  Guards.@Nullable Standing trust() {
    return trust;
  }

  /** It waits for nothing but the database. One thread calls this. */
  Guards.Look look() throws SQLException {
    Guards.Look look = database.read(guards::look);
    synchronized (this) {
      Guards.Standing before = trust;
      trust = before != null && look.now().continues(before) ? look.now() : null;
    }
    return look;
  }

  /** Has a hub judge what a look has found. One thread calls this. */
  void ask(Guards.Look look) {
    Guards.Standing now = look.now();
    if (now.epoch() % 2 != 0 || now.process() == null) {
      return;
    }
    Asked earlier = asked != null && now.continues(asked.seen) ? asked : null;
    ServiceGate.Vouch word;
    try {
      word = hubs.vouch(now.epoch(), now.guarded(), earlier == null ? null : earlier.needs);
    } catch (GateException e) {
      if (e.status() != NO_SUCH_STORE) {
        throw e;
      }
      word = new ServiceGate.Vouch(false, null, null);
    }
    Long needs = word.needs();
    boolean here = word.server() == null || word.server().equals(look.server());
    asked =
        word.vouched() || needs == null
            ? null
            : new Asked(now, needs, earlier == null ? System.nanoTime() : earlier.atNanos);
    boolean catchingUp = asked != null && System.nanoTime() - asked.atNanos < MOST_BEHIND_NANOS;
    synchronized (this) {
      if (!here || !(word.vouched() || catchingUp)) {
        trust = null;
      } else if (word.vouched() && trust == null) {
        trust = now;
      }
    }
  }
}
