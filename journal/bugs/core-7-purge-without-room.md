# The fix for failed syncs let a purge or a scrub without room kill the node

## Found by

An independent tester who tried to break the fixes of the stores.

## How it showed

With 12 MiB free beside a store of 27 MB, `purge` stopped the node, and again after every start. A scrub did so when only the backup
disk was short. Release 0.2.0 reported the error and served on.

## Cause

The new listener halted for any table file that RocksDB could not write, even a compaction's output, whose inputs are still whole.

## Fix

A compaction that only lacks room no longer halts. Every other failed table file still does.

A tester of the core then showed the same deaths under writes: RocksDB keeps that compaction's error, and fails the next checkpoint's flush with it.
So a purge now looks at the free space before each file, and cancels its compaction unless that file fits with 8 MiB to spare. The same script
showed a blob store's copies filling the disk under its writes, so that store moves no blob unless all of them fit.

## Test

`FailedWritesTest`, which checks the rule and not a full disk. `CompactorTest` gives a purge a figure for the free space, with the mutant
`purge-fills-the-disk`, and so does `CollectorTest`. The testers' scripts use a real one.

## Cost

A purge may give up with up to 136 MiB free. One of RocksDB's own merges that fills the disk still ends the node at its next checkpoint.
The append log does not look first, and deletes its copy as soon as that fails. It passed the script once.

## What failed

The first fix named this under its cost, and it was a bug. The second spared the compaction, and not the flush after it.
