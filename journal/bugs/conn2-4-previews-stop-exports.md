# One preview beside a large Redis made every export fail

## Found by

An independent tester of the fix for [agents-3](agents-3-export-of-large-redis.md).

## How it showed

With a million keys, a dry run of 40 ids returned after 5 s. Exports then got 503 for over half a minute.

## Cause

Each count was a pass over the whole database, and ran on after its caller had left, on the four threads that exports use too.

## Fix

Counts have two threads of their own, and those that wait share one call of the verifier (`SharedCounts`). A call that fails is halved, so one subject fails no other.

## Test

`RedisCountsTest`.

## Cost

A count can wait for a slow one that shares its call. A count whose caller has left is still made, but with up to 511 others.
