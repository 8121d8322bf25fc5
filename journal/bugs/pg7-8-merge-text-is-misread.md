# A `MERGE`'s text was misread, and a stale write passed

## Found by

An independent tester who tried to break the fix of conn6-6.

## How it showed

A job of generation 1 wrote into a reopened subject's row, if its branch had `greatest(cenotaph_generation, seen)`, or an earlier
string was `E'o\'neil'`.

The same went for `f(x, cenotaph_generation = 1)`. The developer then found that it went for a function or prepared statement with a space in its name,
and for a stale row of a `MERGE` that had just written a current one.

## Cause

The check read each branch's text with patterns, to see whether it set the column. It was skipped once any write of the transaction had stated the generation.

## Fix

No branch is read. In a `MERGE` with several updates, an unchanged generation counts only if the app itself has called `cenotaph.carry`. The text only says whether
there may be several, and nothing is stripped from it, so a string or a comment can cause a refusal but cannot hide a branch.

## Test

In `ReopeningTest`: `aMergeWithSeveralUpdatesMustCarryIt`, `neitherReadingTheColumnNorAnEscapedQuoteStatesIt` and `oneRowOfAMergeDoesNotStateItForAnother`.

## Cost

For a reopened subject, a `MERGE` that sets the column in each of several updates now needs `cenotaph.carry` too. So does an update in the same text as such a `MERGE`, or as two
plain ones. A warning says so. Each statement that updates a reopened subject's rows pays for the look, unless the app has made that call.

## What failed

The first fix made the patterns more exact, and a comparison after a comma still passed for an assignment.

The first version searched the text at every row, so a reopened subject's update of 4,000 listed rows took 13 s in place of 0.5 (brk12-3, found by an independent tester). A no is now remembered for the
statement, as `ReopeningTest.aBulkUpdatesTextIsSearchedOnce` checks. A comment just after a `THEN` counts as an update, so such a `MERGE` needs `cenotaph.carry` too (brk12-5).
