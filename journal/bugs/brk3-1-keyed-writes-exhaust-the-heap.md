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

## Test

`ManyKeysTest`. It checks that the file is unchanged, and the rate. Only the tester's script checks the memory that a save takes.

## Cost

A save encodes the keys three times: for the length, for the checksum, and for the file. That was not timed.

## What failed

The room is still not bounded in bytes, for lack of time. With 256 MiB, ids of 128 characters and three shards of three copies, all three
nodes still died. `ManyKeysTest.theKeysOfFourShardsFitASmallHeap` is expected to fail. A start and a purge still read the file whole.

A fix needs one budget in bytes for all of a node's tables, and must settle what becomes of the last 250,000 keys when they do not fit.
