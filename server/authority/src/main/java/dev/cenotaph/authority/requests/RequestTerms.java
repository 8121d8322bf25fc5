package dev.cenotaph.authority.requests;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import java.time.Duration;
import java.time.Instant;

/**
 * What an operator says about a request besides its subjects.
 *
 * @param ticket empty for none
 * @param dueAtMs 0 for the default
 * @param batchKey the same in every call of one file, or empty if this call is the only one
 * @param toFollow how many subjects the later calls of that file will bring
 */
public record RequestTerms(String ticket, long dueAtMs, String batchKey, int toFollow) {
  public static final RequestTerms NONE = new RequestTerms("", 0, "", 0);

  private static final int TICKET_CHARS = 128;
  private static final long DEFAULT_DUE_MS = Duration.ofDays(30).toMillis();
  private static final long AT_RISK_MS = Duration.ofDays(7).toMillis();
  private static final long LATEST_MS = Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();

  public RequestTerms {
    checkArgument(
        ticket.length() <= TICKET_CHARS && ticket.chars().noneMatch(Character::isISOControl),
        "A ticket has up to %s characters, and no control character",
        TICKET_CHARS);
    checkArgument(dueAtMs >= 0 && dueAtMs <= LATEST_MS, "The due date is out of range");
    checkArgument(
        batchKey.matches("[!-~]{0,128}"),
        "A batch key has up to 128 ASCII characters, and no space");
    checkArgument(
        toFollow == 0 || (toFollow > 0 && !batchKey.isEmpty()),
        "The number of subjects to follow needs a batch key, and cannot be negative");
  }

  public static long dueAtMs(Intent intent) {
    return intent.getDueAtMs() != 0 ? intent.getDueAtMs() : intent.getAtMs() + DEFAULT_DUE_MS;
  }

  /** Whether a recovery found the fence alone, so that its time is only that of the recovery. */
  public static boolean undated(Intent intent) {
    return intent.getBy().equals(Act.UNKNOWN_AUTHOR) && intent.getRequestedAtMs() == 0;
  }

  /**
   * Like {@link #dueAtMs(Intent)}, but 0 if a recovery has lost the date and nobody has set one.
   */
  public static long knownDueAtMs(Intent intent) {
    return undated(intent) ? intent.getDueAtMs() : dueAtMs(intent);
  }

  /** The date by which it is late: one that it has missed, or else {@link #knownDueAtMs}. */
  public static long deadlineMs(Intent intent) {
    return intent.getMissedDueAtMs() != 0 ? intent.getMissedDueAtMs() : knownDueAtMs(intent);
  }

  public static long deadlineMs(HeldRequest request) {
    return request.getMissedDueAtMs() != 0 ? request.getMissedDueAtMs() : request.getDueAtMs();
  }

  /** Whether a request that is still open is overdue, or soon will be. */
  public static boolean atRisk(long dueAtMs, long nowMs) {
    return atRiskFromMs(dueAtMs) <= nowMs;
  }

  public static long atRiskFromMs(long dueAtMs) {
    return dueAtMs - AT_RISK_MS;
  }
}
