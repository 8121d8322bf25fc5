# An only copy that lost its log swept a reopened subject's rows

## Found by

An independent tester of the core suspected it from the code, and a developer reproduced it on a real cluster.

## How it showed

Ann was erased, reopened and written again. The authority was put back to before the reopening, and her store's only copy lost its log and spool folders. It started before another store showed its mark. After the recovery and `accept-loss`, Ann was live with none of her 5 rows, and there was no alert.

## Cause

The node's fences and its mark were in the lost folders. The authority said that the data's progress did not fit its fence log, and the node only dropped that progress. It then swept every generation of a subject whose tombstone seemed to stand.

## Fix

If a built-in store's progress fits neither its own fence log nor that of an authority that was never recovered, the node stays `diverged` and sweeps nothing. It goes on by itself after a recovery.

It is open in two cases. Once an authority has been recovered, such progress may be [from a history that was given up](ops-1-reused-ids-inherit-progress.md), and must be swept. To tell the two apart, a built-in store's progress would have to name its era. And a reopening enters the progress up to several seconds late, so data that stopped sooner shows nothing.

## Test

`UnnoticedOldDisksTest.anOnlyCopyWithNothingButItsDataKeepsAReopenedSubjectsRows`. What is open has `alsoIfTheAuthorityWasOnceRecovered`, which is marked as expected to fail.

## Cost

A node that is given another cluster's data folder can be `diverged` too, until that folder is emptied.

## What failed

A sweep that stops at the tombstone's generation was not built, because it [leaves the same rows to the patrol](core9-3-rebuilt-copy-sweeps-reopened-rows.md). A row of a later generation could stop the node instead, but so would one that was planted behind the gate.
