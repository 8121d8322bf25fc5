# A fast clock deletes a backup that was set aside (partly open)

## Found by

An independent tester of the core. Only the headline of the report survives, so it was shown again by a test, and not on real nodes.

## How it showed

The time of day leapt past the backup's expiry, and rows that existed nowhere else were deleted.

## Cause

Expiry trusted the time of day.

## Fix

While a node runs, such a backup goes only once the monotonic clock agrees.

**Open:** a node that starts on a fast clock still deletes it. By itself it cannot tell that from a long stop, after which the backup must go. The
authority's time would tell them apart, but no reply to a node carries it yet.

## Test

`RepairTest.backupsOfRowsThatAPrimaryGaveUpStayUntilTheyExpire` has the leap. `BackupsTest.aSetAsideBackupOutlivesAStartOnAFastClock` is expected to
fail.

## Cost

A node that starts on a slow clock keeps such a backup too long, until it restarts.
