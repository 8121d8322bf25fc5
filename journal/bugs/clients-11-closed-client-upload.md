# An upload on a closed client was retryable

## Found by

An independent tester of the clients and engines.

## How it showed

It ended `Unreachable`, so a loop on `retryable()` never ended.

## Cause

`Upload` mapped the closed channel's error as any other.

## Fix

It gives the outcome that a write gets.

## Test

`ReadsAndBlobsTest.anUploadOnAClosedClientIsNotRetryable`.

## Cost

None.
