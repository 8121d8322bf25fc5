# A split hides a diverged replica's rows

## Found by

An independent tester of splits and moves.

## How it showed

The split stayed in `cutting`, where it cannot be abandoned.

## Cause

A replica reported `preparing` done if its gate served.

## Fix

It must follow its primary too.

## Cost

None.

## Test

`NodeSplitTest.aReplicaIsReadyForASplitOnlyWhileItFollows`.
