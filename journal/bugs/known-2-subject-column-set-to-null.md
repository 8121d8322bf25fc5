# A foreign key cleared a subject column, and erasures missed the row

## Found by

The developer who fixed known-2 for joins, by reading.

## How it showed

In a test on a real server: a table is listed by a `subject` column with `ON DELETE SET NULL`, and the app deletes the customer. The
row stays with its text, has no owner, and no fault says so.

## Cause

Only joins have a column in which a row keeps its owner. The manual said that a null subject means nobody, but here no app had said
so.

## Fix

Such a key is a fault, so no erasure completes beside it. The fault names the ways on. Listing the table by `via` over the key keeps
each owner from then on, and that attach looks for the rows that were cleared before.

## Test

`NulledJoinsTest.aSubjectColumnThatAKeyClearsIsAFaultUntilTheTableIsListedByThatJoin` and
`andTheRowsThatItClearedMeanwhileAreFound`.

## Cost

A database with such a key has partial erasures from the upgrade until its file is changed.

## What failed

Treating the column as a join by itself would change who owns rows with no change in the file. It was not built.
