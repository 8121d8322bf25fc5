# stress-1: putting and deleting one key hangs a shard

## Who found it

An independent tester of heavy but legal use.

## What was seen

After 120,000 puts and deletes of one key, an append log answered no read and completed no erasure, even after a restart. A queue held other subjects up for 17 s.

## Cause

Each waiting delete read all of the key's newer records, so the work was quadratic. At 100,000 waiting deletes the engine loop blocked.

## Fix

A key has one waiting delete, at its highest offset, which covers the earlier ones.

## Cost

None.

## What failed

The tester also proposed to skip newer records unread. That is not needed once the deletes are merged.

## Test

`PendingDeletesTest.aKeysWaitingDeletesAreRemovedAsOne`.
