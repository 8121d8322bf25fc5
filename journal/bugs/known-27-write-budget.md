# One app's streams could fill a gate

The other half of known-27 is in `guards-5-revoked-tokens.md`.

## Found by

This journal, in `sharing-a-node.md`.

## How it showed

By reading: each stream may hold five eighths of a gate's memory, so two streams of one app could hold it all, and other apps were told to retry.

## Cause

The limit was counted by stream.

## Fix

`WriteShares` counts by token and shard. All tokens together may hold seven eighths, and beyond that a token may hold half of what the others leave. A stream that mixes shards is charged to each.

## Test

`RowsServiceTest.oneTokensStreamsTogetherLeaveRoomAtTheGateAndGetTheirShareBack`, `WriteSharesTest` and `RoutingTest.aStreamThatMixesShardsIsChargedToEach`.

## Cost

Each batch takes a short lock and has its sizes added up, on its way in and out; not measured. A single app is told to retry an eighth sooner.

## What failed

The first fix gave each token seven eighths, so two could still fill a gate. It charged a stream to its first shard alone.
