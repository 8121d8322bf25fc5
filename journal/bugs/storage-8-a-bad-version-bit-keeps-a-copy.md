# A bad version bit keeps a copy from starting

## Found by

An independent tester of the store nodes' core.

## How it showed

The node exited at each start, and blamed the release.

## Cause

An unknown version was no damage.

## Fix

It is damage now, since the log's history has a checksum and a known format.

## Cost

A later format of the segments must raise that of the history.

## Test

`WriteLogTest.aBadVersionInAnOldSegmentLeavesTheRestOfTheLog`.
