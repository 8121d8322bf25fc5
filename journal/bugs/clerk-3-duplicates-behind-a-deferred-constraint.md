# `fill_hidden` and `blank` could write duplicates behind a deferrable constraint

## Found by

A developer who tried a lead.

## How it showed

`fill_hidden` gave two hidden rows one value in a column that was `UNIQUE INITIALLY DEFERRED`, with no error. `attach` took a `blank` that would do the same.

## Cause

The server checks such a constraint by a trigger, and both write with triggers off.

## Fix

`fill_hidden` refuses a column under a deferrable unique or exclusion constraint. A `blank` of one must be null, or contain another column's value.

## Cost

A file with such a `blank` must be corrected. A live row that has a blank's exact text still clashes with it unnoticed, if the constraint is deferrable.

## Test

`KeptLedgerTest.fillingInMakesNoDuplicatesBehindADeferredConstraint` and `norDoesABlank`, which failed without the fix
