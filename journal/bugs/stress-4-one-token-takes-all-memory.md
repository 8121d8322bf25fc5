# stress-4: one token's two clients shut out every other token

## Who found it

An independent tester of heavy but legal use.

## What was seen

Beside 60 slow uploads from two clients, another token's write of 100 KiB got 429.

## Cause

Memory was shared out by token over HTTP, but by connection over gRPC and frames.

## Fix

Each connection keeps its share, and a token's large calls also have one share on all ports together.

## Cost

Apps that use one token now have one share for large calls between them.

## What failed

Making the token the only owner let one client starve another of the same token, which an existing test forbids.

## Test

`RpcLimitsTest.aTokenHasOneShareHoweverManyConnectionsItOpens`.
