# A sweep dropped the row that a delete's trigger inserted for a live subject

## Found by

An independent tester of the fixes, before their release.

## How it showed

A trigger offered Ann's seat to Bo when her booking went. The offer was lost, with no alert.

## Cause

The first fix of [pgapp-2](pgapp-2-sweep-copies-into-history.md) dropped every insert, and two tests that objected were changed.

## Fix

A delete's triggers are judged as in 0.4.0 again, since the row that they see still names the erased subject. The tests are as
they were.

## Cost

A delete's trigger could copy an erased value into a live subject's new row, until [clerk-1](clerk-1-trigger-copies-a-number.md).

## Test

`SweepTest.aTriggerThatWritesForTheErasedSubjectNeitherStopsTheSweepNorLeavesRows`
