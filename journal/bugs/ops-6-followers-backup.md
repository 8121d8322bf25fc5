# A follower's backup lacked confirmed writes

## Found by

An independent tester of the operator's tools. Only the headline of the report survives, so it was shown again by a test, and not on real nodes.

## How it showed

The backup held only what the follower's engine had applied.

## Cause

Nothing waited for the primary's end.

## Fix

A follower or replica asks its primary how far that has got, and waits up to 20 s for it. If the primary does not answer, it backs up what it has.

## Test

`StoppedShardTest.aFollowersBackupHoldsEveryWriteThatWasConfirmedBefore` and `ReplicaTest.itsBackupHoldsEveryWriteThatWasConfirmedBefore`.

## Cost

A copy that is further behind refuses the backup.

## Still open

With its primary silent, a copy backs up what it has. `ReplicaTest.itsBackupLacksNoConfirmedWriteThoughItsPrimaryIsSilent` is expected to fail. The writes
are on no machine that it can reach, and refusing would forbid a backup just when one is most wanted.
