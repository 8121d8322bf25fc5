# wires-1: a demoted Redis that takes writes confirms erasures

## Who found it

An independent tester of the libraries and the Redis connector.

## What was seen

With `replica-read-only no`, an erasure after `FAILOVER` was complete while the new primary had the key. A write was accepted, and the primary lacked it.

## Cause

The scripts relied on the server's `READONLY`. A demotion keeps the run id and the seal.

## Fix

Every script that reads the run id also reads the role, and fails on a replica as a read-only one would.

## Cost

Each call reads one more section of `INFO`. That was not measured.

## Test

`RollbackTest.aDemotedPrimaryThatTakesWritesConfirmsNothing`.
