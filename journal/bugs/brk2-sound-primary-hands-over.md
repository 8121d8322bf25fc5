# A sound primary handed its shard to a pausing follower

## Found by

An independent tester who was trying to break the fix of known-23.

## How it showed

One follower was stopped, and the other paused for 0.8 s again and again. The primary handed the shard to that one, "as its link keeps stalling".

## Cause

Any time in which no follower answered counted against the primary's link. With one follower left, that is as likely the follower's fault.

## Fix

Silence counts only if two followers fell silent within a second of each other. Late barriers count as before.

## Test

The simulation's `TakeoverTest.aSoundPrimaryKeepsItsShardThoughItsLastFollowerKeepsStalling`, with the mutant `primary-blames-itself`.

## Cost

With one follower down, a primary on a lossy link hands over only if its barriers are late too.

## What failed

Nothing else was tried.
