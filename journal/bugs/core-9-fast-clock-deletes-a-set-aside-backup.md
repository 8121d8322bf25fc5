# A fast clock deletes a backup that was set aside

## Found by

An independent tester of the core. Only the headline of the report survives, so it was shown again by a test, and not on real nodes.

## How it showed

The time of day leapt past the backup's expiry, and rows that existed nowhere else were deleted.

## Cause

Expiry trusted the time of day.

## Fix

The authority's answer to a start carries its time of day, which the node carries on by its monotonic clock. Such a backup goes only once both that and
the node's own clock have passed its expiry. Its retention is counted from the later of the two.

## Test

`BackupsTest.aSetAsideBackupOutlivesAStartOnAFastClock`, with the mutant `one-clock-expires-a-backup`. `RepairTest.backupsOfRowsThatAPrimaryGaveUpStayUntilTheyExpire` has
the leap.

## Cost

A node keeps such a backup until it has heard from the authority, and too long if either clock was slow at its start. If both are far ahead, nothing
can tell that from a long stop.

## What failed

The first fix trusted the node's own clock at its start.
