# Moves failed during the upgrade from 0.4.0

## Found by

An independent tester of the fixes for 0.5.0. No release has it.

## How it showed

They got `23514` until `attach` had built its indexes.

## Cause

The new judge ran under the old release's constraints.

## Fix

The transaction that replaces the fence replaces those too.

## Test

`UpgradeTest.theNewFenceComesTogetherWithItsConstraints`.
