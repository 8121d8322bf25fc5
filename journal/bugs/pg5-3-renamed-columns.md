# A renamed column kept a row's old owner, or hid a reopened subject's rows

## Found by

The fixer of [pg5-1](pg5-1-renamed-join-and-namesake.md), by reading. An independent tester also showed the first case on the real system (conn6-10).
The test written for it then showed the same hiding after any `attach --after`.

## How it showed

- Two joins were renamed and changed places in the file. A row that had been cut loose and joined again stayed in its old owner's export.
- After a subject or join column was renamed, a reopened subject's rows were undated, and so hidden.
- After any `attach --after`, so were the subject's joined rows, and those in tables with no generation column.

## Cause

`attach` knew columns only by their names, so a renamed one was a new link. For joins it guessed by the place in the file. A migration takes the fence
off, and `attach` then took every table for one that had been damaged and might have been written past the fence.

## Fix

Policies, triggers and views follow a renamed column. `attach` stores the names of the columns that they use, in the table's order, and the next one pairs
them with the present names. It then puts the earlier rules under those names before it compares (`Renames`). Generations stay filed under a subject
column's first name. The added column of a join that has really been replaced is cleared when the row gains any link.

Release 0.2.0 stored no such list. The upgrade pairs the names that it did store with the columns' numbers in the parse trees of its policies and views (`format-2-columns.sql`).

After a migration, only those tables are dated again that were damaged before, or in which the transaction's own counters show an insert or update. A rewrite
counts too, where generations are filed under the row's values (`Migration`).

## Test

`RenamedColumnsTest`, of which eight of the first ten cases failed before, and `MigrationTest.aReopenedSubjectsRowsAreUndatedOnlyWhereItMayHaveWrittenThem`.
For the upgrade, `UpgradeGapsTest.aColumnThatWasRenamedBeforeItHidesNoLiveRow` and `norDoRenamedSubjectAndJoinedColumnsWhoseErasedKeysStayKnown`.

## Cost

None on the write path. A column that is renamed in the same step as the fence loses another column is still a new link.

## What failed

Storing the columns' numbers was dropped on paper, since a dump closes the gaps that dropped columns leave. So was a view for each table, which would have made
`DROP TABLE` need `CASCADE`.

## Still open

The rename in the step that loses a column, which has no test.
