# Rows that had lost their parent were left by a complete erasure

## Found by

The project's own journal and manual.

## How it showed

A customer moved house, or the app deleted or truncated a parent row. The old address and the parent's children had no owner, and stayed through the
erasure.

## Cause

Ownership was worked out from the present joins alone.

## Fix

When a key leaves its last row in the parent, and rows remain under it, `cenotaph.former` records its holder. That claim stands until someone else
takes the key, and hides, exports and sweeps as any other does.

Still open: a parent's partition that is dropped or detached, under a join with no foreign key. No trigger runs then, and an event trigger learns
which table it was only once its rows are gone. The patrol raises an alert for the rows that are left.

Also open: a row whose own join column is set to null, as by `ON DELETE SET NULL`. It has no key left, so its owner would have to be filed under the row's
identity, and every policy and sweep would need that as a new kind of link. There was no time for it. No alert names such rows.

## Test

`OwnerlessRowsTest.theAddressesThatACustomerHasLeftStayTheirs`, `soDoTheRowsOfAParentThatTheAppHasDeleted`, `orHasTruncated` and
`untilSomeoneElseTakesTheKey`. `OpenBugsTest.rowsWhoseParentsPartitionIsDroppedAreStillErased` and
`aRowWhoseJoinColumnIsSetToNullIsStillErased` are expected to fail.

## Cost

A delete or a change of key in a parent looks for rows under the key, and `TRUNCATE` does so for every row. Rows that lost their parent before the
upgrade still have no owner, and still raise the patrol's alert.

## What failed

The first fix missed `TRUNCATE`, which also freed an erased subject's hidden rows. The test of the patrol's alert used a customer's old address, which
now has an owner. It uses rows that never had one.
