package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.Registry.Member;
import dev.cenotaph.authority.state.v1.Verification;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.protocol.v1.BackupRecord;
import dev.cenotaph.protocol.v1.HeldBackup;
import dev.cenotaph.protocol.v1.Leftovers;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Recheck;
import dev.cenotaph.protocol.v1.RestoreRecord;

/** Builds one erasure's history in a store from its nodes' progress and custody records. */
final class ErasureHistories {
  private ErasureHistories() {}

  static Aftermath of(ResponsibleNodes responsible) {
    Member member = responsible.owner();
    long position = responsible.position();
    ProgressTable records = responsible.records();
    NodeState node = responsible.nodes().get(member.number());
    CustodyRecords custody = records.custody();
    NodeCustody kept = node.kept().record();
    Aftermath.Builder out =
        Aftermath.newBuilder()
            .setStore(member.store().getStore())
            .setNode(member.name())
            .addAllLapses(responsible.lapses())
            .setAccount(
                records
                    .inspections()
                    .account(member.number(), position)
                    .setConfirmed(responsible.confirmed()))
            .setPurgedAtMs(responsible.purgedAtMs());
    if (node.progress().contains(position)) {
      Verification first = records.verification(member.number(), position);
      out.setFirstVerifiedAtMs(first.getAtMs()).setFirstVerifiedIncarnation(first.getIncarnation());
    }
    Recheck recheck = custody.recheck(member.number(), position);
    if (recheck.hasResult()) {
      out.setRecheck(recheck);
    }
    for (RestoreRecord restore : custody.restores(member.number())) {
      if (Positions.from(restore.getRewound()).contains(position)) {
        out.addRestores(restore.toBuilder().clearRewound());
      }
    }
    if (responsible.confirmed()
        && Positions.from(kept.getLastPass().getClean()).contains(position)) {
      out.setCleanPatrol(kept.getLastPass().toBuilder().clearClean());
    }
    kept.getBackups().getBackupsList().forEach(backup -> addBackup(out, backup, position));
    return out.build();
  }

  private static void addBackup(Aftermath.Builder out, BackupRecord backup, long position) {
    boolean predates = !Positions.from(backup.getSwept()).contains(position);
    // A backup's own record knows nothing of rows that came back, or were kept, after the first
    // purge.
    long cleansedAtMs = Math.max(backup.getTakenAtMs(), backup.getScrubbedAtMs());
    Leftovers left = out.getAccount().getLeftovers();
    boolean outlived =
        out.getLapsesCount() > 0
            || left.getWithdrawalsCount() > 0
            || left.getRetentionEndedAtMs() != 0;
    boolean mayHoldFind =
        outlived && (out.getPurgedAtMs() == 0 || cleansedAtMs < out.getPurgedAtMs());
    boolean purged =
        !mayHoldFind
            && left.getRetainedCount() == 0
            && Positions.from(backup.getPurged()).contains(position);
    if (predates || !purged) {
      out.addBackups(
          HeldBackup.newBuilder()
              .setId(backup.getId())
              .setTakenAtMs(backup.getTakenAtMs())
              .setExpiresAtMs(backup.getExpiresAtMs())
              .setScrubbedAtMs(purged ? backup.getScrubbedAtMs() : 0)
              .setPredates(predates));
    }
  }
}
