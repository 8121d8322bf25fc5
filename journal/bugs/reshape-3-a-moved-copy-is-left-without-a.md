# A moved copy is left without a backup

## Found by

An independent tester of splits and moves.

## How it showed

The new node crashed during its first backup, and a lost data folder later lost the shard.

## Cause

Only the swap of the seed took that backup, once.

## Fix

A backup is due whenever the log starts above 0 and none leads up to it. See also [the rule on deletions](../proof-before-deleting.md). A child inherits from its parent only if that has a row of it.

## Cost

None.

## Test

`DamagedRowsTest.aLogThatNoBackupLeadsUpToGetsOneAtOnce`.
