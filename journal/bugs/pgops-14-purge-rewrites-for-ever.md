# With a WAL archive, a purge rewrote every table again and again

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

There were 11 rewrites in 75 s, and the purge never ended.

## Cause

It required its last WAL segment to be gone at the very next checkpoint, and each retry began from the start.

## Fix

It waits and checkpoints until that segment has gone. A retry goes on from there.

## Cost

A few more checkpoints.

## Test

`OperatingTest.aPurgeWaitsForItsLastWalSegmentAndRewritesNoTableTwice`.
