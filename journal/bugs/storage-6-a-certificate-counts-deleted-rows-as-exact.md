# A certificate counts deleted rows as exact

## Found by

An independent tester of the store nodes' core.

## How it showed

It said 50 rows where 2 were left.

## Cause

A follower's tombstone overtook the app's deletes, and the largest count stood.

## Fix

From level 5 a verification records since when its copy had led. The count of the copy that led since before the erasure stands. Without one, the count is exact only if the copies agree.

## Cost

A few bytes for each verification, and more inexact counts around takeovers.

## Test

`MoveLedgerTest.theCountOfTheCopyThatLedStandsAndFollowersAloneMustAgree`.
