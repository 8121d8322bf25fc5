# A child's repair says that no copy has a row

## Found by

An independent tester of repairs.

## How it showed

The advice would have emptied a shard whose third copy was whole.

## Cause

As for [mend-2](mend-2-a-childs-repair-prefers-its-parents-old.md).

## Fix

The same.

## Cost

None.

## Test

`NodeSplitTest.aChildsRepairHearsItsOtherCopiesBeforeItLooksToItsParent`.
