# A reloaded table undid moves unseen

## Found by

An independent tester of PostgreSQL.

## How it showed

A table was emptied and loaded from an older dump. Two orders showed as their guests' under complete erasures.

## Cause

Only a change of the whole database counted as a restore, and a swept key was checked only for a row with no link.

## Fix

In a table that moves, a swept key is refused under another subject. A load by `pg_restore` counts as a loss of moves.

## Cost

See [the rule for servers that lag](../postgres-servers-that-lag.md).

## Test

`UnlinkedRowsTest.aRowDoesNotComeBackAsItsFormerOwners` and `LostMovesTest.aTableThatIsLoadedAgainMayHaveLostItsMoves`
