# A repair from a live backup stores repeats twice

## Found by

An independent tester who ran leads that had only been read.

## How it showed

Up to 300 of 28,900 keyed jobs were stored twice.

## Cause

A backup took its keys before its rows.

## Fix

A backup of a queue or an append log notes the stamps that come meanwhile, and keeps those up to its newest row.

## Cost

Under stamped writes, the snapshot is opened once to find that row.

## What failed or is left

Data that is kept after a crash can still be ahead of its keys, if RocksDB flushed by itself.

## Test

`LiveSnapshotTest.itRemembersJustTheWritesWhoseRowsItHas`.
