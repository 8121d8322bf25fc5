# A failed flush or sync of a scrub's copy halted the node

## Found by

An independent tester who was trying to break the fix of core-7. The flushes and syncs were found by reading.

## How it showed

A scrub on a backup disk with too little room ended a node whose data and log were sound.

## Cause

Every engine ended the process after a failed flush or sync, whichever folder it had open.

## Fix

All five such places go through `ScratchCopy`. In a scrub's folder the failure spoils the copy instead, even if no caller waited for that write. The scrub
fails, the copy is deleted, and the backup stays as it was. Its answer was a bare 500, and now names the disk's error, as does a backup's.

## Test

`HaltTest.theSameFailuresInAScratchCopyOnlySpoilIt`, with the mutant `scratch-copy-halts`. It has the key-value engine and the append log. No test fails a sync
of the blob or search engine. `RoutingTest.aScrubOrBackupWithoutRoomSaysSo` has the answer.

## Cost

None.

## What failed

The first fix spared only a compaction that lacked room.
