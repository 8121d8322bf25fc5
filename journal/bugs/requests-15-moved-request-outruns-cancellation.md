# A request that was approved alone was erased after its file was cancelled

## Found by

An independent tester of requests, holds and files.

## How it showed

Its hold was lifted while the cancellation of 30,000 requests was still being carried out.

## Cause

The request had moved to a new batch, and only that one was checked before it started.

## Fix

Before any start, the request is also looked for in what the cancelled batches have left to cancel. That needs no new record, so it covers requests that moved under 0.4.0.

## Cost

It applies from feature level 5, so that a log of 0.4.0 replays as it did.

## Test

`BrakesTest.aCancellationStopsARequestThatHasMovedToAnotherBatch`
