# A write-off accepted a shard's only holder during a raise

## Found by

An independent tester of the operator's tools. Only the headline of the report survives, so it was shown again by a test, and not on real nodes.

## How it showed

The first node could be written off while the new copies were still empty.

## Cause

The check counted registered copies.

## Fix

The route refuses a node that is a shard's last copy in sync.

## Test

`WriteOffRouteTest.duringARaiseTheOnlyCopyThatHoldsTheShardCannotBeWrittenOff`, with the mutant `write-off-takes-the-only-holder`.

## Cost

The check is made just before the command and is no part of it, so two write-offs at one moment can both pass. A written-off disk is still wiped only
once others hold its writes.

## What failed

The first fix overwrote `WriteOffRouteTest` with a test of its helper, which lost the route's two tests. They are back unchanged, and pass.
