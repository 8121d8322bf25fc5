# Django's `SET_NULL` freed rows from their owner's erasure

## Found by

An independent tester of PostgreSQL under a Django app.

## How it showed

Payments had `moves`. The app deleted Ann's card, and Ann was then erased. The erasure completed, and her payments stayed.

## Cause

Django sends its own `UPDATE ... SET card_id = NULL` before the delete. In a table that moves, the judge took that for a move to nobody.

## Fix

The judge always keeps the stamp of a cleared link. At the commit, a trigger makes the row nobody's if what the link led to is still there.
For a subject column, that is the row which its foreign key refers to.

## Cost

A row that is given up is written twice, and any `CE006` for it comes at the commit. One that also changes its partition keeps its owner.
A subject column with no foreign key leads to no row, so clearing it still frees the row. Rows that were freed before the fix stay nobody's.

## What else was considered

Never letting go is simpler. But the manual of 0.4.0 says that such an update frees a row, and an erasure would then delete a seat or a device
that its subject had given back.

## Test

`MovesTest.norThereIfItsTransactionDeletesWhatItLedTo`, which failed without the fix
