# A node's blob shards purged at once, each counted the same free space, and the node halted

## Found by

An independent tester who tried to break the fixes of replicas, purges and the recovery.

## How it showed

With eight shards of 40 MiB and 60 MiB free, two passed the check for room and both filled the disk.

## Cause

[The check](core-7-purge-without-room.md) reserved nothing, and each shard purges on a thread of its own.

## Fix

A copy claims its bytes for the whole process until it ends, and the check counts the others' claims.

The key-value engine's and the append log's checks had the same gap, and Lucene's merge had no check. The tester could not make those fill
the disk. All four now claim through one class, `Room`.

## Test

`twoShardsDoNotCountTheSameRoom` in `CollectorTest` and `CompactorTest`, and `TextIndexTest.aPurgeGivesUpWhileAnotherRewriteHasTheRoom`.

## Cost

A claim counts whole while its copy is being written, so a shard may be refused a little early, and purges at its next try.

## What failed

The first fix covered only blobs.
