# Open: a released row keeps its owner if its parent was deleted earlier

## Found by

A copy of `RandomHistoryTest` with more restores, on its seed 30. No restore is needed. It was not shown on a running cluster.

## How it showed

In a table that moves, the app deleted a row's parent, and set the row's link to null in a later transaction. The row stayed in its former owner's export, and would go with their erasure.
The manual says that it becomes nobody's, unless the same transaction deletes the parent.

## Cause

At the commit, `let-go.sql` asks only whether the parent still exists, and not which transaction deleted it.

## Fix

None was tried. The update could note whether the parent had gone before its transaction began. That would also free the rows of a job that clears dangling links, which then no erasure would find, so the rule needs thought first.

## Test

`MovesTest.andThoughAnEarlierTransactionDeletedItsParent`, which is expected to fail.
