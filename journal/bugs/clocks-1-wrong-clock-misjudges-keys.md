# A wrong clock on a store node misjudged keyed writes

## Found by

An independent tester who checked a record of requests under faults.

## How it showed

On a node that was an hour slow, a late repeat of a dated key was stored again over a newer value. On one that was an hour fast, every fresh keyed write got 400.

## Cause

A key's age was the node's time of day less the key's date.

## Fix

`KeyClock` takes the later of the node's clock and the authority's, as the copy heard it at its start. So no one wrong clock lets a repeat be stored again.

## What failed

The first fix took the middle one of three clocks, with the latest date from any caller as the third. An independent tester of that fix broke it. After a restart, a late repeat's own date was the callers' vote. With a slow authority it outvoted the node's right clock, and the repeat was stored over a newer value. A late repeat looks just like a slow caller, so the callers cannot have a vote.

## Cost, and what is left

The fast half is still open, and a fast authority now causes it too. Once a shard has had 250,000 keys, a new key gets 400 with the shard's time. Python and TypeScript then date it again, so this hurts plain HTTP callers. Keeping the latest date among the dropped keys would need no clock, but needs a new format.

## Test

`KeyClockTest`, whose case of a fast clock is expected to fail.
