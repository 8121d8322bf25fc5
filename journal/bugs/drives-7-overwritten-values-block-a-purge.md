# A purge asked for room for overwritten values

## Found by

An independent tester of the built-in stores' storage.

## How it showed

A search store of 5 MB had overwritten its rows 80 times. With 300 MiB free, every purge failed for want of 381 MiB.

## Cause

The purge claimed the size of the borrowed segments, and not that of the values which it would move.

## Fix

It adds up the live values first, and claims that.

## Cost

One more pass over the table, which reads no value.

## What failed or is left

Only a purge gives borrowed segments back. They take 2 GiB at most.

## Test

`BorrowingKeyValueTest.aPurgeNeedsNoRoomForOverwrittenValues`.
