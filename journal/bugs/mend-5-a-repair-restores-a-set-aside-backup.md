# A repair restores a set-aside backup

## Found by

An independent tester of repairs.

## How it showed

A whole copy was replaced by an empty backup of an abandoned repair.

## Cause

Backups that were set aside counted as sources.

## Fix

They no longer do.

## Cost

None.

## Test

`RepairTest.aBackupThatWasSetAsideIsNoSourceHoweverHighItsOffset`.
