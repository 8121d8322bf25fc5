# Two stalls around a split

## Found by

A review of moves and splits for 0.4.0.

## How it showed

The cleaning never ended after a loss was accepted on data from before the cut. The authority never became ready if a replica was configured during a split.

## Cause

The repaired log began below the cut. The registration was refused until the split ended, which needed the authority.

## Fix

A repaired log begins beyond the cut. Such a replica is registered once the split has ended. A start also deletes the fences that were copied for a child which never opened.

## Cost

None.

## Test

`NodeSplitTest.theCleaningEndsThoughALossWasAcceptedOnEachSideOfTheCut`, `SplitStoreTest`.
