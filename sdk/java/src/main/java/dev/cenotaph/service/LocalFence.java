package dev.cenotaph.service;

import dev.cenotaph.gate.ServiceGate;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Whether this process may go by its database's guards alone. The trust is in one server and one
 * epoch, and each read and write checks both again.
 */
final class LocalFence {
  /** What the database was before a hub was first asked, and how far its guards must come. */
  private record Asked(Guards.Standing seen, long needs) {}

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

  /** Looks at the database, and has a hub vouch for it if need be. One thread calls this. */
  void look() throws SQLException {
    Guards.Standing now = database.read(tx -> guards.standing(tx, Guards.GUARDED));
    Guards.Standing before = trust;
    if (before != null && now.continues(before) && now.guard() >= before.guard()) {
      trust = now;
      return;
    }
    trust = null;
    if (now.epoch() % 2 == 0 && now.server() != null) {
      Long earlier = asked != null && now.continues(asked.seen) ? asked.needs : null;
      ServiceGate.Vouch word = hubs.vouch(now.epoch(), now.guard(), earlier);
      Long needs = word.needs();
      asked = word.vouched() || needs == null ? null : new Asked(now, needs);
      trust = word.vouched() ? now : null;
    }
  }
}
