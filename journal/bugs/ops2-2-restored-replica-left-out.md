# A replica that was restored, and then left out of a repair, gave up its rows

## Found by

The developer who fixed the other order of the same steps, which an independent tester of the operator's tools had shown.

## How it showed

The primary lost its disk. The replica was restored, which set its newer rows aside, and the repair went on without it. It then followed the repaired
primary, and no command could reach those rows.

## Cause

The primary judged only the restored data, which it did contain. Following replaced the lineage that tied the set-aside backup to the shard.

## Fix

Such a restore leaves `replaced.json` in the restored data, and a second restore carries it over. While it is there, the replica presents the end of
the set-aside rows to its primary. If the primary has them, the note goes. If not, the replica takes that backup back as its data. It then answers
reads, is not ready, and can be repaired from, like any replica that holds more.

## Test

`RepairTest.aReplicaThatIsRestoredAndThenLeftOutOfARepairGetsItsRowsBack`, with the mutant `restore-leaves-no-note`, and
`aReplicaThatIsRestoredWhileItsPrimaryIsDownFollowsOnceThatHasItsRows`.

## Cost

One more call to the primary after such a restore. If the backup has expired or is damaged by then, the replica logs an error and follows.

## What failed

Nothing else was tried. To refuse the restore would forbid it whenever the primary is merely down.
