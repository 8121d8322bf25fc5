# A swept key still passed to another subject in three ways

## Found by

An independent tester of the fixes to PostgreSQL, before their release.

## How it showed

Bob's row took Ann's key if it came before its parent, began as nobody's, or had its key updated. Her late write was then stored as his.

## Cause

The fix of [shop-1](shop-1-reset-sequence-reuses-a-key.md) refused only an insert that already had another owner.

## Fix

The key is refused unless the row is known to be that subject's, or is the anonymized row itself. An update of the key is checked as an insert is.

## Cost

Each update of such a table compares its keys once more.

## Test

`FailoverTest.aSweptKeyGoesToNobodyElseAfterAToolHasSetItsSequenceBack` and `norToARowThatComesBeforeItsParent`.

The first was seen to fail without the check of an update, and without that of a row of nobody's. It passed without the check of a row that comes before its parent, so the second was added, which fails then.
