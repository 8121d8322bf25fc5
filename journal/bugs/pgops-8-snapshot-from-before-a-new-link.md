# pgops-8: a transaction from before a change of links shows erased rows

## Who found it

An independent tester of the PostgreSQL connector.

## What was seen

On the primary, such a transaction showed the table's erased rows after completion.

## Cause

It saw the new stamp as null. [pgops-7](pgops-7-missing-stamp-shows-rows.md) has the same cause, and gives the fix and its cost.

## Test

`HiddenValuesTest.aSnapshotFromBeforeANewLinkDoesNotTakeItsRowsForNobodys`.
