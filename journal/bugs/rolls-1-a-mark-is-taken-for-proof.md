# A stranger's erasure wiped a column in a live customer's row

## Found by

An independent tester of upgrades, before the release of 0.5.0. It covers rolls-1 and rolls-8.

## How it showed

Bob's loan had been marked by 0.4.0 when a mention was cleared, under a rule that had since changed. After the upgrade it lost its
IBAN (rolls-1). An anonymized chat got a new member and a new topic, and lost that topic once the member had left (rolls-8).

## Cause

The fix of [pgapp-11](pgapp-11-trigger-refills-a-column.md) cleared every marked row that had an empty link. Neither shows that
the value is an erased subject's.

## Fix

A sweep clears on the mark alone only a row that has no owner. The judge drops the mark from a row that has all its owners again.
The upgrade refuses while a marked row has a listed value, and unmarks such rows if the team accepts the table.

## Cost

What 0.4.0 left by pgapp-11 now takes a step by hand, and the count no longer checks the cleared columns of shared rows.

## Test

`OutcomesTest.aStrangersSweepLeavesWhatLiveOwnersWroteInARowThatWasOnceAnonymized` and
`UpgradeTest.theTeamDecidesOnAValueInARowThatFormat4HasMarked`
