# A child's repair prefers its parent's old rows

## Found by

An independent tester of repairs.

## How it showed

Every write since the cut was lost, though a running copy had them.

## Cause

The parent's backup was offered before the other copies were heard, under an offset that its own repair had raised.

## Fix

A repair hears every copy first, and inherits only if none has a record.

## Cost

None.

## Test

`NodeSplitTest.aChildsRepairHearsItsOtherCopiesBeforeItLooksToItsParent`.
