# brk15-4: `status` hid a known rollback

## Found by

An independent tester who tried to break the fixes of the core and the tools.

## How it showed

The authority was put back and every node restarted. Each of three copies said only that its shard had no primary, so nothing sent the operator to `recover`.

## Cause

`CopyIncarnation.notServing` named the missing primary before the divergence that caused it.

## Fix

A divergence comes first.

## Test

`DivergedCopiesTest`, which failed before the fix.

## Cost

None. `shards` still shows the old authority's map.

## What failed

The first test passed without the fix. It took one such answer from each copy, and now wants it for ten seconds.
