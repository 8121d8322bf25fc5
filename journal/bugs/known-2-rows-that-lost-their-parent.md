# Rows that had lost their parent were left by a complete erasure

## Found by

The project's own journal and manual. An independent tester of the connectors showed the nulled column and the dropped partition
after the first fix.

## How it showed

A customer moved house, or the app deleted or truncated a parent row, or dropped its partition, or `ON DELETE SET NULL` cleared a
child's join column. The old address and the children had no owner, and stayed through the erasure.

## Cause

Ownership was worked out from the present joins alone.

## Fix

When a key leaves its last row in the parent, and rows remain under it, `cenotaph.former` records its holder. That claim stands
until someone else takes the key, and hides, exports and sweeps as any other does.

A row whose join column is set to null has no key left. Where a foreign key can do that, the table gains `cenotaph_loose`. The
update puts a random key there and files the row's owners as its former holders. The column is one more join, to a table with no
rows, so policies, sweeps and retention needed no new case (`LooseRows`). Such a key that is added later is a fault until `attach`.

A partition that is dropped or detached runs no trigger, and an event trigger is told which it was only once its rows are gone. So
the event trigger at the statement's start goes by the names in its text, and notes those partitions' holders. If a partition goes
unnoted, as with no event trigger, the agent reads the tables that joined it, and ownerless rows there are a fault.

A table can take no columns if its triggers copy whole rows or the file says so. `attach` refuses a new join there that a key can set to null. A join that is
attached already is a fault, so that an upgrade still opens the database.

Whenever an attached join has had such a key and no added column, the next `attach` looks for null join columns, and they are a fault until they are deleted
or accepted. At first it looked only if someone had been erased, so a later erasure completed without them. It also missed a table that had lost the added
column, and a row with a second owner that should have been anonymized.

## Test

`OwnerlessRowsTest.theAddressesThatACustomerHasLeftStayTheirs`, `soDoTheRowsOfAParentThatTheAppHasDeleted`, `orHasTruncated` and
`untilSomeoneElseTakesTheKey`, and `LostParentsTest`, whose first cases were expected to fail before this fix.
`NulledJoinsTest` has the refusal and the faults. All eight of its cases failed before the last fix.

## Cost

A delete or a change of key in a parent looks for rows under the key, and `TRUNCATE` or dropping a partition does so for every row.

A table with `cenotaph_loose` is judged as one with two links. `attach` indexes the column only up to 8 MB, and `doctor` asks for
the index above that. Rows that lost their parent before the upgrade still have no owner. Null join
columns under such a key are a fault at the upgrade, or when the key is added, even in rows that never had an owner. None of this was measured.

## What failed

The first fix missed `TRUNCATE`, which also freed an erased subject's hidden rows. The test of the patrol's alert used a customer's
old address, which now has an owner. It uses rows that never had one.

For nulled rows I first designed a hidden subject column. Every sweep would have had to search it, so it needed an index, and
building one keeps a large table locked. Refusing to drop a partition that has rows would have stopped ordinary retention jobs.

For a table with no added column, filing owners under the primary key was dropped on paper. Not every table has one, and a restore or a
truncation would hand a row's owner to the next row with that key.

## Before the upgrade

Release 0.2.0 kept no record of such rows' owners, so nothing can give them back. The upgrade now searches each joined table that no foreign key guards, and rows whose key leads nowhere are a fault
until they are deleted, given a parent or accepted. So no erasure completes beside them. A database with guests' rows has partial erasures until it accepts their table.

`UpgradeGapsTest.aRowThatLostItsParentBeforeItIsErasedOrIsAFault` and `thatFaultEndsOnceTheRowsAreDeletedOwnedOrAccepted` failed before. Rows whose parent is still there, with a null subject, are
nobody's, as they were under 0.2.0.
