# A parent changed its owner and its partition past the guard against that

## Found by

A developer who tried a lead.

## How it showed

One update changed both, and a `BEFORE INSERT` trigger put the new owner's id in lower case. The update was accepted, though no child follows such a move.

## Cause

The judge knew the insert into the new partition by its links, which the trigger had changed.

## Fix

It refuses any insert that comes between such an update's judging and its storing.

## Cost

None.

## Test

`MovesTest.aParentChangesNotBothOwnerAndPartitionThoughATriggerRespellsItsOwner`, which failed without the fix
