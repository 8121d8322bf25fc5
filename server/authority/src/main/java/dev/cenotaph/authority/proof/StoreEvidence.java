package dev.cenotaph.authority.proof;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.stores.StoreStatus;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Account;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.protocol.v1.HeldBackup;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.protocol.v1.Leftovers;
import dev.cenotaph.protocol.v1.Recheck;
import dev.cenotaph.protocol.v1.RestoreRecord;
import dev.cenotaph.protocol.v1.StoreProgress;
import dev.cenotaph.protocol.v1.Testimony;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a certificate says of one store.
 *
 * @param countExact false if {@code rowsRemoved} is only a lower bound
 * @param verified null unless the store has confirmed zero behind its fence, and has not withdrawn
 *     that
 * @param purgedAt when the last of its copies in service had purged
 * @param coverage null if the store names no tables
 */
record StoreEvidence(
    String status,
    String level,
    long rowsRemoved,
    boolean countExact,
    @Nullable Verified verified,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Counted sealed,
    @Nullable Counted counted,
    @Nullable Attested attested,
    @Nullable Retired retired,
    @Nullable String purgedAt,
    @Nullable String lastCleanPatrolAt,
    @Nullable Rechecked lastRecheck,
    List<Restore> restoresSurvived,
    List<Lapsed> lapses,
    List<Backup> backups,
    InspectionEvidence.@Nullable Coverage coverage,
    @Nullable String retentionEndedAt,
    List<InspectionEvidence.OtherSubject> otherSubjects,
    List<InspectionEvidence.Withdrawn> withdrawals,
    List<Copy> copies) {
  static final String CONFIRMED = "confirmed";
  static final String UNCONFIRMED = "retired_unconfirmed";

  /** The verifier's own count of the subject's raw rows, beneath the read filter. */
  private static final String METHOD = "independent_raw_count";

  record Verified(@Nullable String at, long rows, String method, String node, long incarnation) {}

  /**
   * One node's disk.
   *
   * @param status {@code confirmed}, {@code written_off}, {@code retired_unconfirmed}, {@code
   *     retained}, {@code moved} for one whose files were deleted, or {@code joining} for a new
   *     copy that will sweep before it serves
   * @param verified null unless the copy itself counted zero, and has not withdrawn that
   */
  record Copy(
      String node,
      int shard,
      String status,
      long rowsRemoved,
      @Nullable Verified verified,
      @Nullable String purgedAt,
      @Nullable String lastCleanPatrolAt,
      @Nullable String writtenOffAt) {}

  /**
   * A count in a store that does not hide erased rows. It is not {@link Verified}, which older
   * readers trust.
   */
  record Counted(@Nullable String at, long rows) {}

  /** {@code by} is null if the store gave the reference itself. */
  record Attested(@Nullable String at, String reference, @Nullable String by) {}

  record Retired(@Nullable String at, String by) {}

  record Rechecked(@Nullable String at, long rows, long incarnation) {}

  record Restore(
      @Nullable String noticedAt,
      @Nullable String verifiedAgainAt,
      long incarnation,
      String node) {}

  record Lapsed(
      @Nullable String foundAt,
      String foundBy,
      long rows,
      @Nullable String verifiedAgainAt,
      String node) {}

  /** Nobody has counted a backup's rows, so none is ever called clean. */
  record Backup(
      String id,
      @Nullable String takenAt,
      @Nullable String expiresAt,
      boolean predatesErasure,
      @Nullable String scrubbedAt,
      String node) {}

  static StoreEvidence of(StoreStatus store, StoreProgress progress, Aftermath since) {
    Account account = since.getAccount();
    Leftovers left = account.getLeftovers();
    StoreStatus.Decision retired = store.retired();
    Recheck recheck = since.getRecheck();
    boolean fenced = progress.getLevel().equals(StoreLevel.FENCED.text());
    Testimony said = progress.getTestimony();
    String status = status(since);
    if (!fenced && status.equals(CONFIRMED)) {
      status = said.getNotChecked() ? "not_checked" : progress.getLevel();
    }
    String confirmedAt = Calls.time(progress.getVerifiedAtMs());
    return new StoreEvidence(
        status,
        progress.getLevel(),
        progress.getRowsRemoved(),
        progress.getCountExact() && since.getLapsesCount() == 0,
        fenced ? verified(since) : null,
        status.equals(StoreLevel.SEALED.text()) ? new Counted(confirmedAt, 0) : null,
        status.equals(StoreLevel.COUNTED.text()) ? new Counted(confirmedAt, 0) : null,
        status.equals(StoreLevel.ATTESTED.text())
            ? new Attested(
                confirmedAt, said.getReference(), Strings.emptyToNull(said.getAttestedBy()))
            : null,
        retired == null ? null : new Retired(Calls.time(retired.atMs()), retired.by()),
        Calls.time(since.getPurgedAtMs()),
        Calls.time(since.getCleanPatrol().getEndedAtMs()),
        // A recheck may not count kept rows, so one made while rows were kept does not prove zero.
        // One that found rows preceded the confirmation that stands, whatever the clocks say.
        recheck.hasResult()
                && recheck.getAtMs() >= progress.getVerifiedAtMs()
                && recheck.getResult().getRows() + recheck.getResult().getRowsKept() == 0
                && left.getRetainedCount() == 0
                && recheck.getAtMs() >= left.getRetentionEndedAtMs()
                && recheck.getResult().getError().isEmpty()
            ? new Rechecked(
                Calls.time(recheck.getAtMs()),
                recheck.getResult().getRows(),
                recheck.getIncarnation())
            : null,
        Lists.transform(since.getRestoresList(), StoreEvidence::restore),
        Lists.transform(since.getLapsesList(), StoreEvidence::lapse),
        Lists.transform(since.getBackupsList(), StoreEvidence::backup),
        InspectionEvidence.coverage(account),
        Calls.time(left.getRetentionEndedAtMs()),
        InspectionEvidence.otherSubjects(account),
        InspectionEvidence.withdrawals(account),
        fenced ? Lists.transform(since.getCopiesList(), StoreEvidence::copy) : List.of());
  }

  private static String status(Aftermath since) {
    if (!since.getAccount().getConfirmed() || isLapsed(since)) {
      return UNCONFIRMED;
    }
    return since.getAccount().getLeftovers().getRetainedCount() == 0 ? CONFIRMED : "retained";
  }

  private static @Nullable Verified verified(Aftermath since) {
    if (!status(since).equals(CONFIRMED)) {
      return null;
    }
    Leftovers left = since.getAccount().getLeftovers();
    boolean keptOnce = left.getRetentionEndedAtMs() != 0;
    return new Verified(
        Calls.time(keptOnce ? left.getRetentionEndedAtMs() : since.getFirstVerifiedAtMs()),
        0,
        METHOD,
        since.getNode(),
        keptOnce ? left.getRetentionEndedIncarnation() : since.getFirstVerifiedIncarnation());
  }

  private static Copy copy(Aftermath copy) {
    String status = status(copy);
    if (copy.getWrittenOffAtMs() != 0) {
      status = "written_off";
    } else if (copy.getDeletedAtMs() != 0) {
      status = "moved";
    } else if (copy.getExempt() && status.equals(UNCONFIRMED)) {
      status = "joining";
    }
    return new Copy(
        copy.getNode(),
        copy.getShard(),
        status,
        copy.getRowsRemoved(),
        verified(copy),
        Calls.time(copy.getPurgedAtMs() == 0 ? copy.getDeletedAtMs() : copy.getPurgedAtMs()),
        Calls.time(copy.getCleanPatrol().getEndedAtMs()),
        Calls.time(copy.getWrittenOffAtMs()));
  }

  private static boolean isLapsed(Aftermath since) {
    return since.getLapsesList().stream()
        .anyMatch(lapse -> lapse.getVerifiedAgainAtMs() == 0 && lapse.getWrittenOffAtMs() == 0);
  }

  private static Restore restore(RestoreRecord restore) {
    return new Restore(
        Calls.time(restore.getNoticedAtMs()),
        Calls.time(restore.getPassedAtMs()),
        restore.getIncarnation(),
        restore.getNode());
  }

  private static Lapsed lapse(Lapse lapse) {
    return new Lapsed(
        Calls.time(lapse.getFoundAtMs()),
        lapse.getFinder().name().toLowerCase(Locale.ROOT),
        lapse.getRows(),
        Calls.time(lapse.getVerifiedAgainAtMs()),
        lapse.getNode());
  }

  private static Backup backup(HeldBackup backup) {
    return new Backup(
        backup.getId(),
        Calls.time(backup.getTakenAtMs()),
        Calls.time(backup.getExpiresAtMs()),
        backup.getPredates(),
        Calls.time(backup.getScrubbedAtMs()),
        backup.getNode());
  }
}
