# quorum-1: machines installed from their first bundles found a second authority

## Found by

The developer who fixed reports-2 suspected it, and another showed it on real processes. A part of this bug is open.

## How it showed

The three first members were replaced. Their machines and a store's were then installed afresh from their first bundles. The store accepted and served a subject whose erasure was complete.

## Cause

Those machines hold exactly what they held on the first day, and call only each other. An authority with empty disks served once any store node with no mark had called.

## Fix

`init` puts the date in the cluster's id, which is now a UUID of version 7. A deployed authority at which no store node has ever started serves by itself only within a day of that date (`Founding`). At any other time, or with an id from an earlier release, it waits for a recovery or for `cenotaph hold confirm`.

## Cost

A cluster whose stores first start more than a day after its first `init` needs that one command. So does one whose clocks are over a day wrong then. No format changes.

## What failed, and what is left

The bug remains during that first day. The machines' state and their clocks are then those of a true first start, so only something outside the bundles can tell the two apart. That means an operator's step at every first start. It would close the gap, but `up --wait` would no longer return on a new cluster, which breaks every script that follows the manual. That fix remains to be tried.

## Test

`FoundingTest`. Its `norDoBundlesThatAreInstalledAgainOnTheFirstDay` is expected to fail.
