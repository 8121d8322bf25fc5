# A statement between clearing a link and deleting its parent still freed the row

## Found by

An independent tester of the fixes, before their release.

## How it showed

With any DDL or `SET CONSTRAINTS ALL IMMEDIATE` between the two, Ann's payment outlasted her erasure.

## Cause

Both fired the deferred trigger of [shop-2](shop-2-djangos-set-null-frees-rows.md) early, while the parent was still there.

## Fix

Cleared links are noted in a table of Cenotaph's, with one deferred trigger for the transaction. When that fires, it inserts a probe. A probe
that fires at once shows that this is not the commit, so the trigger defers itself again. No trigger waits on the team's table any more.

## Cost

Each cleared link writes and deletes an unlogged row. After a rewrite in the same transaction, each such row is looked for among its owner's.

## Test

`MovesTest.norThereIfItsTransactionDeletesWhatItLedTo`, which failed without the fix
