# A crash after a move stopped a shard of three copies

## Found by

An independent tester of the operator's tools.

## How it showed

Three nodes were killed after a rebalance. One copy had lost its log, so its shard waited for `accept-loss`.

## Cause

As [drives-1](drives-1-journal-writes-zeros.md).

## Fix

As [drives-1](drives-1-journal-writes-zeros.md).

## Cost

The same.

## Test

`NodeJournalTest.crashesWhileLogsJoinLeaveAndAreCutChangeNoFrame`.
