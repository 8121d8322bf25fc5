# A split replica always says that it follows

## Found by

An independent tester of splits and moves.

## How it showed

The metric was 1 with the primary stopped.

## Cause

The sum of several copies dropped the reason and the lag.

## Fix

It gives any copy's reason, and the largest lag.

## Cost

None.

## Test

`NodeSplitTest.aReplicaIsReadyForASplitOnlyWhileItFollows`.
