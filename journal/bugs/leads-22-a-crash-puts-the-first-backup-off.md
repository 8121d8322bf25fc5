# A crash puts the first backup off

## Found by

An independent tester who ran leads that had only been read.

## How it showed

The next try came a whole period later.

## Cause

It was timed from the folder's last change, which the draft had made.

## Fix

It is timed from the copy's first start.

## Cost

None.

## Test

`BackupsTest.aFirstBackupThatWasCutShortIsStillDue`.
