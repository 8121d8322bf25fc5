# A write-off accepted a shard's only holder during a raise

## Found by

An independent tester of the operator's tools. Only the headline of the report survives, so it was shown again by a test, and not on real nodes.

## How it showed

The first node could be written off while the new copies were still empty.

## Cause

The check counted registered copies.

## Fix

A write-off is refused for a node that is a shard's last copy in sync. The check is part of the logged command, so of two at one moment only one passes.

## Test

`WriteOffRouteTest.duringARaiseTheOnlyCopyThatHoldsTheShardCannotBeWrittenOff`, with the mutant `write-off-takes-the-only-holder`, and
`ShardMapTest.twoWriteOffsAtOnceLeaveACopyInSync`.

## Cost

None.

## What failed

The first fix checked just before the command, so two write-offs at one moment could both pass. It also overwrote `WriteOffRouteTest` with a test of its helper, which lost the route's two tests. They are back unchanged, and pass.
