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

The policy also asks `currtid2` whether the row has a newer version, which goes by the latest snapshot.

## Test

`UnsharingTest.soDoesOneWhoseRowWasLockedAndUpdatedByTwoTransactions`.

## Cost

One more look at each row that has been locked or changed, for `REPEATABLE READ` and `SERIALIZABLE` reads of tables whose rows can
be shared. Not measured.

## What failed

Still open: such a row that has also been deleted since has no newer version, and is missed. `OpenBugsTest.anOlderSnapshotDoesNotReadASharedRowThatWasLockedUpdatedAndDeleted`
shows it, and is expected to fail. No fix was tried.
