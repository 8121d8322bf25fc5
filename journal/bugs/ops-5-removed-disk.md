# A disk that was removed was never named on certificates

## Found by

An independent tester of the operator's tools. Only the headline of the report survives, so it was shown again by a test, and not on real nodes.

## How it showed

The node started on the bare mount point under its old id, so the disk was not written off.

## Cause

Only folders that were on another file system now were asked for the id.

## Fix

The log's `disk.json` says which folders were apart, and each must still have the id.

## Test

`DiskIdTest.replacingOnlyTheDataDiskGivesANewId`.

## Cost

`disk.json` has format 2. A disk that was removed before the upgrade stays unnamed.
