# A follower's backup lacked confirmed writes

## Found by

An independent tester of the operator's tools. Only the headline of the report survives, so it was shown again by a test, and not on real nodes.

## How it showed

The backup held only what the follower's engine had applied.

## Cause

Nothing waited for the primary's end.

## Fix

A follower or replica asks its primary how far that has got, and waits up to 20 s for it. Only a copy that proves to lead answers, and a primary proves
the same to itself. With no such answer for 5 s, the copy backs up what it has, since that may be the last of the shard. The call then fails with 503, and
names that backup and its offset. So a backup that succeeds holds every confirmed write.

## Test

`StoppedShardTest.aFollowersBackupHoldsEveryWriteThatWasConfirmedBefore`, `ReplicaTest.itsBackupHoldsEveryWriteThatWasConfirmedBefore`, and
`itsBackupSucceedsOnlyWithEveryConfirmedWriteThoughItsPrimaryIsSilent` with the mutant `backup-trusts-a-silent-primary`.

## Cost

A copy that is further behind refuses the backup. A scheduled backup of a replica fails while its primary is down.

## What failed

The first fix reported success when the primary was silent. Its marked test asked for a backup with writes that were on no running machine, which no
fix could pass. The new test asks for the failure, and then for the whole backup once the primary is back.
