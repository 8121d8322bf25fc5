# A restore from before a rename brought an erased person back

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

Ann was renamed after the backup, and erased under her new id. Her rows showed again under the old one.

## Cause

A rename was recorded nowhere.

## Fix

`cenotaph.rename` is refused. See [pgapp-7](pgapp-7-rename-escapes-a-hold.md).

## Cost

See there.

## What is still open

Rows can still pass to another subject, by `moves` or by `attach --after`. A restore from before that gives them back to their former owner,
even if the later one is erased. A fix needs a record outside the database of which rows moved, and none was tried.

## Test

`ChangedIdsTest.noAppCanTakeHerRowsOutFromUnderTheIdThatHoldsAndBackupsKnow`.
`BeyondTheFenceTest.aRestoreFromBeforeRowsChangedHandsDoesNotUndoTheirErasure` is expected to fail.
