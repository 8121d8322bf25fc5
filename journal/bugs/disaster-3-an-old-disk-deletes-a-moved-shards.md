# An old disk deletes a moved shard's last rows

## Found by

An independent tester of backup and recovery.

## How it showed

Both nodes were put back to before a move. The old one deleted its files while the new one was empty.

## Cause

The ruling to delete followed from the record of the move alone.

## Fix

See [the rule on deletions](../proof-before-deleting.md). The files stay, certificates name their disk, and `accept-loss` fetches them.

## Cost

Rows that the shard has gone on without stay until an operator deletes them.

## Test

`NodeMovesTest.aCopyIsKeptAndNamedUntilItsSuccessorHasItsRows`, `SalvageTest`, `MoveLedgerTest.aDeletedCopyWhoseFilesComeBackIsNamedUntilTheyAreGone`.
