package dev.cenotaph.authority.recovery;

import static java.util.stream.Collectors.joining;

import dev.cenotaph.authority.audit.Action;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a recovery took the authority's state from.
 *
 * @param fencesKept the entries of the fence log whose records of intent survived
 * @param fencesRecovered the others, whose requesters are unknown
 * @param notes what the operator should check, a line each
 * @param storesClosed what the operator must do before any store serves
 */
public record Report(
    String stateFrom,
    String auditFrom,
    String fencesFrom,
    long fencesKept,
    long fencesRecovered,
    @Nullable Long backupTakenAtMs,
    List<String> notes,
    @Nullable String storesClosed) {
  private static final int NOTES_AUDITED = 100;
  private static final String GAP =
      "The audit log may have a gap before this recovery: it lacks any event that no surviving disk"
          + " or backup held, and any erasure or reopening that no surviving copy of the fence log held.";
  private static final String CONTROLS =
      "Stores keep no copy of legal holds. Any hold, held request, cancellation or new token that no"
          + " surviving disk or backup has is lost. Erasures are refused until an operator confirms"
          + " the holds, and earlier ones are partial until each store has been scanned again."
          + " A new key signs from now on: keep your old key file.";

  public String summary() {
    return String.format(
        Locale.ROOT,
        "Fences kept from %s and the other sources: %d. Recovered with no requester: %d.%n%s%n%s%s",
        stateFrom,
        fencesKept,
        fencesRecovered,
        GAP,
        CONTROLS,
        Stream.concat(notes.stream(), Stream.ofNullable(storesClosed).map(why -> why + "."))
            .map("%n  %s"::formatted)
            .collect(joining()));
  }

  Action toAction(String by, AuthorityRecovery.Order order) {
    return Action.of("authority_recovered", by)
        .with("state_from", stateFrom)
        .with("audit_from", auditFrom)
        .with("fences_from", fencesFrom)
        .with("fences_kept", fencesKept)
        .with("fences_recovered", fencesRecovered)
        .with(
            "backup_taken_at", backupTakenAtMs == null ? "" : Instant.ofEpochMilli(backupTakenAtMs))
        .with("lost", String.join(",", order.lost()))
        .with("overruled", String.join(",", order.overruled()))
        .with("unread", String.join(",", order.unread()))
        .with("gap", GAP)
        .with("controls", CONTROLS)
        .with("notes", notes.stream().limit(NOTES_AUDITED).collect(joining(" ")));
  }
}
