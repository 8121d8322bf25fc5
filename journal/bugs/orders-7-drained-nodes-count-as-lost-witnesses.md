# A recovery from before some drains closed the stores for nothing

## Who found it

`MovedCopiesTest`, in a whole CI run.

## What was seen

Every store node had been replaced since the backup. After `restore`, no store served until `hold confirm`, though all were running with their marks.

## Cause

The fix of vouch-1 asked whether most of the nodes that the backup knew still had their marks. A drained node counted as a lost witness.

## Fix

If the backup knows a node that the configuration has dropped, the configured nodes must vouch instead.

## Cost

A spare node then counts as silent, so several of them can still close the stores.

## What failed

Adding `hold confirm` to the test would have hidden an outage after ordinary replacements. No independent tester has tried this fix.

## Test

`MovedCopiesTest.anOnlyCopyAndItsReplicaMoveAndOutliveARecoveryFromAnOlderBackup`, which is unchanged.
