# core-1: the Raft log, the fence log and the spool trusted what a failed sync left in memory

## Found by

An independent tester of the core. Only the headline survives. The store's own logs have a file of their own.

## How it showed

A sync fails and the node stops. Linux keeps the pages for reading but marks them clean, so the restarted node finds a whole tail, and
its own sync writes nothing. After a power loss there is a hole, with confirmed records behind it. It was shown again on a model of
the page cache, and not on a failing disk.

## Cause

Each start only synced the tail that it found.

## Fix

Each start writes that tail again first, with `Disk.File.rewrite`: Raft's open segment, the fence log's last segment, a `RecordFile`'s last
record, and the witnessed marks. The fence log syncs a segment when it fills, so that no earlier one is in doubt, and after a failed
sync it fails every later one. A purge used to try again, and succeed.

## Test

`FailedSyncTest` and `CrashedLogTest.aWholeLogIsWrittenAgainBeforeItIsTrusted`, with the three mutants `*-trusts-the-page-cache`. The
marks have no test of their own.

## Cost

A start writes one segment of each of those logs again, and the fence log syncs once more every 262,144 fences. Neither was timed.
