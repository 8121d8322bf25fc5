# reshape-5: a split's child confirms the ack of its parent's later job

## Who found it

An independent tester of moves and splits.

## What was seen

The ack got 200, and the job was handed out again.

## Cause

In the child's lineage, the parent's epoch seemed to own the gap after the cut, so its later ids looked like finished jobs.

## Fix

An id names an offset only up to its epoch's end. That also covers the gap of a repair.

## Cost

None.

## Test

`JobIdsTest`.
