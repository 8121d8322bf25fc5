# apps-4: `countEach` says 0 after a split

## Who found it

An independent tester of the libraries for apps.

## What was seen

A new Java client counted 0 for a subject of a split's child.

## Cause

`shardOf` went by the cluster file until the map came, and a named shard counted any subject.

## Fix

`shardOf` waits for the first map. A primary refuses to count a subject that the named shard does not own, which protects older clients too. A count on a named copy still says what that copy holds, since that is how one checks a split's cleaning.

## Cost

A new client's first `shardOf` can block, for one deadline at most.

## What failed

A modulus in the request, as scans have, would miss a client that hears of the split between its two calls.

## Test

`ReadsAcrossSplitTest.norWhenACountNamesTheShard`.
