# A trigger's word could still be picked by a difference

## Found by

An independent tester of the fixes, before their release.

## How it showed

`CASE WHEN current_date - OLD.born < 6575 THEN 'minor'` was written into an anonymized row, and the erasure completed.

## Cause

The fix of [table-1](table-1-trigger-picks-a-word.md) took every added or subtracted column, and every `sum`, for a total.

## Fix

They are spared only in an assignment that keeps a total, such as `total = total - OLD.amount`.

## Cost

A total of a product, such as `OLD.price * OLD.quantity`, counts as a choice. A word beside it needs `accept`.

## Test

Two new cases of `CopiedValuesTest.soDoesAWordThatIsPickedByOne` failed without the fix.
