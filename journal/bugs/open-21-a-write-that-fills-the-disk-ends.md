# A write that fills the disk ends the node (narrowed)

## Found by

A review of the manual's caveats and of this journal.

## How it showed

A node exited when its log met a full disk.

## Cause

Nothing turned writes away beforehand.

## Fix

An only copy's writes get 429 while a disk lacks room for the node's unflushed log, its next segments and a reserve. On a file system that copies on write, the spool's mark is written and not mapped.

## Cost

Up to 256 MiB of each disk stays unused.

## What failed or is left

A background merge of RocksDB, or another program, can still use up the reserve. The spool's change was not run on such a file system.

## Test

`DiskRoomTest`.

In one run on a real file system with 200 MiB free, the 61st write of 1 MB got 429. The node outlived its next checkpoint, and took writes again once there was room.
