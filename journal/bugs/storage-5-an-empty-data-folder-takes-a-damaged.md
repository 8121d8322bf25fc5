# An empty data folder takes a damaged backup

## Found by

An independent tester of the store nodes' core.

## How it showed

The node was ready, and a confirmed row gave 500.

## Cause

The restore at a start skipped the check that the command makes.

## Fix

A start tries each backup that the log continues, and then a whole log. An only copy takes a damaged backup last, with an alert.

## Cost

Such a start reads the backup.

## What failed or is left

To refuse the last backup too would have left only `accept-loss`, which drops the sound log after it.

## Test

`DamagedRowsTest.anEmptyDataFolderPassesOverADamagedBackup`.
