# Uploads ended a nearly full node

## Found by

An independent tester of the built-in stores' storage.

## How it showed

Eight apps sent blobs of 60 MiB to a store that had raised `disk_full`. The primary exited, and then its successor.

## Cause

An upload asked for room only after the whole value was staged, and a failed write to a staged file ended the process.

## Fix

Each piece claims its room from `DiskRoom` first, and gets 429 if it would enter the reserve. A disk that fills all the same refuses that value, and ends nothing.

## Cost

None.

## Test

`FullDiskUploadTest`.
