# Impossible: a repair while the authority is down

## Found by

An independent tester who tried to break the fixes of replicas, purges and the recovery.

## How it showed

`accept-loss` exits with 4 while the authority is down, and changes nothing. The manual said that it works then.

## Cause

A repair must not pass over a copy that holds more, as [it once did](operator-6-repair-skips-later-replica.md), and must say which
confirmed writes are lost. Only the authority knows which replicas there are and how far the log went.

## Fix

None is possible without giving that up. To the node, a cluster that gained a replica while the node was down looks the same as one
that did not, and its own record of the log's end is what it has lost. A repaired node could not serve before the authority is back
either, so waiting costs only the repair's own time. The manual now says so.

## Test

None.

## Cost

The promise is narrower than it was.

## What failed

Nothing was built.
