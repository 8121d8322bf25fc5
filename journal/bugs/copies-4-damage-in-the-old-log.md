# Damage in an old part of the log blocked rebuilds and purges for good

## Found by

An independent tester of the stores' copies. This covers copies-4, copies-6 and copies-10.

## How it showed

With one bad bit in an overwritten blob, a follower fetched it 7,801 times in 45 s and never joined. With one in an old segment, every purge failed.
With a full backup disk, no copy could be rebuilt.

## Cause

Each of the three tried the same step again for ever, though another way existed.

## Fix

A feed that fails twice at one place, or a purge that meets damage, marks the log as damaged there. Followers are then sent a backup, and the node
drops that part once a checkpoint and a new backup cover it. If no backup can be taken, a copy is sent the newest that the log continues.

## Test

`BadDiskTest.aFollowerIsSentABackupInPlaceOfADamagedValue` and `aCopyIsRebuiltFromAnOlderBackupIfNoNewOneCanBeTaken`, and
`RecoveryTest.aPurgeGetsPastADamagedSegmentAndNothingIsLost`. The tester's three scripts pass.

## Cost

After such a drop, the older of the two backups cannot be rolled forward. Each new stream checks its first frame's side files.
