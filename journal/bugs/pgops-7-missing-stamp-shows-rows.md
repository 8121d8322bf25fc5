# A snapshot from before a table's stamps showed its erased rows

## Found by

An independent tester of the PostgreSQL connector, as operators meet it, on release 0.4.0.

## How it showed

A report on a replica began before a back-fill, and showed Ann's notes after completion. The same happened on the primary after a
change of links, which is pgops-8.

## Cause

The policy took a null stamp for nobody's.

## Fix

It fails with `40001` at such a row, for a mention too.

## Cost

None.

## Test

`HiddenValuesTest.aSnapshotFromBeforeANewLinkDoesNotTakeItsRowsForNobodys`
