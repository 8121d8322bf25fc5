# buckets-15: a purge writes a snapshot on a Redis that keeps none

## Who found it

An independent tester of buckets and the Redis connector.

## What was seen

After a restart of a server with only an append-only file, a purge wrote `dump.rdb`, even with `"snapshot": false`.

## Cause

The server counts the keys that it loads from the append-only file's base as it does those of a snapshot.

## Fix

On such a server, `"snapshot": false` is believed.

## Cost

With `snapshot` unset, a purge still writes one.

## What failed

Ignoring the counter whenever the append-only file is on would be wrong. It can be turned on after a real snapshot was loaded, and that snapshot would keep erased keys past a purge.

## Test

`PurgeTest.aServerThatHasLoadedOnlyItsLogGainsNoSnapshot`.
