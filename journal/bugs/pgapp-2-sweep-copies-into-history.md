# A sweep copied an erased owner's columns into a co-owner's audit row

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Clearing Ann from a transfer fired the team's audit trigger, which saved the old row under Bob's id. The erasure completed, and
her IBAN was in Bob's export.

## Cause

The judge guessed which of a trigger's inserts might be copies, and let through any with a live owner.

## Fix

Every personal row that a trigger inserts while a sweep clears columns is dropped. Nothing can tell what a trigger has put in it.

## Cost

Until [clerk-2](clerk-2-notice-for-a-co-owner-is-dropped.md), a trigger could leave no notice for a live subject when a shared row was cleared. The first fix dropped
what a delete's triggers insert too, which was [marks-5](marks-5-sweep-drops-a-live-subjects-row.md).

Only [some of the copies](rules-1-what-0.4.0-left-behind.md) that 0.4.0 has made can be found.

## What else was considered

Clearing shared rows with triggers off would have left the copies that a delete's trigger makes, and stopped running totals.

## Test

`OutcomesTest.aTriggerCopiesNothingIntoALiveCoOwnersHistory`
