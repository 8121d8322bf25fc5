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

## Ids that a migration changes

`attach --after` now notes when it changed ids, and the agent counts that among the rules. A database from before it stays closed until it is attached, and the fault says to repeat the migration.

## What is still open

An app can pass rows to another subject by `moves`. A restore from before that gives them back to their former owner, even if the later one is erased. Such a row has only what it
had before the move.

A fix remains to be tried. The agent could record outside the database that a move has happened, before it confirms an erasure. A database from before that would then stay closed, as it does
for `attach --after`. Deleting by a record of the moved rows was rejected, since a row need have no key, and a restore can give its key to another.

## Test

`ChangedIdsTest.noAppCanTakeHerRowsOutFromUnderTheIdThatHoldsAndBackupsKnow`.
`GoingBackTest.soDoesOneFromBeforeAMigrationChangedIds`.
`BeyondTheFenceTest.aRestoreFromBeforeRowsChangedHandsDoesNotUndoTheirErasure` is expected to fail.
