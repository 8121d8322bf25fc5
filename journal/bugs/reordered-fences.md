# Deleted fences could not be installed again in a database whose fences were reordered

## Found by

The developer of the reordering, by reading.

## How it showed

In a module test: a recovered log gave a database's fences other places, and the two newest rows of `cenotaph_private.fence` were
deleted. The next claim noticed, and installing the log again failed on `fence_pkey`. It was not run on a cluster.

## Cause

A claim that finds fences missing sets the installed position to 0. The install then gave each fence its place in the log, where
a reordered fence that survived may stand.

## Fix

While the table has fences beyond the installed position, `refill` installs only those that are missing. One whose place is taken gets the next free one,
or else an earlier one, so no position passes the log's length.

## Test

`ReorderedFencesTest.theNewestAreInstalledAgainAfterSomeoneDeletedThem`. Four of its five cases failed without the fix.

## Cost

One more query for each install. A refill goes row by row.

## What failed

Going on from the newest surviving position was rejected on paper. A deleted row may stand for several of its subject's fences, so
the positions would pass the log's length, and the head would never match.
