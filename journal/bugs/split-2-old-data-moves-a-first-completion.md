# split-2: data from before a split moves the date of a first completion

This bug is fixed.

## What was seen

In a random run with splits, moves and old data folders, `first_completed_at` changed for 26 of 1,787 erasures. In the two that were looked at, it became 9 and 41 ms later.
The manual says that it keeps the first date. No row was affected.

## Cause

When a copy starts on data from before a split, `SplitLedger.started` forgets when the halves parted. Both then answer for every erasure since the split, which is right.
But `ResponsibleCopies.firstAsked` works out the first completion from the same set of copies. The other half's confirmation now counts, though the erasure had not waited for it.
The date moves to that confirmation, so it moves further if that half was down.

The state now keeps each parting that old data undoes, so that the first completion goes by the copies that answered at the time.

## Test

`SplitStateTest.dataFromBeforeTheSplitLeavesTheDateOfAFirstCompletionAlone` fails without the fix.
