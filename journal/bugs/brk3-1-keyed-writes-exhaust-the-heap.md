# brk3-1, brk3-3: keyed writes ran small nodes out of memory, and the documented rate was turned away

## Found by

An independent tester of this round's fixes. Both came with the fix of known-8.

## How it showed

1. With a heap of 256 MiB and 500,000 keys, a backup ended the node with `OutOfMemoryError`. With 384 MiB and three shards of three
   copies, all three nodes died with no fault or command.
2. A steady 4,000 keyed writes a second were turned away after 125 s.

## Cause

1. A save held each key as a message and a string, and then three times as bytes. Also, a shard has room for 500,000 keys whatever
   the heap, their subjects' length and the number of shards.
2. A block is as young as its last key, so one of the blocks did not count towards the two minutes.

## Fix

1. The file is written a block at a time and parsed a key at a time, in the same format. A closed block frees its spare room.
   The tester's three cases pass, in one run each.
2. The table has one more block. The tester's script passes.

The room was then still not bounded in bytes: with 256 MiB, ids of 128 characters and three shards of three copies, all three nodes died.

A key now holds eight bytes that name its subject and generation (`KeyOwners`) in place of the id, so every block has one size. A purge lists the fence log to learn which of those are
erased. A node's tables share a third of its heap. If a shard's share is under 250,000 keys, it turns new ones away and names the heap that it needs, rather than forget any.
A start and a purge read the file as a stream. The file also says whether young keys were dropped, which a purge and a restart used to hide.

## Test

`ManyKeysTest`, `StampFileTest` and `StoredWritesTest.itStillTakesNoneAfterAPurgeAndARestart`. Only the tester's script checks the memory of a real node.

## Cost

`stamps` has version 2. A save encodes the keys three times: for the length, for the checksum, and for the file. Each key costs a SipHash of its subject. A purge of a shard that has keys
reads the fence log twice. None of that was timed. A node with under 96 MiB of heap for each shard takes fewer keyed writes a second than before.

## What failed

These were rejected on paper.

- **Counting the ids' bytes.** With long ids the last 250,000 keys alone take 92 MB on a primary, so the promise about them would have gone.
- **Blocks in mapped files.** Their disk space is freed only by a collection, and a purge could not say when their bytes were gone.
