# A total loss undoes the erasures that no archive has

## Found by

The manual's own caveats.

## How it showed

With no archive, subjects who were erased after the backup are live again. An unmounted archive passed for a new one.

## Cause

No surviving source has those erasures.

## Fix

A node records where it has archived, and does not begin again there if the cluster's folder is missing (`ArchivePlace`). **The rest is open.** Requiring an archive, and serving nothing until the operator has repeated the later erasures, were not built.

## Cost

An operator who gives an archive up must make its folder.

## Test

`ArchivePlaceTest`. `LostFactsTest.aTotalLossWithNoArchiveRevivesNobody` is expected to fail.
