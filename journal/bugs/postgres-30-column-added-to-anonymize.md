# A column that was added to an anonymize rule stayed in rows anonymized before

## Found by

A lead of an independent tester of the PostgreSQL connector, which we confirmed.

## How it showed

`phone` was added to the rule after Ann's erasure. Her anonymized row kept her number, and showed it.

## Cause

An anonymized row has no link left, so no later sweep finds it.

## Fix

Attach sets the new columns to null in the rows that are marked as anonymized.

## Test

`AroundTheFenceTest.aColumnThatIsAddedToTheRuleIsClearedInRowsThatWereAnonymizedBefore`.

## Cost

Such an attach reads the table under its lock. Columns that were added under release 0.2.0 are not cleared by the upgrade.

## What failed

Nothing that was recorded.
