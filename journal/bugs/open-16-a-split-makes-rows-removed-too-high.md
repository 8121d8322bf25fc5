# A split makes rows_removed too high

## Found by

A review of the manual's caveats and of this journal.

## How it showed

It was known from the code, beside [split-2](split-2-old-data-moves-a-first-completion.md).

## Cause

The largest count stood, and the other half still has rows that the owner has since deleted.

## Fix

From level 5 a cut records the fence log's position, and later erasures count only in the owner.

## Cost

A number for each cut in the state.

## Test

`SplitStateTest.rowsThatTheOtherHalfHasYetToDropAreNotCounted`, `SplitStateTest.dataFromBeforeTheSplitLeavesTheDateOfAFirstCompletionAlone`.
