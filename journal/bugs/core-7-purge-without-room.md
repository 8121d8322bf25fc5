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
showed a blob store's copies filling the disk under its writes, so that store moves no blob unless all of them fit. The append log looks before each write
of its copy, and before it writes the indexes.

## Test

`FailedWritesTest`, which checks the rule and not a full disk. `CompactorTest` gives a purge a figure for the free space, with the mutant
`purge-fills-the-disk`, and so do `CollectorTest` and `AppendLogEngineTest`, with `log-purge-fills-the-disk`. The testers' scripts use a real one.
A second reader took out the exception for a compaction, the look before each table file, the log's look and the shared check in `Room`, and saw each of the four tests fail.

## Cost

A purge may give up with up to 136 MiB free. One of RocksDB's own merges that fills the disk still ends the node at its next checkpoint.
That is a full disk in ordinary running, which ends a node at its next log write too. By reading, it breaks no promise: the merge's inputs stay whole,
and the log still holds what was not flushed, so it costs what a kill does.

## What failed

The first fix named this under its cost, and it was a bug. The second spared the compaction, and not the flush after it.
