# Deleted fences cannot be installed again in a database whose fences were reordered

## Found by

The developer of the reordering, by reading.

## How it showed

In a module test: a recovered log gave a database's fences other places, and the two newest rows of `cenotaph_private.fence` were
deleted. The next claim noticed, and installing the log again failed on `fence_pkey`. It was not run on a cluster.

## Cause

A claim that finds fences missing sets the installed position to 0. The install then gives each fence its place in the log, where
a reordered fence that survived may stand.

## Fix

None yet. It takes both a recovery that reorders the log and a deletion from the private table.

## Test

`ReorderedFencesTest.theNewestAreInstalledAgainAfterSomeoneDeletedThem` is expected to fail.

## Cost

None.

## What failed

Going on from the newest surviving position was rejected on paper. A deleted row may stand for several of its subject's fences, so
the positions would pass the log's length, and the head would never match.
