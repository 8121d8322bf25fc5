# A `MERGE`'s text was misread, and a stale write passed

## Found by

An independent tester who tried to break the fix of conn6-6.

## How it showed

A job of generation 1 wrote into a reopened subject's row, if its branch had `greatest(cenotaph_generation, seen)`, or an earlier
string was `E'o\'neil'`.

## Cause

The check took any `(column,` for an assignment, and knew no backslash escapes.

## Fix

A list of columns counts only if `=` follows it, and escape strings are skipped whole.

## Test

`ReopeningTest.neitherReadingTheColumnNorAnEscapedQuoteStatesIt`.

## Cost

None.

## What failed

It is still a reading of text and no parser: `f(x, cenotaph_generation = 1)` in the branch that runs passes for an
assignment. `OpenBugsTest.aComparisonInAMergeDoesNotStateAGeneration` shows it, and is expected to fail. No fix was tried.
