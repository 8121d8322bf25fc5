# Triggers that the manual allows kept erasures partial

## Found by

An independent tester of the fixes, before their release.

## How it showed

Totals of `money` or `interval`, a rounded total, and a rounded time in another zone each failed the sweep. So did a hash of the cleared row
beside `OLD.n + 1`, or under a comment with the word "from".

## Cause

The check of [clerk-1](clerk-1-trigger-copies-a-number.md) knew too few forms of those sources.

## Fix

It knows these too. It passes over comments, and over old values of columns that no rule names.

## Cost

A total that grows by an erased amount, such as returned stock, still needs its column in `accept`.

## Test

`CopiedValuesTest.whatHasAnotherSourceIsWritten`, and `soIsAnythingFromATriggerThatReadsOnlyTheClearedRow`, which failed without the fix
