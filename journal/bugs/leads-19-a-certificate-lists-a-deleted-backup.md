# A certificate lists a deleted backup

## Found by

An independent tester who ran leads that had only been read.

## How it showed

After a repair it listed one backup twice, and then after its deletion.

## Cause

The written-off copy's last list was kept, though its successor had the folder.

## Fix

From level 5 a backup that a copy reports leaves the lists of its place's lost disks.

## Cost

None.

## Test

`MoveLedgerTest.aBackupThatOutlivesItsCopysLogIsListedOnceAndOnlyWhileItExists`.
