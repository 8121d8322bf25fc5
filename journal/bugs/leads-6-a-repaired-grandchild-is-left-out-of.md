# A repaired grandchild is left out of erasures

## Found by

An independent tester who ran leads that had only been read.

## How it showed

Shard 3 of 4 had data from before both splits, and an erasure of shard 0's subject completed without it.

## Cause

Only the two halves of each split answered, and not their descendants.

## Fix

From level 5, once data from before a split has come back, every descendant answers until the next parting.

## Cost

Those erasures wait for more copies.

## Test

`SplitStateTest.aGrandchildOnDataFromBeforeBothSplitsAnswersForEverySubject`.
