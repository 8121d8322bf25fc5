# A recovery forgot which store is the directory

## Found by

An independent tester who followed up a review of the design.

## How it showed

The directory was swept before a vendor had been given the address, so the vendor was never told.

## Cause

A recovery skipped any hosted store that its base knew.

## Fix

`SurvivingHosting` merges the directory, the needs and the level from every source. It applies them as a `Finding`, a change that only a recovery's working copy sees, and that therefore works at level 4 too.

## Cost

None.

## Test

`SurvivingHostingTest.theDirectoryTheNeedsAndTheLevelStand`.
