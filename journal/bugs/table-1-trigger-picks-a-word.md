# A sweep's trigger picked one of its own words by an erased value

## Found by

A review of the limits that the manual admitted.

## How it showed

Deleting Ann's file ran `IF OLD.secret THEN UPDATE tickets SET news = 'vip'`. Her anonymized ticket kept that word, and the erasure completed.

## Cause

The fix of [clerk-1](clerk-1-trigger-copies-a-number.md) took every literal in a trigger for a harmless source.

## Fix

A literal is a source only if the running code and its triggers' conditions use no erased column. Totals, plain inserts and tests of whether a
column has changed do not count as uses. Otherwise the sweep fails, and names the column to accept. A live subject's new row with such a word fails
the sweep too, and is not dropped as a history is. What the rule does not cover is [table-2](table-2-trigger-picks-whether-to-write.md).

## Cost

The rule reads text, so it errs towards refusing. A notice that is sent only for a booked appointment needs `accept`, and so does a trigger that
puts an amount into a variable and also writes a word. Each row that gets a trigger's word costs one more query of the catalogue, which was not measured.

## Wrong guesses

A first form counted every column of an `INSERT ... SELECT` that has a `WHERE`. That refused the notice in `soIsANoticeForALiveSubject`.

## Test

In `CopiedValuesTest`, `soDoesAWordThatIsPickedByOne`, `alsoByTheTriggersOwnCondition` and `aNoticeThatIsPickedByOneIsNotDroppedAsAHistory` failed
without the fix. `alsoByOneInAnotherTable` was written after it. `soIsAWordBesideATotalAndAHistory` has the uses that are spared.
