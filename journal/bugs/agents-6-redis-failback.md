# Redis served erased rows after a failback or a reload

## Found by

An independent tester of the Redis connector, agents and leases.

## How it showed

A primary followed a replica that was behind, and was promoted again within a lease. It served an erased value for 1.9 s, and accepted a stale
write. `DEBUG RELOAD` after a takeover did the same for 6.6 s.

## Cause

The lease was tied to the run id, which no load of data changes, so it came back with the old fences. Only the agent that had seen the newer data could tell.

## Fix

Each change of the fences also writes their serial number to `cenotaph:fences:seal` with `SETRANGE`, which leaves a string in the raw encoding.
Any load gives it another encoding, since it is [an integer](conn2-1-seal-on-newer-redis.md). Every script checks the encoding and the number, so the cache closes in the first call
after a full sync, a reload or a `RESTORE`, with no agent involved. That also ends the 100 ms window of known-12.

## Test

`RollbackTest`, whose first four cases show it. Others show that a joining replica closes nothing, and that older data opens whole.

## Cost

Two more commands inside each script; not measured. Apps' users need `GET`, `OBJECT ENCODING` and `SETRANGE`. The library of earlier releases still works, without the check.

## What failed

The replication id was rejected on paper. It misses a reload, and changes when the first replica joins, which would close a healthy cache.
