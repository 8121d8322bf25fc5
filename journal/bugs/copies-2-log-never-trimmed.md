# The log of large blobs was never trimmed, or was held by a stuck replica

## Found by

An independent tester of the stores' copies. This covers copies-2 and copies-9.

## How it showed

With one live blob of 32 MiB, the log kept 2,211 MiB. With a replica whose disk hung while it fetched a backup, it kept all 1,700 MiB that were
written.

## Cause

A segment ended by its own bytes, and side files go only with their segment. A backup that was being sent stayed pinned with no deadline, and the log
was trimmed only to the oldest backup.

## Fix

Side files count towards a segment's end. A displaced backup holds the log only for a copy that is being rebuilt, and a transfer that takes nothing
for two minutes ends.

## Test

`RecoveryTest.aLogOfLargeValuesIsTrimmedToo` and `aBackupThatAReplicaIsSlowToFetchDoesNotHoldTheLogBack`. The two minutes have no test. The tester's
scripts pass, with logs of 1,248 and 1,270 MiB.

## Cost

A very slow replica may have to fetch a second backup.
