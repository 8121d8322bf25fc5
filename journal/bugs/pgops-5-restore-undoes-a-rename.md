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

## Rows that an app moves

A restore from before a move gave the rows back to their former owner, even if the later one was erased. The fence now records who received a row and from whom, and the agent dates those records each second. When a receiver is erased,
the authority gets that date. A database from before it stays closed until an administrator calls `cenotaph.accept_lost_moves`. Moves to live subjects close nothing.

Each move costs one more insert. The database keeps a row for each pair of owners until either is erased. A backup is also held if the moved row was made after it, or if it was taken in the second before the move was dated.

A move that is lost before the erasure reaches the database is [proof-1](proof-1-restore-before-the-erasure-loses-a-move.md). A database
that is attached afresh is [ward-1](ward-1-a-new-attach-forgets-lost-moves.md).

Deleting by a record of the moved rows was rejected, since a row need have no key, and a restore can give its key to another.

## Test

`ChangedIdsTest.noAppCanTakeHerRowsOutFromUnderTheIdThatHoldsAndBackupsKnow`.
`GoingBackTest.soDoesOneFromBeforeAMigrationChangedIds`.
`LostMovesTest`, whose first case was an expected failure.
