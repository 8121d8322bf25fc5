# An older snapshot read an erased owner's shared row

## Found by

An independent tester who tried to break the fix of known-10.

## How it showed

A `REPEATABLE READ` report read an erased sender's id and memo after the completion, if an app had locked the row and then updated
it under a savepoint, or updated it while a child row was being inserted.

## Cause

The policy took the row's `xmax` for a transaction id. There it is the number of a group of transactions, which looked like an old
one.

## Fix

The policy no longer asks what became of the row. An older snapshot gets `40001` for a shared row that has an erased owner by the newest fences, unless the row is kept.
`SharedRowGuard` does that together with known-10.

## Test

`UnsharingTest.soDoesOneWhoseRowWasLockedAndUpdatedByTwoTransactions`, and `soDoesOneWhoseRowWasThenDeleted`, whose case was expected to fail before.

## Cost

A `REPEATABLE READ` or `SERIALIZABLE` read that meets such a row fails from the fence's install, a moment before the row is changed. A report that meets none passes, but calls a function
for each row of a table whose rows can be shared, once anyone has been erased since its snapshot. Not measured.

## What failed

The first fix asked `currtid2` for a newer version of the row. One that had also been deleted since has none.
