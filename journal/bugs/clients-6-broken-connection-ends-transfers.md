# A broken connection ended uploads and downloads

## Found by

An independent tester of the clients and engines.

## How it showed

A reset connection ended every transfer on it with `UNKNOWN`, where writes and gets were repeated.

## Cause

gRPC reports a write to a closed socket as `UNKNOWN`, which `PrimarySearch.mayPass` did not repeat.

## Fix

`UNKNOWN` and `INTERNAL` are repeated if their cause is an `IOException`. A node's own failure has no cause at the client.

## Test

`ReadsAndBlobsTest.aCallThatMetABrokenConnectionIsRepeatedButOneThatTheNodeFailedIsNot`.

## Cost

None.
