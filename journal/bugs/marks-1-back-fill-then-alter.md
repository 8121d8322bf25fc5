# A migration could not alter a table of referrers after updating it

## Found by

An independent tester of the fixes, before their release.

## How it showed

The manual's own back-fill failed with `55006`.

## Cause

The fix of [pgapp-19](pgapp-19-referrer-before-its-row.md) queued a deferred trigger for every write. The server alters no table
that has one waiting.

## Fix

It is queued only if the row that is pointed at is not there yet.

## Cost

One look-up for each write of a referrer.

## Test

`OrdinaryAppsTest.aMigrationMayAlterAReferrersTableAfterUpdatingIt`
