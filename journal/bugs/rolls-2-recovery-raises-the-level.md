# A recovery in the middle of an upgrade raised the feature level

## Found by

An independent tester of mixed releases.

## How it showed

A cluster at level 4 lost its authority disks. After `recover` it was at level 5, and its nodes of 0.4.0 exited.

## Cause

A state with no level counts as the newest. So a recovery from the stores alone did not set level 4, and an authority that was started empty took level 5 and told every node.

## Fix

A recovery compares with the saved level, and counts a node that has a mark but names no level as 4. It leaves out unused disks whose level is above the cluster's.
Until it is cleared, an authority at which no node has started tells its level only to store nodes that have none and can run at it.

## Cost

A new cluster's authority nodes save their level a moment later.

## Test

`EmptyStartTest.neitherAnEmptyStartNorAnEmptyDiskRaisesTheLevel`.
