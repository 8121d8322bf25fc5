# `attach --after` dropped a co-owner whose subject column it cleared

## Found by

An independent tester of PostgreSQL under a Django app.

## How it showed

The statements set a shared row's `payer` to null. The payer's erasure completed, and `payer_name` stayed.

## Cause

With the fence off, nothing moved the owner from the column into the stamp.

## Fix

The trigger that follows changed ids during those statements now does so.

## Cost

The statements can no longer make a row nobody's by clearing its subject column.

## Test

`ReplacedLinksTest.alsoIfAMigrationClearsItsLinks`, which failed without the fix
