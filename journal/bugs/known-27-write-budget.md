# One app's streams could fill a gate

The other half of known-27 is in `guards-5-revoked-tokens.md`.

## Found by

This journal, in `sharing-a-node.md`.

## How it showed

By reading: each stream may hold five eighths of a gate's memory, so two streams of one app could hold it all, and other apps were told to retry.

## Cause

The limit was counted by stream.

## Fix

`WriteShares` also counts by token and shard, and one token may hold seven eighths.

## Test

`RowsServiceTest.oneTokensStreamsTogetherLeaveRoomAtTheGateAndGetTheirShareBack`.

## Cost

Two atomic additions for each batch. A single app is told to retry an eighth sooner. Two tokens can still fill a gate, and so can one whose streams mix shards.
