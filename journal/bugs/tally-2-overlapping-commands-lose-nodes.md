# Two commands at once lost one's nodes from the cluster's files

## Found by

An independent tester of the core, in a recorded history.

## How it showed

`store copies` and `node add` overlapped, and both succeeded. `cluster.json` lacked one command's nodes, so a primary that was killed could not be started again.

## Cause

Each command read the files, and later rewrote them whole. Nothing ordered the two. `init`, `archive`, `webhook`, `authority add` and `remove`, `store add`, `store retire` and `node drain` had the same flaw.

## Fix

Each of them locks `edit.lock` in the cluster's folder before it reads. It lets go before a long wait, so that `authority remove` can still end an addition.

## Cost

Such commands take turns. One that waits says so.

## Test

`OverlappingCommandsTest`, which failed without the lock.
