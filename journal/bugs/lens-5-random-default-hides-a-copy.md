# A column with a random default could be given an erased value

## Found by

An independent tester of the fixes, before their release.

## How it showed

A trigger inserted Ann's handle into Bob's notice, in a column whose default is random. The erasure completed.

## Cause

The check of [clerk-1](clerk-1-trigger-copies-a-number.md) took any value in such a column for its default.

## Fix

It does so only if the trigger's inserts leave that column out.

## Cost

A trigger that builds its statements needs such a column in `accept`.

## Test

`CopiedValuesTest.evenInPlaceOfARandomDefault`, which failed without the fix
