# A repair that lost nothing stranded the replica

## Found by

An independent tester of the operator's tools.

## How it showed

A primary began an epoch with no write in it, lost its log, and was repaired with every write. Its replica stopped following.

## Cause

The replica named its position by the primary's newest epoch, which the repaired lineage lacked.

## Fix

It names the epoch that wrote its last record.

## Cost

None.

## Test

`ReplicaMendingTest.itFollowsARepairThatLostOnlyAnEpochWithNoWrite`.
