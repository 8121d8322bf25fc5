# A crash after a move lost confirmed writes

## Found by

An independent tester of the operator's tools.

## How it showed

A node of five only copies gave one up, and was killed. About 3,000 confirmed writes were gone.

## Cause

As [drives-1](drives-1-journal-writes-zeros.md).

## Fix

As [drives-1](drives-1-journal-writes-zeros.md).

## Cost

The same.

## Test

`NodeJournalTest.crashesWhileLogsJoinLeaveAndAreCutChangeNoFrame`.
