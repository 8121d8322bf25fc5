# An advanced sequence left its step

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

A shard that gave out 3, 19 and 35 went on with 1051, which is another shard's key.

## Cause

The margin was not a multiple of the increment.

## Fix

A sequence advances by whole steps.

## Cost

None.

## Test

That of [wal-1](wal-1-short-loss-gives-keys-out-again.md)
