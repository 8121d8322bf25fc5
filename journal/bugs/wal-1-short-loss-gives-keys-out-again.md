# A promotion that lost under a second of WAL gave its keys out again

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

Bob got the key of Ann's lost order. After her erasure, her late shipment was in his export.

## Cause

`KnownKeys` advanced a sequence only if it was below the last value seen, and it looks once a second.

## Fix

The agent also notes the timeline, and which load of the database this is. If either has changed, it advances every sequence that it follows.

## Cost

Each promotion or restore leaves a gap of about 1,000 keys.

## What else was considered

Advancing at every restart would put gaps into ordinary use. For files that are put back on the same timeline, see [keys-2](keys-2-base-backup-skips-no-key.md).

## Test

`FailoverTest.keysAndIdsThatTheAgentNeverSawAreNotGivenOutAgain` and `aPlainRestartSkipsAndRefusesNoKey`
