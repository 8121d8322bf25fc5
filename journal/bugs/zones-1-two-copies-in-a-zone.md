# zones-1: `init` puts two copies of a shard in one zone

## Who found it

A developer, who wiped one of three zones under load.

## What was seen

Shards stopped for good. 18 of two stores' 20 shards had two copies in one zone.

## Cause

The topology stated 15 nodes for 10 shards, which cannot be spread over three zones. `init` then allowed two copies in a zone, and said nothing.

## Fix

With three zones, `init` refuses that whenever it has any node of the store to place. That covers new stores, raised stores and stores whose nodes are partly named.

## Cost

Such a topology must leave `nodes` out. A store that is already laid out stays as it is, so the changelog tells operators to check it. So does one whose every node the operator has named.

## What failed

The first version covered only stores with no node placed yet.

## Test

`HostChooserTest.aNumberOfNodesThatPutsTwoCopiesInAZoneIsRefused`.
