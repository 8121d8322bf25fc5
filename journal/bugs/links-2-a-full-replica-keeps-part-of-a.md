# A full replica keeps part of a purged blob

## Found by

An independent tester of full disks and cut links.

## How it showed

300 KiB of it outlasted two purges.

## Cause

A side file was noted only after its write had succeeded.

## Fix

It is noted first.

## Cost

None.

## Test

`ValueFilesTest`.
