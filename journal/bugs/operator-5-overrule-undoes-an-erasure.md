# operator-5 and ops-3: `--overrule` undid an erasure, or erased a subject who had been reopened

## Found by

Two independent testers of the operator's tools; only the headline of the second's find (ops-3) survives. That it erases held subjects was in the manual.

## How it showed

Only the overruled log had ann's erasure and reopening. After the recovery she was at generation 1, and her erased row was served.

## Cause

The merge looked only at whether each log ended in a tombstone. So it also erased again a subject whom the followed log had erased
and reopened, and it ignored holds.

## Fix

`Merge.repeat` appends as many fences as bring each subject to the overruled copy's generation, and none beyond. It stops at a
generation that any source holds, and saves a request that waits for the hold. The requester is kept if a disk knows it.

## Test

`RebuildTest.everySubjectReachesTheOverruledCopysGenerationAndNoneGoesBeyond`, `anOverruledErasureOfAHeldSubjectWaitsForTheHold` and
`RandomSourcesTest`. The mutant `overrule-ignores-holds` removes the check of holds.

## Cost

None.
