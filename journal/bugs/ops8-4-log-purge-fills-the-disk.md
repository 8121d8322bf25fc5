# A purge of the write logs filled the disk and ended the node

## Found by

An independent tester who tried to break the fix of core-7.

## How it showed

A node with six shards and 20 MiB free purged while writes arrived. Each shard copied a log segment at once, a write found no space, and the node halted. No confirmed write was lost.

## Cause

Only the four engines claimed room for a rewrite.

## Fix

The copy of a segment claims room in the same way, so a purge that does not fit fails, says why, and is tried again.

## Test

`WriteLogTest.aPurgeWaitsForTheRoomThatAnotherShardHasClaimed`, and the tester's script.

## Cost

A purge needs room for a whole segment, even if little of it is in use.

## What failed

The first two fixes of the kind looked for rewrites in the engines alone.
