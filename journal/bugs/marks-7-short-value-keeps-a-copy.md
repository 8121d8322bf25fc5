# A short blanked value left the erased name in a trigger's copy

## Found by

An independent tester of the fixes, before their release.

## How it showed

For a user in SE, the store confirmed while a `tsvector` still held her name.

## Cause

The [trial update](open-8-copy-of-a-blanked-column.md) gave that column the word "erased". The sweep found "se" in it, took that
for a new copy, and kept the old value.

## Fix

An erased value that is part of a blank's own text is not searched for.

## Cost

None.

## Test

`OutcomesTest.aTriggersCopyOfABlankedColumnGoesAndNoNewOneIsMade`
