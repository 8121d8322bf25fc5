# A subscriber's own trigger stopped its subscription

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

The trigger's insert into a personal table failed with `23502`, for ever.

## Cause

Every write of the apply worker was taken for one that the publisher had stamped.

## Fix

`UnjudgedRows` stamps such a row with the generation that the subscription has got to. Judging it was rejected: a lagging row of an erased
subject would be refused, and stop the subscription again.

## Cost

A row that is written after a reopening, but before the publisher's marker of the erasure, counts as an erased one.

## Test

`SubscriberTest.itsOwnTriggerMayWriteItsOwnTableEvenForAnErasedSubject`.
