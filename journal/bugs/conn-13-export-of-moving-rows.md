# An export skipped or repeated rows that were updated during it

## Found by

An independent tester of the connectors. Only the find's headline survived, so the case below is a reconstruction.

## How it showed

Of 600 rows in a table with no primary key, updated between pages, an export gave 631 or more.

## Cause

Pages resumed at a row's place in the table, which an update changes.

## Fix

The server holds such a table's result between pages, in a cursor (`HeldRows`).

## Test

`AroundTheFenceTest.anExportOfATableWithNoKeyHasEachRowOnceThoughTheyMove`.

## Cost

Such an export fails, and must be started again, if its agent is replaced, it is idle for 10 minutes, or 64 newer ones are open. A row whose primary
key changes during an export counts as one row deleted and another inserted.

## What failed

Nothing that was recorded.
