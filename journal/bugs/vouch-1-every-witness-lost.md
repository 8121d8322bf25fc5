# A recovery that had lost every witness left the stores open

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

The ledger was down when Ann was erased. The authority and the other store were then lost. After the restore, the ledger served Ann before any `hold confirm`.

## Cause

The first fix of open-3 closed the stores only if most nodes were lost. Half of the nodes, or one small store, can be all the witnesses.

## Fix

A recovery uses the restart's own rule, `Quorums.vouch`.

## Cost

In a cluster of two stores, a recovery without one of them serves nothing until `hold confirm`.

## Test

`LostFactsTest.theyAreClosedTooIfOnlyAStoreThatMissedTheErasureSurvives`.
