# A restore deleted the only good copy of confirmed rows

## Found by

An independent tester of the operator's tools.

## How it showed

With one copy and a bad byte in the log after the newest backup, `restore` exited 0, and 200 of 220 confirmed rows were gone. On a replica that held
more than its repaired primary, it deleted the last copy of those rows.

## Cause

`Restore` swapped the backup in without looking at what it replaced.

## Fix

`RestoreCheck` looks for proof first, for every copy on the node before any is changed. A copy with a log must be able to read it from the backup to
its end, and the data must belong to that log. Otherwise the restore is refused, since the node could not have served from the backup anyway. A
replica asks its primary's copies whether they hold its rows. If none says so, its data becomes a set-aside backup, which scrubs and certificates
cover, and which the replica offers to a later repair.

## Test

`RecoveryTest.restoreKeepsDataThatTheLogCannotBringBack` and `RepairTest.aRestoredReplicaKeepsAndOffersRowsThatItsPrimaryMayLack`. The mutants
`restore-trusts-the-log` and `restore-trusts-the-primary` remove the checks.

## Cost

A restore reads the log since the backup once more, and waits up to 5 s for each frozen copy of a replica's primary. A replica that is restored while
its primary is down keeps one more backup for a retention. Replicas may now call `Inquire`. Time not measured.
