# A damaged backup replaced sound data, and a restore gave up a replica's rows

## Found by

An independent tester of the operator's tools, who was trying to break an earlier fix. This covers ops2-1 and ops2-2, which operator-2's fix had left.

## How it showed

With one bad bit in the backup, `restore` exited 0 and deleted the only sound copy of a row. So did `accept-loss` for a damaged replica. A replica
that held more than its repaired primary was restored, followed it, and no command could reach its rows.

## Cause

The checks read markers and the log, and never the rows. A primary that answered without the rows counted as one that was down.

## Fix

Whatever is to replace data is opened and read whole first. A restore then refuses. A repair refuses unless `--from` names that copy, and then sets
its own data aside. A rebuild goes on, and sets its own data aside. A replica [refuses a damaged seed](ops3-5-replica-takes-a-damaged-seed.md). A replica is not restored if its primary has gone on without its rows.

A replica that is restored while its primary is down has [its own file](ops2-2-restored-replica-left-out.md).

## Test

`DamagedSourceTest`, `RecoveryTest.restoreKeepsDataThatADamagedBackupWouldReplace` and each engine's `aSnapshotWithADamagedFileOfRowsFailsItsCheck`,
with the mutant `damaged-backup-replaces-data`.

The tester's scripts pass, except the repair's variant, which waits for a repair with no `--from` to succeed. A copy of it that expects the refusal and then
names the primary passes.

## Cost

One more read of the whole backup, unless a rebuilt copy was empty. Time not measured.
