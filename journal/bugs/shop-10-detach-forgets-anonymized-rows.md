# `detach` forgot which rows were anonymized, and did not say so

## Found by

An independent tester of PostgreSQL under a Django app.

## How it showed

After a `detach` with no `--force` and a new `attach`, a late update put an erased name back into an anonymized bill.

## Cause

`detach` drops the marks, and objected only to losing owners.

## Fix

It objects if any row has the mark, and then needs `--force`.

## Cost

A detach after such an erasure needs `--force`. A forced one still forgets, as it forgets owners.

## Test

`OwnedColumnsTest.aDetachThatWouldForgetWhichWereClearedIsObjectedTo`, which failed without the fix
