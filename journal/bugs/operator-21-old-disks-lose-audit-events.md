# operator-21: old disks lost audit events unnoticed

**Found by** an independent tester of the operator's tools.

**How it showed.** Every authority disk was put back to a snapshot since which only the audit log had grown. The authority served with no alarm, and five refusals and a signed checkpoint were gone.

**Cause.** Only the fence group's commands have marks.

**Fix.** `AuditMarks` makes a mark within half a second of the audit log's growth. A certificate, a report, a checkpoint or an export is handed out only after a mark of its own. [What a mark vouches for](../what-a-mark-vouches-for.md) gives the cost, and what is left.

**Test.** `UnnoticedOldDisksTest.disksThatLackOnlyAuditEventsAreExposed`.
