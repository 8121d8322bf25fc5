# A sweep dropped a trigger's notice to a live co-owner

## Found by

A developer who tried what [marks-5](marks-5-sweep-drops-a-live-subjects-row.md) had left.

## How it showed

Clearing Ann from a row fired a trigger that inserted "Someone has left" for Bo. The row was lost, with no alert.

## Cause

Nothing could tell such a row from a history of the erased values, so [pgapp-2](pgapp-2-sweep-copies-into-history.md) dropped them all.

## Fix

The row stays if each of its values has another source, by the rule of [clerk-1](clerk-1-trigger-copies-a-number.md).

## Cost

A row with any other value is still dropped. Failing the sweep for it would stop every erasure in a database that has an audit trigger.

## Test

`CopiedValuesTest.soIsOneThatAClearedRowSetsOffThoughItsHistoryIsDropped`, which failed without the fix
