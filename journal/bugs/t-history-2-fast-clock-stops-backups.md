# A clock that was ahead for seconds stopped a copy's backups

## Found by

An independent tester who checked a record of requests under faults.

## How it showed

A node's clock was a year ahead for 15 s. The copy then took no backup and expired none, so an erased value outlasted the retention.

## Cause

The schedule and the expiry went by the dates in the backups.

## Fix

A backup that is dated ahead of both the node's and the authority's clock counts as overdue and expired. The newest stays until the next is taken.

## Cost

None.

## Test

`BackupsTest.backupsThatAFastClockHasDatedAreReplacedOnceItIsPutRight`.
