# After a switchover, a reopened customer could not have her own id

## Found by

An independent tester of the failover fixes, before their release.

## How it showed

The newest customer was erased before it, and got `CE004` once reopened.

## Cause

Her id was in the range that the fix of [wal-5](wal-5-key-fetched-while-closed.md) refuses.

## Fix

A reopened subject's own id is never refused.

## Cost

None.

## Test

`FailoverTest.aReopenedSubjectMayHaveTheirOwnSkippedId`
