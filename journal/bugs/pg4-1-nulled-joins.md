# The fix for nulled join columns missed a fence that came meanwhile, and rows with two links

## Found by

An independent tester who tried to break the fixes of [known-2](known-2-rows-that-lost-their-parent.md) and
[known-20](known-20-long-transaction-delays-erasures.md). This covers pg4-1 and pg4-3.

## How it showed

An app deleted a customer's orders while she was being erased, and a note outlasted the complete erasure. With no race, a ticket
that also had a staff owner kept her name, and a trade of two customers went with the erasure of one.

## Cause

The trigger asked twice whether the owner was live, and filed nobody if the fence came in between. It also acted only when a row
lost its last link.

## Fix

Each join that a key can set to null has a column of its own. Its owners are filed in the step that has judged them live, whatever
has happened since, and the write is then judged as usual.

## Test

`LostParentsTest.evenIfItsOwnersFenceArrivesMeanwhile`, `eachOfItsJoinsKeepsItsOwnOwner` and
`andIsAnonymizedForItThoughTheRowHasAnother`.

## Cost

One more column for each further such join.

## What failed

One column for all joins cannot say whose claim to end when one of them is set again. I had left rows with a second owner out on
purpose, thinking only of an owner who leaves a row.
