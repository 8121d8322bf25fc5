package dev.cenotaph.authority.recovery;

import dev.cenotaph.authority.audit.Action;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Where a recovery took the authority's state from.
 *
 * @param fencesKept the entries of the fence log whose records of intent survived
 * @param fencesRecovered the entries after those, whose requesters are unknown
 */
public record Report(
    String stateFrom,
    String auditFrom,
    String fencesFrom,
    long fencesKept,
    long fencesRecovered,
    @Nullable Long backupTakenAtMs) {
  public String summary() {
    return "Fences kept from %s: %d. Recovered from other copies, with no requester: %d.%n%s%n%s"
        .formatted(stateFrom, fencesKept, fencesRecovered, gap(), controls());
  }

  Action toAction(AuthorityRecovery.Order order) {
    return Action.of("authority_recovered", order.by())
        .with("state_from", stateFrom)
        .with("audit_from", auditFrom)
        .with("fences_from", fencesFrom)
        .with("fences_kept", fencesKept)
        .with("fences_recovered", fencesRecovered)
        .with(
            "backup_taken_at", backupTakenAtMs == null ? "" : Instant.ofEpochMilli(backupTakenAtMs))
        .with("lost", String.join(",", order.lost()))
        .with("overruled", String.join(",", order.overruled()))
        .with("gap", gap())
        .with("controls", controls());
  }

  private String controls() {
    return ("Stores keep no copy of legal holds. Any hold, held request, cancellation, pause or new token"
            + " that %s did not have is lost. Erasures are refused until an operator confirms"
            + " the holds, and earlier ones are partial until each store has been scanned again."
            + " A new key signs from now on: keep your old key file.")
        .formatted(stateFrom);
  }

  private String gap() {
    return ("The audit log may have a gap before this recovery: it lacks any event that %s did not"
            + " hold, and any erasure or reopening that no surviving copy of the fence log held.")
        .formatted(auditFrom);
  }
}
