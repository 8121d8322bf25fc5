# An erasure completed while a half-detached partition had its rows

## Found by

An independent tester of the PostgreSQL connector, who worked as an app.

## How it showed

A `DETACH PARTITION ... CONCURRENTLY` timed out. The sweep and the count both missed the partition.

## Cause

A query of the parent leaves such a partition out, while the fence still took it for a member.

## Fix

It is a fault, which names the statement that finishes the detach.

## Cost

Erasures pause during any concurrent detach.

## Test

`DriftTest.aHalfDetachedPartitionIsAFault`.
