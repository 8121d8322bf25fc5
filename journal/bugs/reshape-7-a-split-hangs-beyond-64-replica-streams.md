# A split hangs beyond 64 replica streams

## Found by

An independent tester of splits and moves.

## How it showed

The replicas' children got `Too many replicas` for good.

## Cause

One limit covered the whole node, for streams and seeds alike.

## Fix

Each shard has a limit for each kind of call.

## Cost

A node can have more feeding threads.

## Test

`DamagedSourceTest.replicasThatFollowTakeNoRoomFromASeed`.
