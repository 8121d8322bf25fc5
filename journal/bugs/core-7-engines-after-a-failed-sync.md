# Engines carried on after a failed sync

## Found by

An independent tester of the core. Only the headline of the report survives, so it was shown again by a test, and not on real nodes. This covers
core-7 and core-8.

## How it showed

The append log carried on, and a key-value primary stayed ready.

## Cause

A sync that failed during a backup, a purge or RocksDB's own background work counted only as a failure of that work. The append log's next sync
succeeds without the lost pages. RocksDB turns read-only.

## Fix

A failed sync of a live append log segment, a failed write of a RocksDB table file and a failed flush each stop the node. The blob and search engines
already did so for their own files.

## Test

`HaltTest`, with the mutants `append-log-outlives-a-failed-sync` and `rocks-outlives-a-failed-flush`. The faults there are a file that cannot be
created and a channel that fails, not a real disk's.

## Cost

A data disk that filled during a compaction stopped the node, which was [a bug of its own](core-7-purge-without-room.md).

## What failed

RocksDB's `onBackgroundError` looked right, but the Java binding knows only four of its reasons, so it was not used.
