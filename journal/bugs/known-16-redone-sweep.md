# A restart removes a planted row with no lapse (open)

## Found by

This journal, in `patrol.md`.

## How it showed

A row is put in behind the gate after its subject's sweep, and the node crashes before a checkpoint. The row is gone after the
start, and nothing records that it was there.

## Cause

The start redoes the journalled sweep, which cannot tell that row from those that it had removed before.

## Fix

None.

## Test

`JournaledEngineTest.aRowPlantedAfterASweepIsLeftForThePatrolByARestart` is expected to fail.

## Cost

None.

## What failed

Nothing was built.
