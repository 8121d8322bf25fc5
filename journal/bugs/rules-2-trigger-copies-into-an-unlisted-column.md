# A sweep's trigger copied an erased value into a column that no rule lists

## Found by

A developer who tried a lead that the fixes for 0.5.0 had left.

## How it showed

Deleting Ann's file put its name into her anonymized ticket's `news`. The sweep went through.

## Cause

The judge guarded only the listed columns of a row that stays.

## Fix

Where a trigger of the team's will run, the sweep first notes the texts that it erases. The judge fails the sweep if an unlisted
column gains one, unless other rows have the same value there. The error names the column and the ways on.

## Cost

Sweeps of a table with such a trigger read each row once more, and always lock it first. A trigger that happens to write an erased
text for another reason holds the erasure up until the team accepts the table. Undoing only that change was rejected, since the old
value may be the erased one.

## What came later

A number or an encoded text was not recognized, so [clerk-1](clerk-1-trigger-copies-a-number.md) replaced this comparison.

## Test

`CopiedValuesTest`
