# A copy that moves back stays unregistered

## Found by

An independent tester who checked recorded histories.

## How it showed

The node exited with a false reason, or confirmed no erasure.

## Cause

A node that missed both moves kept running the earlier copy.

## Fix

A superseded or unregistered copy asks for a ruling, and starts again if no process has started as the present copy.

## Cost

It keeps its files, so the earlier copy's disk stays named until the shard next leaves.

## What failed or is left

The first try took incarnation 0 for unstarted. A copy that returns to a place inherits a number, and the script still failed.

## Test

`NodeMovesTest.aCopyWhoseShardLeftAndCameBackUnseenStartsAgainOnItsFiles`, `MoveLedgerTest.aLateReportOfAnEarlierCopySaysNothingOfOneThatCameBack`.
