# An authority on old disks serves until a store shows its mark

## Found by

The developer who fixed [core9-4](core9-4-known-rollback-passes-barriers.md).

## How it showed

A primary was down while Ann was erased, and its replica swept her row. The replica stopped, and the authority was put back to before the erasure. The primary started and served her row.

## Cause

Only a store's mark shows that the authority has forgotten something. A node that missed the erasure, or has an empty disk, has no such mark. After a restart of the whole authority, erasures wait for half of the marks, but barriers and look-ups wait for none.

## Fix

[Witness before answering](../witness-before-answering.md). Erasures wait for half of the store nodes, and a restarted authority serves nothing until more than half vouch.

## Test

`UnnoticedOldDisksTest.aNodeThatMissedTheErasureDoesNotServeTheSubject`, and `OldDisksTest.disksThatLackAnErasureServeNobody`.

## Cost

An acknowledgement waits for a sync on the store nodes. After a whole restart, one of two store nodes is not enough.

## What failed

It was first judged impossible. Every running node has just the files that it would have if Ann had never been erased, and must serve in that case. To tell the two apart, barriers would have to wait for every store node's mark, so one dead node would stop all stores after each restart of the authority. Waiting for half would narrow the gap at a smaller cost, but in the test half have answered. That overlooked that erasures can wait for the other half.
