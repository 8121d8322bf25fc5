# A rebuilt copy swept a reopened subject's rows

## Found by

An independent tester of the core.

## How it showed

Ann was erased, reopened and written again. The authority was put back to before the reopening, and a follower on an empty disk was rebuilt from its primary's backup. After the recovery it was in sync, and had none of her 5 rows.

## Cause

A replayed record waits for the fences that it was judged by, but a fetched backup did not. The new copy had the tombstone and not the reopening, so it swept every generation.

## Fix

A backup that is sent to a copy or replica names how many fences its sender holds, and the receiver takes none of it until it has as many. A diverged node neither sends nor takes one.

## Test

`ReseedTest.aCopyTakesNoBackupUntilItHasItsPrimarysFences`, and the tester's script.

## Cost

A rebuild waits up to 2 s for its fences, and otherwise begins again.

## What failed

Two other fixes were weighed and not built. A sweep that stops at the tombstone's generation leaves the same rows to the patrol. And the backup's own progress cannot show the gap, because a reopening is saved there seconds late.
