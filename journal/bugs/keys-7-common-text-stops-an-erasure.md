# A trigger's own words stopped an erasure

## Found by

An independent tester of the fixes, before their release.

## How it showed

A trigger wrote "Card removed" into an anonymized row. The sweep failed, because the deleted row had the kind `card`.

## Cause

The fix of [rules-2](rules-2-trigger-copies-into-an-unlisted-column.md) took every text of a deleted row for its subject's.

## Fix

A text does not count if a live row has it in the same column, among the first 1,000 rows of that table or partition.

## Cost

Each batch reads those rows. A copy of a personal text that one of them shares is not found. A rare kind can still hold an erasure up
until the table is accepted.

## What came later

[clerk-1](clerk-1-trigger-copies-a-number.md) replaced the comparison, and with it these costs. A trigger's own words now always pass.

## Test

`CopiedValuesTest.whatHasAnotherSourceIsWritten`
