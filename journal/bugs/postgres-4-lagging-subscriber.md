# A lagging subscriber dropped a live owner's row, and stored an erased one's

## Found by

An independent tester of the PostgreSQL connector. This covers postgres-4 and 15.

## How it showed

A shared row that was applied after one owner's erasure was dropped whole. The children of a dropped parent were stored with no owner, under a
complete erasure.

## Cause

The subscriber's judge could only drop a row, and recorded nothing about it. A foreign key was trusted, though a subscriber checks none.

## Fix

From a live owner's row the subscriber takes only the erased owner, as the sweep would have. It records a dropped row's keys. A subscribed table's
foreign keys do not count as enforced.

## Test

`NoHarmTest.aSubscriberDropsAndAuditsAStaleRowAndGoesOn`, which has three more tables.

## Cost

None known.

## What failed

Nothing that was recorded.
