# A promoted Redis was certified purged by its predecessor's purge

## Found by

An independent tester of the Redis connector, agents and leases.

## How it showed

After a purge and a failover, `purge --wait` succeeded, and the new primary's append-only file held the erased value.

## Cause

The mark of the last purge was a field of the fences, and was replicated to servers whose files had not been rewritten.

## Fix

The mark is written to the server's own files only, with `redis.set_repl`. A claim drops it if the server has been a replica or its data has gone back.
The field has a new name, so marks of earlier releases are dropped, and every Redis store is purged again after the upgrade.

## Test

The first three cases of `PurgeTest`.

## Cost

One more purge after each failover, and after the upgrade.

## What failed

Dropping the mark whenever the run id changes would break the contract that it survives a restart.
