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

## Test

`FailedWritesTest`, which checks the rule and not a full disk. The tester's two scripts use a real one.

## Cost

None.

## What failed

The first fix named this under its cost, and it was a bug.
