# An abandoned split is reported as done

## Found by

An independent tester of splits and moves.

## How it showed

`store split --wait` exited with 0.

## Cause

It waited only until no split was listed.

## Fix

It checks the number of shards afterwards, and `store rebalance --wait` checks that no move is left to plan.

## Cost

None.

## Test

`SplitStoreTest`.
