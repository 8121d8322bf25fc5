# oath-2: a new reopening let a counted service skip an erasure

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

While the stores were closed, Ann was erased and reopened for the first time. The service was never told to delete her old rows.

## Cause

The first fix of [front-2](front-2-lost-reopening-deletes-counted-rows.md) took every such reopening for a repeat.

## Fix

The wait is waived only for an erasure that had once finished, or on the caller's word.

## Cost

One more option.

## Test

`ClosedStoresTest.aLostReopeningCanBeRepeatedBeforeAnyStoreSweeps`.

It was seen to fail when closed stores waived every wait.
