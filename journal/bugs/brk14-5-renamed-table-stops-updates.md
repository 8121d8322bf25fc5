# brk14-5: renaming one table stopped changes of owner in another

## Found by

An independent tester who tried to break the fixes of the PostgreSQL connector.

## How it showed

Between the rename and the next `attach`, an update of a subject column in an unrelated table got `42P01`.

## Cause

The fix of pg9-15 looks the old id up in other tables, by their names.

## Fix

If one cannot be read, the subject may still have a row there, so the keys stay with the old id.

## Test

`StrandedKeysTest.aRowChangesHandsWhileAnotherTableIsRenamed`, which fails without the handler.

## Cost

A subtransaction for each row that changes its subject in a table that others join.

## What failed

Nothing.
