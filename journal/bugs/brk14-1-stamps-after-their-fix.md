# The fix of joined rows' dates misdated others

This covers brk14-1, 2 and 3, which the fix of pg9-1 to 6 caused.

## Found by

An independent tester who tried to break that fix.

## How it showed

- brk14-1: a function updated a row and inserted its next version. The new row got the old stamp, and a recheck anonymized it.
- brk14-2: a kept row was moved to a new partition by the app's own columns, and was never anonymized.
- brk14-3: a co-owner got `CE001` for renumbering the joint account under `ON UPDATE CASCADE`, while a payment was kept.

## Cause

The note by which an insert is known for the second half of a move did not name the row. A copy that leaves out the stamp gets the default, which had become the present.
A foreign key's action counted as leaving the key.

## Fix

That note has the primary key, or the row's id and anonymized columns if there is none. A sweep notes each kept row that it leaves under its primary key (`KeptShares`), which outlasts the stamp.
A kept row that follows its parent to a new key keeps its stamp, and the share is recorded under that key too.

## Test

`StampsTest.theNextVersionOfAnUpdatedRowIsANewRow` and `aKeptRowIsStillOwedAfterARenumberingOrAReload`, which failed before the fix. The tester's three scripts pass unchanged.

## Cost

One entry of `cenotaph.key` for each kept row under a shared key, written in the sweep's first batch. Until the erasure completes, a new row with such a row's primary key and join key is taken for it.
Deleting the parent under `ON DELETE SET NULL` still gets `CE001` while the row is kept.

## Still open

A table with no primary key has nothing to note a row by. `StampsTest.evenWithNoPrimaryKey` is expected to fail. A copy that is made before the agent has looked at the erasure is not noted either.
