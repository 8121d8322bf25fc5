# A large store's purge could miss its hour

## Found by

It was a caveat in the manual, as was the replica that cannot be written off.

## How it showed

By the pace's arithmetic. No store of that size was run.

## Cause

The first purge after a start began at half time and gently, whatever the store's size.

## Fix

A `Purger` says how many bytes it would write. A large store starts earlier, and its rests never stretch a purge beyond half the deadline. A disk that
cannot rewrite the store twice within the deadline still misses it, and no pace can help that.

A lost replica still cannot be written off. It is its store's only copy of the shard, so the erasure would be complete though nothing in that store
had counted zero, against promise 2. An empty node in its place writes the disk off and confirms, and retiring the replica needs no machine.

## Test

`PurgePaceTest`.

## Cost

With a deadline of an hour, a store of over about 9 GB purges less gently, and one of 90 GB never rests. The effect on writes was not measured.
